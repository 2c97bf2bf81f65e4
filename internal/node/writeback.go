package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/writeback"
)

// This file joins package writeback to the node.

// writerNode is a writeback.Node.
type writerNode struct{ n *Node }

func (w writerNode) Ample() bool    { return w.n.space.Ample() }
func (w writerNode) Stop(err error) { w.n.stop(err) }
func (w writerNode) Stopped() bool  { return w.n.err != nil }

func (w writerNode) Shards() []writeback.Shard {
	shards := make([]writeback.Shard, 0, len(w.n.groups))
	for _, g := range w.n.groups {
		if s, ok := g.machine.(*shardGroup); ok && s.state.Founded() {
			shards = append(shards, writeback.Shard{Places: s.state.Range(), Time: s.state.Time(), Led: g.mayWellLead()})
		}
	}
	return shards
}

func (w writerNode) RestAfter(jobBegan, jobEnded, lasted, mayTake time.Duration) time.Duration {
	return w.n.pacer.Worked(admit.Purge, w.n.keeper.UrgencyOfFreeing(lasted, mayTake), jobBegan, jobEnded)
}

func (w writerNode) RestAfterRewrite(took time.Duration) time.Duration {
	return w.n.pacer.RestAfterWriteBack(took)
}

// LookForRoom implements writeback.Waiter.
func (g *group) LookForRoom() { g.touch() }
