package rekey

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
)

const maxFields = 256

// fieldNames maps the name of a field in one layout to how it is rewritten.
type fieldNames map[string]respelling

// A respelling is a field's name in both layouts, as JSON strings.
type respelling struct{ from, to string }

func (m *Mapping) compileFields(fields map[string]string) *memory.Error {
	if len(fields) > maxFields {
		return invalid("fields has %d entries; the limit is %d", len(fields), maxFields)
	}
	m.toNew, m.toOld = fieldNames{}, fieldNames{}
	for _, from := range slices.Sorted(maps.Keys(fields)) {
		to := fields[from]
		for _, name := range []string{from, to} {
			if name == "" || len(name) > memory.MaxNameBytes || !utf8.ValidString(name) {
				return invalid("each name in fields must be valid UTF-8 of 1 to %d bytes", memory.MaxNameBytes)
			}
		}
		if other, taken := m.toOld[to]; taken {
			return invalid("fields renames both %s and %q to %q, so values could not be mapped back; give each a name of its own", other.to, from, to)
		}
		m.toNew[from] = respelling{quote(from), quote(to)}
		m.toOld[to] = respelling{quote(to), quote(from)}
	}
	return nil
}

func quote(name string) string {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(name) // a string always encodes
	return string(bytes.TrimSpace(text.Bytes()))
}

// RenamesFields reports whether the migration may change values.
func (m *Mapping) RenamesFields() bool { return len(m.toNew) > 0 }

// Value puts a value of the other layout into the given one, by renaming its
// top-level fields and keeping every other byte. It returns the same slice if
// nothing changes. It reports false if the result would be too large, or would
// not map back to the same bytes: the value has a field that only the given
// layout should have, or spells a renamed field with needless escapes.
func (m *Mapping) Value(value []byte, to Side) ([]byte, bool) {
	return m.ValueIn(new([]byte), value, to)
}

// ValueIn is Value with a buffer for the result, which its next use overwrites.
func (m *Mapping) ValueIn(buffer *[]byte, value []byte, to Side) ([]byte, bool) {
	if len(m.toNew) == 0 || to == Neither {
		return value, true
	}
	there, back := m.toNew, m.toOld
	if to == Old {
		there, back = back, there
	}
	mapped, copied := (*buffer)[:0], 0
	for at, literal := range memory.FieldsOf(unsafe.String(unsafe.SliceData(value), len(value))) {
		field := unquote(literal)
		name, renamed := there[field]
		if !renamed {
			if _, taken := back[field]; taken {
				return nil, false
			}
			continue
		}
		if copied == 0 {
			mapped = slices.Grow(mapped, len(value)+len(name.to))
		}
		mapped = append(append(mapped, value[copied:at]...), name.to...)
		if copied = at + len(literal); literal != name.from || len(mapped) > memory.MaxValueBytes {
			return nil, false
		}
	}
	switch {
	case copied == 0:
		return value, true
	case len(mapped)+len(value)-copied > memory.MaxValueBytes:
		return nil, false
	}
	mapped = append(mapped, value[copied:]...)
	*buffer = mapped
	return mapped, true
}

func unquote(literal string) string {
	if strings.IndexByte(literal, '\\') >= 0 {
		return gjson.Parse(literal).Str
	}
	return strings.TrimSuffix(literal[1:], `"`)
}
