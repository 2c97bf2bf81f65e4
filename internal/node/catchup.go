package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
)

// A node that is behind in many shards would apply a piece of each in every turn of its loop, and
// its heartbeats and its other shards would wait for all of those. So they share one piece, in a line.
const (
	catchUpRowsPerTurn = 1024
	usualRowBytes      = 512 // a write counts by its size
)

type catchingUp struct {
	applied int // rows, in this turn
	line    []*group
}

func (g *group) catchesUp(now time.Duration) bool {
	return !g.replica.Leading() && g.replica.Overdue(now) > admit.ToleratedLag
}

// waitsInLine reports whether the group's next entry is left to a later turn.
func (g *group) waitsInLine() bool {
	n, c := g.node, &g.node.catchingUp
	if c.applied < catchUpRowsPerTurn || !g.lagging {
		return false
	}
	if len(c.line) == 0 {
		n.loop.Post(func(time.Duration) {}) // so that there is one
	}
	if !slices.Contains(c.line, g) {
		c.line = append(c.line, g)
	}
	return true
}

// beginTurn advances those that have waited before any other, and in their order.
func (n *Node) beginTurn() {
	c := &n.catchingUp
	if c.applied = 0; len(c.line) == 0 {
		return
	}
	others := slices.DeleteFunc(n.dirty, func(g *group) bool { return slices.Contains(c.line, g) })
	n.dirty, c.line = slices.Concat(c.line, others), nil
}

// Preload implements replica.Env.
func (g *group) Preload(lo, hi uint64, done func()) {
	n := g.node
	n.host.Go(func() {
		err := n.keys.ReadEntries(g.id, lo, hi, func([]byte) error { return nil })
		n.loop.Post(func(time.Duration) {
			n.stop(err)
			done()
		})
	})
}
