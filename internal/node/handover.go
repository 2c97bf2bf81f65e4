package node

import (
	"cmp"
	"time"
)

// A change of leader turns a batch that reads and writes into a repeat, which may lose
// its reads. So a node that is to stop takes on no more of them, and keeps each shard
// until it has answered those in hand.

// batchesLimit bounds that wait, and the one for the last parcel, since the backup target may not answer.
const batchesLimit = 2 * time.Second

// HandOver prepares a planned stop by giving leadership away. Call it until it
// reports true, which is once the node leads nothing, and owes no reply and no parcel.
func (n *Node) HandOver() (done bool) {
	done = n.admission.memory.Held() == 0
	n.run(func(now time.Duration) {
		n.leaveBy, n.writes.Leaving = cmp.Or(n.leaveBy, now+batchesLimit), true
		for _, g := range n.groups {
			if now >= n.leaveBy || !g.replica.Leading() || !g.answersBatches() {
				g.replica.Leave(now)
			}
			g.touch()
			done = done && (!g.replica.Leading() || len(g.replica.Voters) == 1)
		}
		sentLastParcel := n.keeper.Leave(now)
		done = done && (sentLastParcel || now >= n.leaveBy)
	})
	return done || n.err != nil
}

func (g *group) answersBatches() bool {
	s, ok := g.machine.(*shardGroup)
	return ok && s.writes.Answering()
}
