package rules

import (
	"encoding/json"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// At store floor 3 the rules have no place for their censuses. So a node keeps those among its own keys,
// which no snapshot or state hash has. They hold for every shard and for good, since no commit is taken back.

// KeepCensuses stores them there.
func (r *Rules) KeepCensuses(b kv.Batch) {
	if r.Fences.Store.Version >= memory.MendedVersion {
		return
	}
	for _, c := range r.barrier.Censuses() {
		b.Set(layout.Census(c.Commits, r.Hasher.Namespace(memory.Hash{}, c.Namespace)), wire.JSON(c))
	}
}

// recallCensuses spares the first compile those that the node has kept.
func (r *Rules) recallCensuses(from kv.Reader) error {
	r.barrier.Names, _ = barrier.NewNames(nil)
	for _, value := range from.Scan(layout.Censuses()) {
		var c barrier.Census
		if err := json.Unmarshal(value, &c); err != nil {
			return err
		}
		r.barrier.Names.Recall([]barrier.Census{c})
	}
	return nil
}
