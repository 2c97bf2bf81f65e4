package memory

import "strings"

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
