package shard_test

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestADamagedManifestIsNotPassedOverUnasked(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1")
	older := k.backUp()
	k.putAll("a/2")
	k.backUp()
	manifest := must(k.target.List(backup.BackupsPrefix))[1] + "manifest"
	whole := must(k.target.Get(manifest))[0]

	must(0, k.target.Put(manifest, whole[:len(whole)-1]))
	if _, err := k.restore(0, wire.Everywhere, math.MaxInt); err == nil || !strings.Contains(err.Error(), manifest+" is damaged") {
		t.Errorf("a restore of the newest backup: %v", err)
	}
	must(k.restore(older, wire.Everywhere, math.MaxInt)).holds("ana", "a/1")

	must(0, k.target.Put(manifest, []byte("lethe placeholder 0000000000000001\n"))) // it was never finished
	must(k.restore(0, wire.Everywhere, math.MaxInt)).holds("ana", "a/1")
}

func TestABackupThatARestorePassedOverIsRefused(t *testing.T) {
	k := newKept(t)
	k.putAll("a/1")
	older := k.backUp()
	k.putAll("a/2")
	newer := k.backUp()

	planned := k.task(wire.Task{Kind: wire.PlanTask, Stream: 3, Backup: older})
	if !planned.Kept[0].Complete || planned.Kept[1].Complete {
		t.Errorf("the restored cluster will list %+v", planned.Kept)
	}
	must(k.restore(newer, wire.Everywhere, math.MaxInt)).holds("ana", "a/2", "a/1") // so far it is only a claim
	n := must(k.load(planned.Plan, wire.Everywhere, math.MaxInt))
	n.task(wire.Task{Kind: wire.OwnTask, Stream: 3, After: 1, Base: older})
	n.orderBackup(func(o *wire.BackupOrder) { o.Stream.ID = 3 })
	n.ok("ana", put("a/2", "2", ttl(time.Second)))
	n.wait(time.Minute)

	n.restored().holds("ana", "a/1")
	if _, err := n.restore(newer, wire.Everywhere, math.MaxInt); err == nil || !strings.Contains(err.Error(), "restored from the older backup") {
		t.Errorf("a restore of the newer backup: %v", err)
	}
	n.putAll("a/3")
	n.backUp()
	n.restored().holds("ana", "a/3", "a/1")
	if listed := must(backup.List(n.target)); !listed[0].Complete || listed[1].Complete || !listed[2].Complete {
		t.Errorf("the target lists %+v", listed)
	}
}

// restoredByVersion3 returns a cluster that has taken the target over without naming its base,
// and in which a record of the newer backup has expired.
func restoredByVersion3(t *testing.T) (n *kept, base, newer memory.Time) {
	k := newKept(t)
	base = k.backUp()
	k.putAll("a/1")
	newer = k.backUp()
	n = must(k.load(k.task(wire.Task{Kind: wire.PlanTask, Stream: 3, Backup: base}).Plan, wire.Everywhere, math.MaxInt))
	n.task(wire.Task{Kind: wire.OwnTask, Stream: 3, After: 1})
	n.orderBackup(func(o *wire.BackupOrder) { o.Stream.ID = 3 })
	n.ok("ana", put("a/1", "2", ttl(time.Second)))
	n.wait(time.Minute)
	n.ship()
	return n, base, newer
}

func (k *kept) revivesNothingFrom(at memory.Time) {
	k.Helper()
	if n, err := k.restore(at, wire.Everywhere, math.MaxInt); err == nil {
		n.holds("ana")
	} else if !strings.Contains(err.Error(), "restored from the older backup") {
		k.Error(err)
	}
}

func TestAnUpgradedClusterClosesTheBackupsThatVersion3PassedOver(t *testing.T) {
	n, base, newer := restoredByVersion3(t)
	n.task(wire.Task{Kind: wire.PulseTask, Stream: 3, Base: base})
	n.revivesNothingFrom(newer)
	n.restored().holds("ana")
}

