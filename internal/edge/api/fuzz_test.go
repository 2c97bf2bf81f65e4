package api

import (
	"bytes"
	"testing"
)

// Lines come in order, and each that is taken can be written out and read again.
func FuzzReadLines(f *testing.F) {
	f.Add([]byte("\xef\xbb\xbf{\"owner\":\"o\",\"key\":\"k\",\"value\":{\"a\":\r1}}\r\n\n{\n"))
	f.Add([]byte("\xff\xfe{\x00}\x00\n\x00"))
	f.Add([]byte("[\n{}\n]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		last := 0
		for line, err := range ReadLines(bytes.NewReader(data)) {
			if err != nil {
				return
			}
			if line.Number <= last {
				t.Fatalf("line %d follows line %d", line.Number, last)
			}
			if last = line.Number; line.Err != nil {
				continue
			}
			text := AppendLine(nil, &line.Put)
			if err := decodeLine(text, new(Put)); err != nil || bytes.Count(text, []byte("\n")) != 1 {
				t.Fatalf("line %d is written as %q: %v", line.Number, text, err)
			}
		}
	})
}
