package loss_test

import (
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/wire"
)

func TestADeclarationCountsByTheQuorumsOfASwap(t *testing.T) {
	type nodes = []wire.NodeID
	ofOne := wire.Roster{Version: 2, Voters: nodes{1, 2, 3, 4}, Incoming: nodes{4}, Outgoing: nodes{1}}
	ofTwo := wire.Roster{Version: 2, Voters: nodes{1, 2, 3, 4, 5}, Incoming: nodes{4, 5}, Outgoing: nodes{1, 2}}
	for _, c := range []struct {
		roster   wire.Roster
		lost     nodes
		accepted bool
	}{
		{ofOne, nodes{1, 4}, true}, {ofOne, nodes{1, 2}, false}, {ofOne, nodes{4, 2}, false},
		{ofTwo, nodes{1, 5}, true}, {ofTwo, nodes{1, 2}, false}, {ofTwo, nodes{4, 5}, false},
	} {
		refusal := loss.Check(c.lost[0], c.lost[1:], new(wire.Map), []wire.GroupState{{Group: 1, Roster: c.roster}})
		if (refusal == nil) != c.accepted {
			t.Errorf("the loss of nodes %v from %+v gets the refusal %v", c.lost, c.roster, refusal)
		}
	}
}

func TestADeclarationGoesByTheSwapInTheBestLogOnly(t *testing.T) {
	learning := wire.Roster{Version: 1, Voters: []wire.NodeID{1, 2, 3}, Learner: 4, JoinedAt: 1}
	swap := wire.Roster{Version: 2, Voters: []wire.NodeID{1, 2, 3, 4}, Incoming: []wire.NodeID{4}, Outgoing: []wire.NodeID{1}}
	for otherTerm, accepted := range map[uint64]bool{5: false, 6: true} {
		refusal := loss.Check(2, []wire.NodeID{4}, new(wire.Map), []wire.GroupState{
			{Group: 1, Roster: learning, Last: wire.LogPosition{Term: 5, Index: 9}, Logged: &swap},
			{Group: 1, Roster: learning, Last: wire.LogPosition{Term: otherTerm, Index: 8}},
		})
		if (refusal == nil) != accepted {
			t.Errorf("beside a log of term %d, the refusal is %v", otherTerm, refusal)
		}
	}
}

func TestADeclarationWaitsForASilentVoterThatMayHaveLoggedASwap(t *testing.T) {
	c := newCluster()
	c.Members = append(c.Members, wire.Member{ID: 6, Lost: true})
	c.Shards[0].Move = &wire.Relocation{ID: 1, Voters: []wire.NodeID{6, 4, 5}}
	if err := c.declare(4, c.without(1, 4, 6)); !errors.Is(err, memory.Unavailable) || c.anyListed(4) {
		t.Fatalf("without node 1, got %v", err)
	}
	if err := c.declare(4, c.without(4, 6)); err != nil {
		t.Fatalf("once node 1 shows that it has logged none, got %v", err)
	}
}
