package shard_test

import (
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestBelowVersion3AWalkIsCompleteOrFails(t *testing.T) {
	all := []string{"5", "4", "3", "2", "1", "0"}
	for name, test := range map[string]struct {
		between func(b *bench, keys []string)
		fails   bool
	}{
		"a rewrite before its turn": {func(b *bench, _ []string) { b.ok("ana", touch("a/0")) }, true},
		"a rewrite elsewhere":       {func(b *bench, _ []string) { b.ok("ana", touch("b/0")) }, false},
		"a new record":              {func(b *bench, keys []string) { b.ok("ana", put("a/new"+keys[0], "1", forever)) }, false},
		"updates of each page":      {func(b *bench, keys []string) { b.ok("ana", touch("a/"+keys[0]), touch("a/"+keys[1])) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := &bench{replica: newReplica(t, newStore(), 1, wire.Everywhere), now: dawn, version: 1, storeVersion: memory.StoreVersion}
			b.fill("ana", "b", 1, forever)
			b.fill("ana", "a", len(all), forever)
			got, err := b.walk(list("a", 2), func(keys []string) { test.between(b, keys) })
			if failed := err != nil && err.Code == memory.NeedsFloor; failed != test.fails || !failed && !slices.Equal(got, all) {
				t.Errorf("it showed %q, and got %v", got, err)
			}
		})
	}
}
