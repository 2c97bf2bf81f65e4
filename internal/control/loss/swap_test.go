package loss_test

import (
	"testing"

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
