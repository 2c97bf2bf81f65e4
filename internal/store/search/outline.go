package search

import (
	"iter"
	"strings"

	"github.com/tidwall/gjson"
)

// An outline is a valid JSON value that knows where its lists and objects end. gjson
// scans a member to find the next, so a recursion with it costs depth × size. With an
// outline it costs the size.
type outline struct {
	gjson.Result
	extents []extent // by offset in Raw; nil unless it is a list or an object
}

// An extent describes the list or object that begins at an offset.
type extent struct {
	bytes         int32
	holdsOperator bool // it has a field that begins with $, at any depth
}

// outlineOf makes one pass over a value.
func outlineOf(value gjson.Result) outline {
	if value.Type != gjson.JSON {
		return outline{Result: value}
	}
	text, extents := value.Raw, make([]extent, len(value.Raw))
	var open []int
	var lastString string
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			lastString = text[i+1:]
			for i++; text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		case ':':
			if strings.HasPrefix(lastString, "$") || strings.HasPrefix(lastString, `\u0024`) {
				extents[open[len(open)-1]].holdsOperator = true
			}
		case '[', '{':
			open = append(open, i)
		case ']', '}':
			start := open[len(open)-1]
			extents[start].bytes = int32(i + 1 - start)
			if open = open[:len(open)-1]; len(open) > 0 && extents[start].holdsOperator {
				extents[open[len(open)-1]].holdsOperator = true
			}
		}
	}
	return outline{value, extents}
}

func (o outline) holdsOperator() bool { return o.extents != nil && o.extents[0].holdsOperator }

// parts yields a list's elements, or an object's names and values in turn.
func (o outline) parts(yield func(outline) bool) {
	for at := 1; o.extents != nil && at < int(o.extents[0].bytes)-1; {
		part := outline{}
		switch o.Raw[at] {
		case ' ', '\t', '\n', '\r', ',', ':':
			at++
			continue
		case '[', '{':
			end := at + int(o.extents[at].bytes)
			part = outline{gjson.Result{Type: gjson.JSON, Raw: o.Raw[at:end]}, o.extents[at:end]}
		default:
			part.Result = gjson.Parse(o.Raw[at:])
		}
		if at += len(part.Raw); !yield(part) {
			return
		}
	}
}

// fields yields an object's fields, and nothing of any other value.
func (o outline) fields(yield func(name string, value outline) bool) { o.fieldsIn(dialect{}, yield) }

// fieldsOf is fields for names that are compared with a value's.
func (d dialect) fieldsOf(o outline) iter.Seq2[string, outline] {
	return func(yield func(string, outline) bool) { o.fieldsIn(d, yield) }
}

func (o outline) fieldsIn(d dialect, yield func(name string, value outline) bool) {
	if !o.IsObject() {
		return
	}
	name, named := "", false
	for part := range o.parts {
		if named = !named; named {
			name = d.textOf(part.Result)
		} else if !yield(name, part) {
			return
		}
	}
}

// anywhere reports whether the value, or any part inside it, passes a test.
func (o outline) anywhere(passes func(outline) bool) bool {
	for part := range o.parts {
		if part.anywhere(passes) {
			return true
		}
	}
	return passes(o)
}
