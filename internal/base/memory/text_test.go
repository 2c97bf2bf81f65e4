package memory_test

import (
	"encoding/json"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

func FuzzJSONForms(f *testing.F) {
	for _, text := range []string{`"2030-01-01T00:00:00.000001+01:00"`, `"000102030405060708090a0b0c0d0e0f"`, `["a",""]`, `"0000-01-01T00:00:00+01:00"`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		readsBack[memory.Time](t, data)
		readsBack[memory.Hash](t, data)
		readsBack[memory.Namespace](t, data)
	})
}

// readsBack checks that what is taken can be written, and then means the same.
func readsBack[T comparable](t *testing.T, data []byte) {
	var first, second T
	if json.Unmarshal(data, &first) != nil {
		return
	}
	text, err := json.Marshal(first)
	if err == nil {
		err = json.Unmarshal(text, &second)
	}
	if err != nil || first != second {
		t.Errorf("%s is read as %v, written as %s and read as %v (%v)", data, first, text, second, err)
	}
}