func TestABackupThatVersion3PassedOverRevivesNothing(t *testing.T) {
	n, base, newer := restoredByVersion3(t)
	if _, err := n.restore(newer, wire.Everywhere, math.MaxInt); err == nil || !strings.Contains(err.Error(), "did not record from which backup") {
		t.Fatalf("a restore of the newer backup: %v", err)
	}
	_, err := n.restore(base, wire.Everywhere, math.MaxInt)
	word := regexp.MustCompile(`create an empty file (\S+) `).FindStringSubmatch(fmt.Sprint(err))
	if word == nil || n.target.Put(word[1], []byte{}) != nil {
		t.Fatalf("a restore of the older backup: %v", err)
	}
	must(n.restore(base, wire.Everywhere, math.MaxInt)).holds("ana")
	if _, err := n.restore(newer, wire.Everywhere, math.MaxInt); err == nil {
		t.Error("the word for the older backup has opened the newer one")
	}
	n.putAll("a/2")
	n.backUp()
	n.restored().holds("ana", "a/2")
}

func TestARestoreThatStoreVersion2BeganTakesTheTarget(t *testing.T) {
	k := newKept(t)
	k.backUp()
	opens := func(stream uint64) bool {
		_, err := k.tryTask(k.target, wire.Task{Kind: wire.OwnTask, Stream: stream, After: 1, Unclaimed: true})
		return err == nil
	}
	for range 2 {
		if !opens(3) {
			t.Error("it cannot take the target without a claim")
		}
	}
	if opens(5) {
		t.Error("a second restore has taken the target too")
	}
}

func TestARestoreKeepsEachPolicyThatNoShardHadLogged(t *testing.T) {
	turns := wire.Policy{Namespace: ns("turns"), MaxTTLSeconds: 60, Version: 2}
	other := wire.Policy{Namespace: ns("other"), MaxTTLSeconds: 60}
	bound := []wire.Binding{{Namespace: turns.Namespace, Proved: true}}
	waiting := wire.Task{Waiting: []wire.Policy{turns}, Ordered: wire.Policies{Bindings: bound}}
	for name, story := range map[string]struct {
		pulse  wire.Task
		logged [][]wire.Policy // after the pulse
		kept   bool
	}{
		"it waits for the raise to end":   {waiting, nil, true},
		"another namespace has got one":   {waiting, [][]wire.Policy{{other}}, true},
		"it has been ordered":             {wire.Task{Ordered: wire.Policies{Revision: 1, Active: []wire.Policy{turns}, Bindings: bound}}, nil, true},
		"it has been logged":              {waiting, [][]wire.Policy{{turns}}, false},
		"it has been logged, and deleted": {waiting, [][]wire.Policy{{turns}, {}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKept(t)
			k.backUp()
			story.pulse.Kind, story.pulse.Stream = wire.PulseTask, 1
			k.task(story.pulse)
			k.orders.Fences.App = 2
			k.obey()
			for _, policies := range story.logged {
				k.setPolicies(policies...)
			}
			k.ship()
			restore := wire.Task{Kind: wire.PlanTask, Rehearsal: true, Floor: memory.MendedVersion}
			plan := k.task(restore).Plan
			if slices.Contains(plan.Waiting, turns) != story.kept || story.kept && !slices.Contains(plan.Policies.Bindings, bound[0]) {
				t.Errorf("the plan has %+v, and waits with %+v", plan.Policies, plan.Waiting)
			}
			restore.Floor = memory.StrictVersion
			if _, err := k.tryTask(k.target, restore); (err != nil) != (story.kept && plan.Fences.Store < memory.MendedVersion) {
				t.Errorf("into a cluster that would drop it: %v", err)
			}
		})
	}
}

