package httpserver

import (
	"maps"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/net/http/httpguts"
)

// fields are those of a reply's head. The usual ones need no map, which would cost more than all else that a head does.
type fields struct {
	list   []field
	room   [8]field
	header http.Header // nil until a handler asks for it
}

type field struct{ name, value string }

// SetField is w.Header().Set for a canonical name and a valid value. On an Exchange it is
// cheaper, but does not show in that map, which must not get the same name.
func SetField(w http.ResponseWriter, name, value string) {
	if x, connected := w.(*Exchange); connected {
		x.reply.set(name, value)
	} else {
		w.Header().Set(name, value)
	}
}

// Header implements http.ResponseWriter.
func (x *Exchange) Header() http.Header {
	if x.reply.header == nil {
		x.reply.header = http.Header{}
	}
	return x.reply.header
}

func (f *fields) set(name, value string) {
	if old := f.find(name); old != nil {
		old.value = value
	} else {
		f.append(name, value)
	}
}

func (f *fields) append(name, value string) {
	if f.list == nil {
		f.list = f.room[:0]
	}
	f.list = append(f.list, field{name, value})
}

func (f *fields) find(name string) *field {
	for i := range f.list {
		if f.list[i].name == name {
			return &f.list[i]
		}
	}
	return nil
}

// takeHeader moves what a handler has put in the map to the list.
func (f *fields) takeHeader() {
	if f.header == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(f.header)) {
		for _, value := range f.header[name] {
			if httpguts.ValidHeaderFieldValue(value) {
				f.append(name, value)
			}
		}
	}
}

// appendTo keeps one order, with the length last. A client then knows a head again by its bytes, and need not parse it.
func (f *fields) appendTo(dst []byte) []byte {
	length := f.find("Content-Length")
	for i := range f.list {
		if each := &f.list[i]; each != length {
			dst = each.appendTo(dst)
		}
	}
	if length != nil {
		dst = length.appendTo(dst)
	}
	return dst
}

func (f *field) appendTo(dst []byte) []byte {
	dst = append(append(dst, f.name...), ": "...)
	return append(append(dst, f.value...), "\r\n"...)
}

// length is negative if no field gives it.
func (f *fields) length() int64 {
	if given := f.find("Content-Length"); given != nil {
		if length, err := strconv.ParseInt(given.value, 10, 64); err == nil {
			return length
		}
	}
	return -1
}
