package upkeep

import (
	"testing"

	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// hashed is any number of groups of one voter. It counts their open states.
type hashed struct {
	Group
	open int
}

func (*hashed) Replica() *replica.Replica { return new(replica.Replica) }
func (h *hashed) OpenState() Pieces       { h.open++; return h }
func (*hashed) Next() ([]byte, bool)      { return []byte("state"), false }
func (h *hashed) Close() error            { h.open--; return nil }

type runningNode struct{ Node }

func (runningNode) Stop(err error) bool { return err != nil }

func TestDigestsThatComeFasterThanTheyEndDoNotPileUp(t *testing.T) {
	const self, groups = 1, 10
	loop, states := schedtest.NewLoop(), new(hashed)
	k := New(Config{ID: self, Loop: loop}, runningNode{})
	var replicas []*Replica
	for id := range wire.GroupID(groups) {
		replicas = append(replicas, k.NewReplica(id, states, nil))
		replicas[id].StartDigest(1)
		replicas[id].StartDigest(2)
	}
	if states.open != 2 {
		t.Fatalf("the node holds %d states", states.open)
	}
	loop.Pass(0)
	for id, r := range replicas {
		r.StartDigest(3)
		if loop.Pass(0); r.digests.latest[self].Index != 3 || states.open != 0 {
			t.Fatalf("with time to spare, group %d has hashed entry %d, and %d states are open", id, r.digests.latest[self].Index, states.open)
		}
	}
}
