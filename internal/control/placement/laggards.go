package placement

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A replica that stays behind is as good as away: its shard bears no further fault, and receipts wait for it.
// Its node may lack processor time, or room for a snapshot. So such a replica is rebuilt on a node that is well.

const (
	// A starved node is level now and then. It has caught up once that has lasted so long.
	levelFor = 15 * time.Second
	// A node that was stuck gets no shard for balance for shunFactor times ReplaceAfter, which is an hour by default.
	shunFactor = 12
)

// A lag is a time in which a node is behind in some shards.
type lag struct {
	most     int           // such shards, so far
	fewest   int           // since it had most
	gainedAt time.Duration // when it last came to fewer
	seenAt   time.Duration
}

// stuck returns the nodes that have gained nothing for ReplaceAfter. One that works through a backlog is not among them.
func (t *Trends) stuck(facts Facts, now time.Duration) (nodes []wire.NodeID) {
	if t.lags == nil {
		t.lags, t.stuckAt = map[wire.NodeID]lag{}, map[wire.NodeID]time.Duration{}
	}
	for _, m := range facts.Map.Members {
		behind := len(facts.Behind[m.ID])
		l, known := t.lags[m.ID]
		if behind == 0 {
			if known && now-l.seenAt > min(levelFor, facts.ReplaceAfter) {
				delete(t.lags, m.ID)
			}
			continue
		}
		if !known || behind < l.fewest {
			l.fewest, l.gainedAt = behind, now
		}
		if behind > l.most { // a backlog may show only bit by bit
			l.most, l.fewest = behind, behind
		}
		l.seenAt = now
		t.lags[m.ID] = l
		if now-l.gainedAt > facts.ReplaceAfter {
			nodes, t.stuckAt[m.ID] = append(nodes, m.ID), now
		}
	}
	return nodes
}

// shunned returns the nodes that were stuck lately. They look well once they have been relieved.
func (t *Trends) shunned(facts Facts, now time.Duration) (nodes []wire.NodeID) {
	for _, m := range facts.Map.Members {
		if at, was := t.stuckAt[m.ID]; was && (now-at)/shunFactor < facts.ReplaceAfter {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

// replaceLaggard moves a stuck node's replica, if only that one is behind. If more are, the load is the cause, and a copy would add to it.
func (p *plan) replaceLaggard(g *group) {
	if len(p.Stuck) == 0 || !p.calm(g) || !g.sender().free() {
		return
	}
	current := slices.DeleteFunc(slices.Clone(g.voters), func(n *node) bool { return slices.Contains(p.Behind[n.ID], g.ID) })
	laggards := g.voters.less(current)
	if len(laggards) != 1 || !slices.Contains(p.Stuck, laggards[0].ID) {
		return
	}
	n := p.recruitBesides(g, current, laggards[0])
	if n == nil || n.ails || !g.fitsOn(n) || p.cutFor(g, n) > 0 {
		return
	}
	if voters := g.voters.with(slices.Index(g.voters, laggards[0]), n); voters.crowding() <= g.voters.crowding() {
		p.order(g, voters)
	}
}
