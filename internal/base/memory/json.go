package memory

import (
	"iter"
	"strings"
	"unsafe"
)

// EndOfString returns the index after the JSON string that starts at the given one.
// Most of a value lies in strings, and this passes over them many bytes at a time.
func EndOfString(value string, start int) int {
	for end := start + 1; ; {
		quote := strings.IndexByte(value[end:], '"')
		if quote < 0 {
			return len(value)
		}
		before := value[end : end+quote]
		if end += quote + 1; (len(before)-len(strings.TrimRight(before, `\`)))%2 == 0 {
			return end
		}
	}
}

// CountItems returns how many values and names of fields lie inside some JSON. An empty list or object counts as if it had one.
func CountItems(text []byte) (items int) {
	value := unsafe.String(unsafe.SliceData(text), len(text))
	for i := 0; i < len(value); i++ {
		switch value[i] {
		case '[', '{', ',', ':':
			items++
		case '"':
			i = EndOfString(value, i) - 1
		}
	}
	return items
}

// FieldsOf yields the names of an object's own fields as they are written, each
// with its index. The value is valid JSON, and need not be an object.
func FieldsOf(value string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		depth, nameIsNext := 0, false
		for i := 0; i < len(value); i++ {
			switch value[i] {
			case '[':
				if depth++; depth == 1 {
					return
				}
			case '{':
				depth++
				nameIsNext = depth == 1
			case ',':
				nameIsNext = depth == 1
			case ']', '}':
				depth--
			case '"':
				end := EndOfString(value, i)
				if nameIsNext && !yield(i, value[i:end]) {
					return
				}
				i, nameIsNext = end-1, false
			}
		}
	}
}
