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

func TestATenantsTemplatesFollowARenameOfItsOwners(t *testing.T) {
	for _, each := range []struct{ from, to, prefix string }{
		{"acme:{id}", "globex:{id}", "globex:"},
		{"{id}", "eu/{id}", "eu/acme:"},
		{"acme:old:{id}", "globex:{id}:v2", "globex:"},
		{"{org}:{id}", "org/{org}/{id}", "org/acme/"},
		{"other:{id}", "globex:{id}", ""},
		{"acme:{id}", "{id}@acme", ""},
		{"acme:ana", "globex:ana", ""},
	} {
		c := clusterAtFloor(t, memory.KnownTemplates)
		allow := onTemplates(wire.AllowTemplates, "memories/{owner}")
		allow.Templates.OwnerPrefix = "acme:"
		c.ok(allow)
		spec := wire.Migration{Name: "m", Version: 2, From: wire.Pattern{Owner: &each.from}, To: wire.Pattern{Owner: &each.to}}
		c.ok(wire.Call{Verb: wire.StartMigration, Migration: &spec})
		c.Machine = load(t, c.store)
		var prefixes []string
		for _, list := range c.ok(onTemplates(wire.ListTemplates)).Templates {
			prefixes = append(prefixes, list.OwnerPrefix)
		}
		want(t, each.from+" to "+each.to, strings.Join(prefixes, " "), strings.TrimSpace("acme: "+each.prefix))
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

// withDevices has two keys for ana, numbered 1 and 2, and a third for bo. Each has registered a list.
func withDevices(t *testing.T, floor memory.Version) *cluster {
	c := clusterAtFloor(t, floor)
	c.ok(createKey(0, wire.KeySpec{Name: "root", Roles: []wire.Role{wire.AdminRole}}))
	for i, owner := range []string{"ana", "ana", "bo"} {
		create := createKey(i+1, wire.KeySpec{Name: "device", Roles: []wire.Role{wire.WriteRole}, Owner: owner})
		c.ok(create)
		register := onTemplates(wire.RegisterTemplates, "memories/{owner}")
		register.By = wire.Actor{Key: create.Key.ID}
		c.ok(register)
	}
	return c
}

func (c *cluster) revokeKey(i int) {
	c.ok(wire.Call{Verb: wire.RevokeKey, Key: &wire.Key{ID: createKey(i, wire.KeySpec{}).Key.ID}})
}

func (c *cluster) wantTemplatesOf(owners string) {
	c.t.Helper()
	var got []string
	for _, list := range c.ok(onTemplates(wire.ListTemplates)).Templates {
		got = append(got, list.Owner)
	}
	want(c.t, "the owners with templates", strings.Join(got, " "), owners)
}

func TestAnOwnersTemplatesGoWithTheirLastKey(t *testing.T) {
	c := withDevices(t, memory.KeyedTemplates)
	c.revokeKey(1)
	c.wantTemplatesOf("ana bo")
	c.revokeKey(2)
	c.Machine = load(t, c.store)
	c.wantTemplatesOf("bo")
}

func TestTheTemplatesOfKeysThatWereRevokedBeforeGoAtTheRaise(t *testing.T) {
	c := withDevices(t, memory.KeyedTemplates-1)
	c.revokeKey(3)
	c.wantTemplatesOf("ana bo")
	c.raiseStoreFloorTo(memory.KeyedTemplates)
	c.wantTemplatesOf("ana")
}

func TestARestoreKeepsOnlyTheTemplatesOfOwnersWithKeys(t *testing.T) {
	c := withBackups(t, memory.KeyedTemplates, wire.Call{Verb: wire.RestoreBackup, Backup: atTarget})
	plan := &wire.RestorePlan{Backup: 7, Claim: 5}
	for _, owner := range []string{"ana", "bo"} {
		plan.Templates = append(plan.Templates, wire.TemplateList{Templates: []string{"{owner}"}, Confinement: wire.Confinement{Owner: owner}})
	}
	c.endTask(wire.ListenTask, wire.TaskResult{})
	c.endTask(wire.PlanTask, wire.TaskResult{Plan: plan})
	c.obeyBackups()
	saved := new(wire.SavedKeys)
	saved.Live = []wire.Key{*createKey(1, wire.KeySpec{Owner: "bo"}).Key}
	c.endTask(wire.OwnTask, wire.TaskResult{APIKeys: saved})
	c.wantTemplatesOf("bo")
}

func TestKeysThatOnlyWriteAddNothingToTheAuditTrail(t *testing.T) {
	for floor, entries := range map[memory.Version]int{memory.UnauditedTemplates - 1: 3, memory.UnauditedTemplates: 0} {
		trail := wire.JSON(withDevices(t, floor).ok(wire.Call{Verb: wire.ListAudit}))
		want(t, "the registrations in the trail", strings.Count(string(trail), string(wire.RegisterTemplates)), entries)
	}
}
