package control_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func onTemplates(verb wire.Verb, list ...string) wire.Call {
	call := wire.Call{Verb: verb, By: wire.Actor{Name: "an operator"}}
	if list != nil {
		call.Templates = &wire.TemplateList{Templates: list}
	}
	return call
}

func clusterAtFloor(t *testing.T, floor memory.Version) *cluster {
	g := genesis(3, 3, 3)
	g.StoreVersion = floor
	return found(t, g)
}

func TestTheLogRefusesRivalTemplatesAlsoAfterARestart(t *testing.T) {
	c := clusterAtFloor(t, memory.KnownTemplates)
	c.ok(onTemplates(wire.RegisterTemplates, "memories/{owner}"))
	c.Machine = load(t, c.store)
	c.refused(onTemplates(wire.RegisterTemplates, "{owner}"), memory.InvalidRequest, "lethe templates allow '{owner}'")
	c.ok(onTemplates(wire.AllowTemplates, "{owner}"))
	c.ok(onTemplates(wire.RegisterTemplates, "{owner}"))
	c.ok(onTemplates(wire.RegisterTemplates, "memories/{owner}"))
	c.ok(onTemplates(wire.ForgetTemplates, "memories/{owner}"))
	c.refused(onTemplates(wire.ForgetTemplates, "memories/{owner}"), memory.NotFound, "lethe templates list")
	c.refused(onTemplates(wire.AllowTemplates, "memories"), memory.InvalidRequest, "no template")
	c.Machine = load(t, c.store)
	want(t, "the lists", string(wire.JSON(c.ok(onTemplates(wire.ListTemplates)).Templates)), `[{"templates":["{owner}"]}]`)
	if trail := string(wire.JSON(c.ok(wire.Call{Verb: wire.ListAudit}))); strings.Contains(trail, "memories") {
		t.Errorf("the audit trail keeps a forgotten list: %s", trail)
	}
}

func TestBelowTheirFloorTheVerbsOfTemplatesApplyAsUnknownOnes(t *testing.T) {
	c := clusterAtFloor(t, memory.KnownTemplates-1)
	for _, verb := range []wire.Verb{wire.ListTemplates, wire.RegisterTemplates, wire.AllowTemplates, wire.ForgetTemplates} {
		// An older leader logs each of them, without the list.
		reply := c.apply(wire.Command{Calls: []wire.Call{onTemplates(verb)}})[0]
		trail := c.ok(wire.Call{Verb: wire.ListAudit}).Audit
		if reply.Err == nil || !strings.Contains(reply.Err.Message, "there is no verb") || len(trail) == 0 || trail[len(trail)-1].Action != verb {
			t.Errorf("%s got %v, and left the trail %s", verb, reply.Err, wire.JSON(trail))
		}
	}
	_, err := c.Admit(new(onTemplates(wire.SplitShard, "{owner}")))
	want(t, "a list on its way into the log", err, wire.ErrTemplatesNeedFloor)
}

func TestARestoreTakesOnTheLostClustersTemplates(t *testing.T) {
	const lists = `[{"templates":["memories/{owner}"]}]`
	c := withBackups(t, memory.KnownTemplates, wire.Call{Verb: wire.RestoreBackup, Backup: atTarget})
	c.ok(onTemplates(wire.RegisterTemplates, "{owner}")) // by a store that came too early
	c.endTask(wire.ListenTask, wire.TaskResult{})
	c.endTask(wire.PlanTask, wire.TaskResult{Plan: &wire.RestorePlan{Backup: 7, Claim: 5, Templates: []wire.TemplateList{{Templates: []string{"memories/{owner}"}}}}})
	c.refused(onTemplates(wire.RegisterTemplates, "{owner}"), memory.InvalidRequest, "lethe templates allow")
	c.obeyBackups()
	want(t, "the lists as it takes the target over", string(wire.JSON(c.Task().Templates)), lists)
	c.endTask(wire.OwnTask, wire.TaskResult{})
	want(t, "the lists in its pulses", string(wire.JSON(c.Pulse().Templates)), lists)
}
