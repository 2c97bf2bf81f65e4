package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// codeOf returns that of the leader's answer, which is empty for a success.
func (c *cluster) codeOf(owner string, ops ...wire.Op) memory.Code {
	c.Helper()
	defer func(before string) { c.owner = before }(c.owner)
	c.owner = owner
	var resp wire.Response
	if err := codec.Decode(c.leader().exchange(c.request(ops...)), &resp); err != nil {
		c.Fatal(err)
	}
	if resp.Err == nil {
		return ""
	}
	if resp.Err.Code == memory.Unavailable && !resp.Settled {
		return "try again" // so the caller would never learn the cause
	}
	return resp.Err.Code
}

// beginRekeyPaused holds a re-key from notes to brief in its check. A policy on brief must come after its start.
func (c *cluster) beginRekeyPaused() {
	c.call(wire.Call{Verb: wire.StartMigration, Migration: new(moving([]string{"notes"}, []string{"brief"}))})
	if state := c.pauseRekey(true); state != wire.Preparing {
		c.Fatalf("the re-key is already %s", state)
	}
}

func (c *cluster) pauseRekey(paused bool) wire.MigrationState {
	return c.call(wire.Call{Verb: wire.PaceMigration, Name: "brief", Paused: &paused}).Migration.State
}

func TestWhatWasSeenExpiredInAnOutageOfTheTargetIsNotRestored(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	list := wire.Op{Kind: wire.List, Limit: 10}
	touch := func(c *cluster) {
		if c.confirms(in("notes", shorten)) {
			c.Fatal("the touch was acknowledged without its evidence")
		}
		if code := c.codeOf(c.owner, list); code != "" {
			c.Errorf("before the deadline a list gets %s", code)
		}
	}
	capFor := func(c *cluster, label string, seconds int64) {
		c.call(wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: memory.NewNamespace(label), MaxTTLSeconds: seconds, Version: 1}})
	}
	for name, story := range map[string]struct {
		end      func(*cluster)
		spared   string // is added to the name of an owner who can still list another namespace
		uncapped string // that namespace
	}{
		"a touch":                  {touch, " too", "other"},
		"a touch and a split":      {func(c *cluster) { touch(c); c.split() }, " too", "other"},
		"a touch and a new leader": {func(c *cluster) { touch(c); c.leader().kill() }, " too", "other"},
		"a policy":                 {func(c *cluster) { capFor(c, "notes", 60) }, "", "other"},
		"a re-key into a policy":   {func(c *cluster) { c.pauseRekey(false) }, "", "more"},
	} {
		for _, version := range []memory.Version{memory.DerivedVersion, memory.StoreVersion} {
			t.Run(fmt.Sprint(name, " at version ", version), func(t *testing.T) {
				c := newClusterAt(t, version, version, version)
				c.do(in("notes", put("k", time.Hour)))
				c.do(in("other", put("k", time.Hour)))
				capFor(c, "other", 3600)
				if name == "a re-key into a policy" {
					c.beginRekeyPaused()
				}
				capFor(c, "brief", 60)
				target := c.setTarget()
				c.until("the backup is complete", func() bool { return c.backups()[0].Complete })
				target.down = true
				story.end(c)
				c.wait(40 * time.Second)
				c.wait(40 * time.Second)

				gone := in("notes", get("k"))
				for what, want := range map[string]struct {
					code memory.Code
					ops  []wire.Op
				}{
					"a get":             {memory.Unavailable, []wire.Op{gone}},
					"a list":            {memory.Unavailable, []wire.Op{list}},
					"a touch":           {wire.Unconfirmed, []wire.Op{in("notes", shorten)}},
					"a batch":           {wire.Unconfirmed, []wire.Op{gone, in("more", put("k", time.Hour))}},
					"a get that finds":  {"", []wire.Op{in("other", get("k"))}},
					"a put of anything": {"", []wire.Op{in("more", put("k", time.Hour))}},
				} {
					if code := c.codeOf(c.owner, want.ops...); code != want.code {
						t.Errorf("%s gets %q, want %q", what, code, want.code)
					}
				}
				if code := c.codeOf(c.owner+story.spared, in(story.uncapped, list)); code != "" && code != wire.Misrouted {
					t.Errorf("a list that nothing has changed gets %s", code)
				}

				target.down = false
				c.until("the get is served", func() bool { return c.codeOf(c.owner, gone) == "" })
				plan, _, err := backup.NewPlan(target, 0)
				if err != nil {
					t.Fatal(err)
				}
				if tally, err := backup.Verify(target, plan, dawn.Add(c.now), func(wire.Tally) {}); err != nil || tally.Restored != 1 {
					t.Errorf("a restore has %d records, want only the one that lives: %v", tally.Restored, err)
				}
			})
		}
	}
}

func TestAWriteThatShowsAnAbsenceWaitsForItsEvidence(t *testing.T) {
	create, line := in("notes", put("k", 0)), in("notes", put("k", 0))
	create.Lifetime, create.IfRevision = memory.Lifetime{Deadline: memory.UntilErased}, new(uint64)
	for name, op := range map[string]*wire.Op{"a put of what is absent": &create, "an imported line": &line} {
		c := newCluster(t, 3)
		c.do(in("notes", put("k", time.Hour)))
		target := c.setTarget()
		c.wait(time.Second)
		target.down = true
		c.confirms(in("notes", shorten))
		c.wait(40 * time.Second)
		c.wait(40 * time.Second)
		line.Lifetime, line.Line = create.Lifetime, &wire.Line{UpdatedAt: dawn.Add(c.now)}
		if c.confirms(*op) {
			t.Errorf("%s shows that the record has gone, and a restore would bring it back", name)
		}
	}
}

func TestAPutThatAReKeyHasCappedWaitsForItsEvidence(t *testing.T) {
	c, kept := newCluster(t, 3), in("notes", put("k", time.Hour))
	c.do(kept)
	c.beginRekeyPaused()
	c.call(wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: memory.NewNamespace("brief"), MaxTTLSeconds: 60, Version: 1}})
	target := c.setTarget()
	c.until("the backup is complete", func() bool { return c.backups()[0].Complete })
	target.down = true
	c.pauseRekey(false)
	if c.wait(10 * time.Second); c.confirms(kept) {
		t.Error("the put is acknowledged with a cap that a restore would not know")
	}
	target.down = false
	c.until("the put is acknowledged", func() bool { return c.confirms(kept) })
}
