package disk

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// Comparer is the tables' order. It has their Bloom filters hold runs and not keys,
// which makes those smaller, and lets a scan pass over the levels that lack its run.
var Comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name, c.Split = "lethe.runs.1", layout.Run
	c.ImmediateSuccessor = func(dst, run []byte) []byte {
		if next := append(bytes.Clone(run), 0); layout.Run(next) == len(next) {
			return append(dst, next...)
		}
		return append(dst, kv.Under(run).End...)
	}
	return &c
}()

// keepValuesInline stops Pebble from taking the later keys of a run for old
// versions of the first, whose values it would store apart.
var keepValuesInline = pebble.SpanPolicy{DisableValueSeparationBySuffix: true}

// first puts an iterator that is bounded by the span on its first key.
func first(it *pebble.Iterator, span kv.Span) bool {
	if bytes.Equal(span.Start[:layout.Run(span.Start)], span.End[:layout.Run(span.End)]) {
		return it.SeekPrefixGE(span.Start)
	}
	return it.First()
}
