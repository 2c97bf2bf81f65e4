package main

import (
	"context"
	"fmt"
	"time"
)

const firstSearches = 5

// returning measures the sum of the waits for the first searches of an owner whom nobody has searched yet.
// They come back to back, as an agent's tools make them, or with a pause for a model's call between them.
func returning(ctx context.Context, t *trial) error {
	kinds, pauses := []string{"text", "embedding", "both"}, []time.Duration{0, 100 * time.Millisecond}
	const ownersForEach = 5
	c := &collection{ownersForEach * len(kinds) * len(pauses), 3000, 384, newCorpus(t.bench.Seed)}
	l, err := t.openLibrary(ctx, c)
	if l == nil || err != nil {
		return err
	}
	owner := 0
	for _, kind := range kinds {
		for _, pause := range pauses {
			t.rota.yield()
			var sums latencies
			for range ownersForEach {
				sum, err := c.firstSearches(ctx, l, kind, owner, pause)
				if err != nil {
					return err
				}
				sums, owner = append(sums, sum), owner+1
			}
			t.note(fmt.Sprintf("the first %d searches of %d by %s, %v apart, ms", firstSearches, c.stories, kind, pause), median(sums))
		}
	}
	return nil
}

func (c *collection) firstSearches(ctx context.Context, l library, kind string, owner int, pause time.Duration) (sum float64, _ error) {
	for i := range firstSearches {
		ms, err := c.putAndSearch(ctx, l, kind, owner+i*c.owners)
		if err != nil {
			return 0, err
		}
		sum += ms
		time.Sleep(pause)
	}
	return sum, nil
}