// The pulses of store versions 2 and 3 do not say which policies had been ordered.
func TestARestoreKeepsATighterPolicyFromAnOlderBinarysPulse(t *testing.T) {
	loose := wire.Policy{Namespace: ns("turns"), MaxTTLSeconds: 3600}
	tight := wire.Policy{Namespace: ns("turns"), MaxTTLSeconds: 60, Version: 2}
	for _, loggedAndUndone := range []bool{false, true} {
		k := newKept(t)
		k.backUp()
		k.setPolicies(loose)
		k.wait(time.Minute)
		k.task(wire.Task{Kind: wire.PulseTask, Stream: 1, Waiting: []wire.Policy{tight}})
		k.orders.Fences.App = 2
		if k.obey(); loggedAndUndone {
			k.setPolicies(tight)
			k.setPolicies(loose)
		}
		k.ship()
		plan := k.task(wire.Task{Kind: wire.PlanTask, Rehearsal: true, Floor: memory.MendedVersion}).Plan
		if slices.Contains(plan.Waiting, tight) == loggedAndUndone {
			t.Errorf("logged and undone: %t; the plan waits with %+v", loggedAndUndone, plan.Waiting)
		}
	}
}

// The loose policy may as well have been set just after the pulse, in place of the tight one: two groups' clocks cannot
// tell. To keep the tight one would then end memories that are meant to live.
func TestARestoreDropsNoTighterPolicyThatWasSetRightAfterAnother(t *testing.T) {
	tight := wire.Policy{Namespace: ns("turns"), MaxTTLSeconds: 60, Version: 2}
	k := newKept(t)
	k.backUp()
	k.setPolicies(wire.Policy{Namespace: tight.Namespace, MaxTTLSeconds: 3600})
	k.wait(wire.ClockSlack / 2)
	k.task(wire.Task{Kind: wire.PulseTask, Stream: 1, Waiting: []wire.Policy{tight}})
	k.orders.Fences.App = 2
	k.obey()
	k.ship()
	restore := wire.Task{Kind: wire.PlanTask, Rehearsal: true, Floor: memory.MendedVersion}
	if _, err := k.tryTask(k.target, restore); err == nil || !strings.Contains(err.Error(), string(wire.JSON(tight))) {
		t.Fatalf("the restore must name the policy that it cannot keep: %v", err)
	}
	if err := k.target.Delete("pulse"); err != nil {
		t.Fatal(err)
	}
	if plan := k.task(restore).Plan; len(plan.Policies.Active) != 1 || len(plan.Waiting) > 0 {
		t.Errorf("without the pulse the plan has %+v, and waits with %+v", plan.Policies, plan.Waiting)
	}
}

func TestARestoredPolicyCapsWhatItFollowsAndNoMore(t *testing.T) {
	for _, setFirst := range []bool{true, false} { // so in the backup, or only in its evidence
		k := newKept(t)
		k.rekey("chat#{k}>talk#m:{k} notes>archive")
		k.keep("ana", "talk/m:1", "talk/m:", "talk/other", "archive/1")
		if !setFirst {
			k.backUp()
		}
		k.orders.Policies = wire.Policies{
			Revision: 1, Active: []wire.Policy{{Namespace: ns("chat"), MaxTTLSeconds: 600}, {Namespace: ns("notes"), MaxTTLSeconds: 600}},
			Bindings: []wire.Binding{{Namespace: ns("chat"), Commits: 2, Follows: "[[0]]"}, {Namespace: ns("notes"), Commits: 2, Follows: wire.FollowsNone}},
		}
		if k.obey(); setFirst {
			k.backUp()
		}
		k.ship()
		n := k.restored()
		n.holds("ana", "archive/1", "talk/other", "talk/m:", "talk/m:1")
		n.wait(time.Hour)
		n.holds("ana", "archive/1", "talk/other", "talk/m:")
	}
}

func TestEvidenceFromWrongClocksKeepsItsOrderUnderACeiling(t *testing.T) {
	k := newKept(t)
	k.putAll("a/early", "a/late")
	k.ok("ana", put("a/kept", `{"text":1}`, ttl(time.Hour)))
	at, present := k.backUp(), k.tick()
	k.wait(24 * time.Hour)
	k.ok("ana", on(wire.EraseKey, "a/early"))
	k.run(renaming("a", "c"), wire.Check, wire.Move, wire.Commit)
	k.ok("ana", on(wire.EraseKey, "c/late"))
	k.ship()

	plan, _, err := backup.NewPlan(k.target, at)
	must(0, err)
	plan.Ceiling.At, k.now = present, present
	must(k.load(plan, wire.Everywhere, math.MaxInt)).holds("ana", "c/kept")
}
