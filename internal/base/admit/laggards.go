package admit

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A shard commits at the pace of its faster majority, and a node applies the entries of all the
// leaders that it follows. So bulk work could leave it ever further behind. It tells them how far
// it lags, and they put off each piece of such work by as much, less what is tolerated. That is the
// node's drag. It has a limit, so the work slows down and never stops.
const (
	ToleratedLag = 500 * time.Millisecond
	// At full speed at once, the work would put the node far behind again before it could say so.
	dragHalvesEvery        = time.Second
	leastDrag, longestDrag = 20 * time.Millisecond, 2 * time.Second
)

type laggard struct {
	drag, at time.Duration // as of when it last said that it lags
	batchAt  time.Duration // when it was last sent a chore's batch
}

func (l *laggard) dragAt(now time.Duration) time.Duration {
	return scale(l.drag, math.Exp2(-float64(now-l.at)/float64(dragHalvesEvery)))
}

// Lags takes note of how far a node says that it is behind.
func (p *Pacer) Lags(node wire.NodeID, by, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.laggards[node] == nil {
		p.laggards[node] = &laggard{at: now}
	}
	l := p.laggards[node]
	l.drag, l.at = max(min(by-ToleratedLag, longestDrag), l.dragAt(now)), now
}

// Forget ends the drag and the Allowance of a node for which waiting cannot help.
func (p *Pacer) Forget(node wire.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.laggards, node)
	delete(p.voters, node)
}

// Drag returns the greatest of some nodes.
func (p *Pacer) Drag(now time.Duration, nodes ...wire.NodeID) (drag time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.lagging(nodes, now) {
		drag = max(drag, l.dragAt(now))
	}
	return drag
}

// Admits reports whether a shard with these voters may log a batch now, and takes it that
// it will. All the shards of one laggard share its rests, and no other shard has any.
func (p *Pacer) Admits(voters []wire.NodeID, now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	lagging := p.lagging(voters, now)
	if slices.ContainsFunc(lagging, func(l *laggard) bool { return now < l.batchAt+min(l.dragAt(now), LongestRest) }) {
		return false
	}
	for _, l := range lagging {
		l.batchAt = now
	}
	return true
}

func (p *Pacer) lagging(nodes []wire.NodeID, now time.Duration) (lagging []*laggard) {
	for _, node := range nodes {
		if l := p.laggards[node]; l != nil && l.dragAt(now) < leastDrag {
			delete(p.laggards, node)
		} else if l != nil {
			lagging = append(lagging, l)
		}
	}
	return lagging
}
