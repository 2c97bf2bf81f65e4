package node_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) tryCallWith(key *wire.Credential, call wire.Call) (reply wire.Reply) {
	call.Cluster = c.id
	if err := json.Unmarshal(c.members[0].exchange(wire.Keyed(key, wire.JSONFrame(wire.ControlFrame, call))), &reply); err != nil {
		c.Fatal(err)
	}
	return reply
}

func TestOnlyANewListOfTemplatesEntersTheAuditTrail(t *testing.T) {
	c := newClusterAt(t, memory.UnauditedTemplates-1) // from then on, none does
	admin, tenant := c.confine("acme:")
	entries := func() int { return len(c.callWith(admin, wire.Call{Verb: wire.ListAudit}).Audit) }
	register := func(template string) wire.Call {
		return wire.Call{Verb: wire.RegisterTemplates, Templates: &wire.TemplateList{Templates: []string{template}}}
	}
	before := entries()
	for range 5 {
		for _, key := range []*wire.Credential{admin, tenant} {
			c.callWith(key, register("memories/{owner}"))
			if reply := c.tryCallWith(key, register("{owner}")); memory.CodeOf(reply.Err) != memory.InvalidRequest {
				t.Fatalf("a rival list gets %v", reply.Err)
			}
		}
		c.wait(time.Second)
	}
	if added := entries() - before; added != 1 {
		t.Errorf("one list is new, and the trail has %d more entries", added)
	}
}

func TestANewKeysPrefixEndsWithASeparator(t *testing.T) {
	c := newCluster(t, 1)
	admin, _ := c.confine("acme:")
	key := &wire.Credential{3}
	spec := wire.KeySpec{Name: "acme", Roles: []wire.Role{wire.ReadRole}, OwnerPrefix: "acme"}
	reply := c.tryCallWith(admin, wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: key.ID(), Digest: key.Digest(), KeySpec: spec}})
	if memory.CodeOf(reply.Err) != memory.InvalidRequest {
		t.Errorf("a key that would also reach acme2 gets %v", reply.Err)
	}
}

// If each took a turn, a crowd of them would hold up every re-key and policy.
func TestKnownListsOfTemplatesShareOneRoundOfAQuorum(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.QuorumReads = true })
	call := wire.Call{Verb: wire.RegisterTemplates, Templates: &wire.TemplateList{Templates: []string{"memories/{owner}"}}}
	c.call(call)
	call.Cluster = c.id
	const calls = 100
	leader, answered := c.leaderOfControl(), 0
	for range calls {
		leader.node.Handle(wire.JSONFrame(wire.ControlFrame, call), func(answer []byte) {
			var reply wire.Reply
			if err := json.Unmarshal(answer, &reply); err != nil || reply.Err != nil {
				t.Errorf("the answer is %s", answer)
			}
			answered++
		})
	}
	beats := 0
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		if letter.Topic == wire.BeatTopic && from == leader.id && answered < calls {
			beats++
		}
		return false
	}
	c.until("all are answered", func() bool { return answered == calls })
	if beats > calls/10 {
		t.Errorf("the leader has sent %d heartbeats for %d calls", beats, calls)
	}
}
