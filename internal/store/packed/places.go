package packed

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// To begin a scan costs as much as many of its steps, and most owners have few keys. So one scan finds several owners.
const (
	mostPlacesAtOnce = 64
	keysWorthASeek   = 4
)

// Places yields the owners in a span of layout.Owners. Each that has rows has keys too.
// It may miss one that begins meanwhile.
func Places(r kv.Reader, span kv.Span) iter.Seq[memory.Hash] {
	return func(yield func(memory.Hash) bool) {
		var places []memory.Hash
		for most := 1; span.Contains(span.Start); most = min(2*most, mostPlacesAtOnce) {
			if places = appendPlaces(places[:0], r, span, most); len(places) == 0 {
				return
			}
			for _, place := range places {
				if !yield(place) {
					return
				}
			}
			span.Start = layout.Owner(places[len(places)-1]).End
		}
	}
}

// appendPlaces appends up to so many of the first. It stops early at an owner with many keys.
func appendPlaces(places []memory.Hash, r kv.Reader, span kv.Span, most int) []memory.Hash {
	keys := 0
	for key := range r.Scan(span) {
		if place := layout.PlaceIn(key); len(places) == 0 || place != places[len(places)-1] {
			places, keys = append(places, place), 0
		}
		keys++
		if len(places) == most || keys == keysWorthASeek {
			break
		}
	}
	return places
}
