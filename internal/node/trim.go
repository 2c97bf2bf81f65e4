package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// Applied entries are kept only for a replica that may lack them. One that outlives its
// file of the commit log is copied into a table, and compacted there again and again.
const (
	// While all members keep up, an entry is kept for once to twice this long.
	keepEntriesFor = 20 * time.Second
	// A peer that has answered no heartbeat for silentAfter may be falling behind.
	silentAfter = 2 * time.Second
	// A trim is a write, so it waits for this part of the most entries that a log keeps.
	leastTrimPart = 100
)

// A trimMark is how far a group had applied at some time.
type trimMark struct {
	index uint64
	at    time.Duration
}

func (g *group) trim(now time.Duration) error {
	log, limit := g.replica.Log(), g.node.cfg.LogEntries
	if old := g.trimMark; now-old.at >= keepEntriesFor {
		g.trimMark = trimMark{log.Applied(), now}
		base := log.Last().Index - uint64(log.Len())
		if old.index > base+uint64(limit/leastTrimPart) && g.mayTrim(old.index) && g.allHave(old.index, now) {
			return log.TrimThrough(old.index)
		}
	}
	return log.Trim(limit, g.trimLimit())
}

// allHave reports whether every member has an entry that was applied a while ago. Only the
// leader knows. A follower goes by who is heard; if it errs and then leads, that costs a snapshot.
func (g *group) allHave(index uint64, now time.Duration) bool {
	r := g.replica
	if slices.ContainsFunc(r.Peers(), func(id wire.NodeID) bool { return now-g.node.peer(id).heardAt > silentAfter }) {
		return false
	}
	if r.Leading() {
		return r.Ready() && index+r.Lag() <= r.Log().Applied()
	}
	return r.KeepsUp(now)
}
