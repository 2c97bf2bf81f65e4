package api

import (
	"reflect"
	"strings"
	"sync"
)

// A field is a struct field that has a json tag.
type field struct {
	name     string
	index    []int
	optional bool // left out when it is zero
}

var fieldCache sync.Map // reflect.Type to []field

// fieldsOf lists a struct's fields, with those of its embedded structs in place.
func fieldsOf(t reflect.Type) []field {
	if cached, ok := fieldCache.Load(t); ok {
		return cached.([]field)
	}
	var fields []field
	for f := range t.Fields() {
		if tag, ok := f.Tag.Lookup("json"); ok && tag != "-" {
			name, option, _ := strings.Cut(tag, ",")
			fields = append(fields, field{name, f.Index, option != ""})
		} else if f.Anonymous {
			for _, inner := range fieldsOf(f.Type) {
				inner.index = append([]int{f.Index[0]}, inner.index...)
				fields = append(fields, inner)
			}
		}
	}
	fieldCache.Store(t, fields)
	return fields
}
