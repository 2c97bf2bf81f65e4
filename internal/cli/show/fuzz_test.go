package show

import (
	"math"
	"slices"
	"testing"
	"unicode/utf8"
)

func FuzzParse(f *testing.F) {
	for _, text := range []string{"a/b", `["a/b","\u001b"]`, "[]", "1h30m", "30d"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if seconds, err := ParseSeconds(text); err == nil && (math.IsNaN(seconds) || math.IsInf(seconds, 0)) {
			t.Errorf("%q is %v seconds", text, seconds)
		}
		if labels, err := ParseNamespace(text); err == nil && utf8.ValidString(text) {
			if again, err := ParseNamespace(Namespace(labels)); err != nil || !slices.Equal(again, labels) {
				t.Errorf("%q is shown as %s and read as %q, %v", labels, Namespace(labels), again, err)
			}
		}
	})
}
