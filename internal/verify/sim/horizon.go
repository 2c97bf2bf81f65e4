package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A new leader that misjudges its predecessors' replies is wrong only about an owner who has just been
// read, and is erased at once. So one owner is always being read, and is erased after each election.

const watchedOwner = "watched"

const eraseFollowedElection Case = "erases that waited for a former leader's reply"

func (w *world) readWatchedOwner() {
	for w.lapses = map[memory.Hash]time.Duration{}; w.now < w.calmAt; w.sleep(w.between(0, wire.MaxValidity/2)) {
		if !w.founded() {
			continue
		}
		shards := w.operator.Map()
		shard, sent := shards.ShardOf(shards.Hasher.Owner(watchedOwner)).ID, w.now
		for _, m := range w.machines {
			if m.ledIn[shard] == 0 {
				continue
			}
			read := wire.Request{Shard: shard, Owner: watchedOwner, Validity: wire.MaxValidity, Ops: []wire.Op{{Kind: wire.Get, Key: "k"}}}
			w.probe(m, w.fleet.version, read, func(resp *wire.Response) {
				if resp.Err == nil {
					w.lapses[resp.Place] = max(w.lapses[resp.Place], sent+resp.Validity)
				}
			})
		}
	}
}

// eraseWatchedOwner tries any shard, since the map may not yet show the child of a split.
func (w *world) eraseWatchedOwner(winner *machine, shard wire.GroupID) {
	place := w.operator.Map().Hasher.Owner(watchedOwner)
	lapse := w.lapses[place]
	if lapse <= w.now {
		return
	}
	erase := wire.Request{Shard: shard, Owner: watchedOwner, Ops: []wire.Op{{Kind: wire.EraseKey, Key: "k"}}, NotAfter: memory.Time(w.time()).Add(wire.DefaultNotAfter)}
	w.fill(erase.ID[:])
	w.probe(winner, w.fleet.version, erase, func(resp *wire.Response) {
		if resp.Err != nil && resp.Err.Code == memory.Unavailable { // it is not ready yet
			w.after(nil, 10*time.Millisecond, func() { w.eraseWatchedOwner(winner, shard) })
		}
		if resp.Err != nil || resp.Place != place {
			return
		}
		if w.count(eraseFollowedElection); w.now < lapse {
			w.fail("%s confirmed an erase %v before a former leader's reply has lapsed", winner.name, lapse-w.now)
		}
	})
}
