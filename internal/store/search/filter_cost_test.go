package search_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

func nested(levels int, inner string) string {
	return strings.Repeat(`{"a":`, levels) + inner + strings.Repeat("}", levels)
}

// allocated returns how many bytes it takes to parse a filter.
func allocated(filter string) (uint64, *memory.Error) {
	var before, after runtime.MemStats
	text := []byte(filter)
	runtime.ReadMemStats(&before)
	_, err := search.ParseFilter(text)
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc, err
}

// Each visit to a string with an escape copies it, so the bytes count the visits.
func TestAFiltersDepthAddsNoPassesOverIt(t *testing.T) {
	text := `"\n` + strings.Repeat("x", 200_000) + `"`
	for _, inner := range []string{`{"$eq":` + text + `}`, `{"b":` + text + `,"c":{"$gt":1}}`, text} {
		flat, _ := allocated(nested(2, inner))
		if deep, err := allocated(nested(190, inner)); err != nil || deep > 2*flat {
			t.Errorf("%.12s: 2 levels take %d bytes, and 190 take %d (%v)", inner, flat, deep, err)
		}
	}
}

func TestConditionsDoNotEachCopyALongPath(t *testing.T) {
	field := `{"` + strings.Repeat("x", 200_000) + `":`
	for conditions, code := range map[string]memory.Code{
		`{"$gt":1` + strings.Repeat(`,"$gt":1`, 255) + "}":     "",
		`{"b":{"$gt":1}` + strings.Repeat(`,"b":1`, 255) + "}": memory.TooLarge,
	} {
		bytes, err := allocated(field + conditions + "}")
		if bytes > 32*uint64(len(field)) || (err == nil) != (code == "") || err != nil && err.Code != code {
			t.Errorf("%.12s: it took %d bytes, and got %v", conditions, bytes, err)
		}
	}
}
