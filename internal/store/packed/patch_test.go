package packed

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzPatch(f *testing.F) {
	long := strings.Repeat("and so on, ", 90)
	f.Add([]byte(""), []byte("all of it is new"))
	f.Add([]byte("none of it stays"), []byte(""))
	f.Add([]byte(`notes {"text":"`+long+`","at":1}`), []byte(`episodic {"content":"`+long+`","when":1} and more`))
	f.Fuzz(func(t *testing.T, from, to []byte) {
		if got, ok := patched(from, appendPatch(nil, from, to)); !ok || !bytes.Equal(got, to) {
			t.Errorf("the patch makes %q (%t)", got, ok)
		}
		patched(from, to) // which is no patch, and must not panic
	})
}

func TestAPatchIsSmallAndFitsOnlyItsRow(t *testing.T) {
	text := strings.Repeat("the quick brown fox ", 20)
	from, to := []byte(`ada notes key-1 {"text":"`+text+`"}`), []byte(`ada episodic key-1 {"content":"`+text+`"}`)
	patch := appendPatch(nil, from, to)
	if len(patch) > 40 {
		t.Errorf("the patch has %d bytes", len(patch))
	}
	for _, other := range [][]byte{to, from[:100], bytes.Replace(from, []byte("fox"), []byte("dog"), 1)} {
		if got, ok := patched(other, patch); ok {
			t.Errorf("it fits %q, and makes %q", other, got)
		}
	}
}
