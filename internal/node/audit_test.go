package node_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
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
	c := newCluster(t, 1)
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
