package controller

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// holding takes each node's keys as letters, or "-" for one that is down. The first node leads.
func holding(nodes ...string) keyHolders {
	all := keyHolders{own: strings.Split(nodes[0], "")}
	for i, keys := range nodes {
		all.members = append(all.members, keyHolder{wire.NodeID(i + 1), keys != "-", strings.Split(strings.Trim(keys, "-"), "")})
	}
	return all
}

func TestATargetGetsOnlyAKeyThatEveryNodeHas(t *testing.T) {
	for _, c := range []struct {
		nodes                        keyHolders
		founding, refusal, preferred string
	}{
		{holding("", "", "-"), "", "lethe backup keygen", ""},
		{holding("a", "a", "-"), "a", "<nil>", ""},
		{holding("ba", "ba", "a"), "a", "<nil>", ""},
		{holding("ba", "ab", "ba"), "b", "<nil>", ""},
		{holding("ba", "b", "ba"), "b", "<nil>", "b"},
		{holding("", "", "a"), "", "missing on node 1", ""},
		{holding("a", "a", ""), "", "missing on node 3", ""},
		{holding("a", "a", "b"), "", "wrong", ""},
	} {
		key, err := c.nodes.founding(memory.EncryptedTargets)
		if key != c.founding || !strings.Contains(fmt.Sprint(err), c.refusal) || c.nodes.preferred() != c.preferred {
			t.Errorf("%v: a new target gets %q (%v), and another changes to %q", c.nodes, key, err, c.nodes.preferred())
		}
	}
	if _, err := holding("", "a", "").founding(memory.EncryptedTargets - 1); !strings.Contains(fmt.Sprint(err), "needs_floor") {
		t.Errorf("below the floor: %v", err)
	}
}
