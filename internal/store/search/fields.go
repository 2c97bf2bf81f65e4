package search

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"
)

// Fields are the paths in a value that a search by text keeps to. They are spelled as in a filter.
type Fields []string

// Append appends the fields that a value has, as JSON values between spaces. One that several paths cover comes once.
func (fs Fields) Append(text []byte, pace Pace, value []byte) []byte {
	return fs.appendIn(text, pace, gjson.Parse(unsafe.String(unsafe.SliceData(value), len(value))))
}

func (fs Fields) appendIn(text []byte, pace Pace, object gjson.Result) []byte {
	if !object.IsObject() || !pace.Allows(len(object.Raw)*(1+len(fs)/4)) {
		return text
	}
	object.ForEach(func(key, field gjson.Result) bool {
		if name := stringOf(key); slices.Contains(fs, name) {
			text = append(append(text, field.Raw...), ' ')
		} else if inner := fs.inside(name); inner != nil {
			text = inner.appendIn(text, pace, field)
		}
		return true
	})
	return text
}

// inside returns the rest of each path that leads into a field.
func (fs Fields) inside(name string) (inner Fields) {
	for _, path := range fs {
		if rest, ok := strings.CutPrefix(path, name); ok && strings.HasPrefix(rest, ".") {
			inner = append(inner, rest[1:])
		}
	}
	return inner
}
