package gateway

import (
	"slices"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
)

// The pages of a search have only offsets, and any write, erase or expiry can move a memory between two.
// So they count only if two readings in a row give the same revisions with the same scores. Then all of them lived
// between the two. And as the readings' pages end at different places, each edge has been seen within one page.

const maxReadings = 6

var errUnsteady = memory.Errorf(memory.Unavailable, "the owner's items kept changing between the pages of a search by query; "+
	"keep its limit within %d, or narrow it to a namespace or a filter that changes less", client.MaxLimit)

type place struct {
	revision uint64
	score    float64
}

// steadyReading takes a function that reads all of a search, with a first page of the size given.
func steadyReading(read func(first int) (reading, error)) (reading, error) {
	var before []place
	for i := range maxReadings {
		r, err := read(client.MaxLimit / (1 + i%2))
		if err != nil || len(r.pages) == 1 {
			return r, err
		}
		ranking := make([]place, len(r.memories))
		for j := range r.memories {
			ranking[j] = place{r.memories[j].Revision, r.memories[j].Score}
		}
		if slices.Equal(ranking, before) {
			return r, nil
		}
		before = ranking
	}
	return reading{}, errUnsteady
}
