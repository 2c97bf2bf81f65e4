package shard_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// tryToPlan plans a restore into a new cluster of this version.
func (k *kept) tryToPlan(answers wire.RestoreAnswers) (refusal string) {
	k.ship()
	_, err := k.tryTask(k.target, wire.Task{Kind: wire.PlanTask, Rehearsal: true, Floor: memory.StoreVersion, Answers: answers})
	if err != nil {
		return err.Error()
	}
	return ""
}

func TestARestoreAsksBeforeItEndsWhatFloor5MayHaveExtended(t *testing.T) {
	for _, floor := range []memory.Version{memory.PlainVersion, memory.WholeVersion, memory.StoreVersion} {
		k := newKeptAt(t, floor)
		k.ok("ana", put("a", `1`, forever), put("b", `2`, forever), put("c", `3`, forever))
		k.backUp()
		k.ok("ana", on(wire.EraseKey, "c"))
		if refusal := k.tryToPlan(wire.RestoreAnswers{}); refusal != "" {
			t.Fatalf("at floor %d, without a shortening: %s", floor, refusal)
		}
		for _, path := range []string{"a", "b"} {
			k.ok("ana", put(path, `1`, memory.Lifetime{TTL: time.Second}))
			k.ok("ana", touch(path))
		}
		for accepted := range uint64(3) {
			refusal := k.tryToPlan(wire.RestoreAnswers{EarlyEnds: accepted})
			if asks := floor == memory.PlainVersion && accepted < 2; asks && !strings.Contains(refusal, "--accept-early-ends 2") || !asks && refusal != "" {
				t.Errorf("at floor %d, with %d accepted, the restore gets %q", floor, accepted, refusal)
			}
		}
	}
}

func TestARestoreAsksAboutANewSourceOfFloor5OnlyBesideAnErase(t *testing.T) {
	from := func(path, source string) wire.Op {
		op, named := put(path, `1`, forever), on(wire.Get, source)
		op.Sources = []memory.Source{{Namespace: named.Namespace, Key: named.Key}}
		return op
	}
	k := newKeptAt(t, memory.PlainVersion)
	k.ok("ana", put("profile", `1`, forever), put("turns/1", `1`, forever), put("turns/2", `2`, forever))
	k.ok("ana", from("facts/2", "turns/2"))
	k.backUp()
	k.ok("ana", from("profile", "turns/1"))
	if refusal := k.tryToPlan(wire.RestoreAnswers{}); refusal != "" {
		t.Fatal(refusal)
	}
	k.ok("ana", on(wire.EraseKey, "turns/2"))
	if refusal := k.tryToPlan(wire.RestoreAnswers{}); !strings.Contains(refusal, "--accept-early-ends 1") {
		t.Errorf("the restore gets %q", refusal)
	}
}

func TestARestoreAsksWhetherAPolicyOfVersion2Follows(t *testing.T) {
	chat, other := []memory.Namespace{ns("chat")}, []memory.Namespace{ns("turns")}
	s := newSite(t, 1, memory.DerivedVersion)
	k := s.withTarget()
	k.setPolicies(wire.Policy{Namespace: chat[0], MaxTTLSeconds: 60}, wire.Policy{Namespace: other[0], MaxTTLSeconds: 60})
	out := renaming("chat", "facts")
	if out.From.Namespace = &[]string{"chat", "facts"}; !s.commitIfAccepted(out) {
		t.Fatal("the shard refused the re-key")
	}
	k.backUpAs(s.hasher)
	for _, story := range []struct {
		answers wire.RestoreAnswers
		refusal string
	}{
		{wire.RestoreAnswers{}, `--policy-follows '["chat"]'`},
		{wire.RestoreAnswers{Follows: chat, Stays: chat}, "Say either"},
		{wire.RestoreAnswers{Follows: other, Stays: chat}, `no policy of ["turns"] is in doubt`},
		{wire.RestoreAnswers{Follows: chat}, ""},
		{wire.RestoreAnswers{Stays: chat}, ""},
	} {
		if refusal := k.tryToPlan(story.answers); !strings.Contains(refusal, story.refusal) || story.refusal == "" && refusal != "" {
			t.Errorf("with %s the restore gets %q", wire.JSON(story.answers), refusal)
		}
	}
}

// accepted returns a file as it goes with --may-revive.
func accepted(file []wire.Op) []wire.Op {
	return amended(file, func(line *wire.Line) { line.MayRevive = true })
}

// withWord accepts every line that an upgraded shard would ask about, since all other rules of imports must hold in spite of that.
func (b *bench) withWord(ops []wire.Op) []wire.Op {
	if b.withholdsWord || b.replica == nil || !b.state.Founded() || b.state.Rules().UntracedUntil == 0 {
		return ops
	}
	ops = slices.Clone(ops)
	for i := range ops {
		if ops[i].Line != nil {
			ops[i] = accepted(ops[i : i+1])[0]
		}
	}
	return ops
}

// asksOnlyAboutOlder checks that a source's memory comes in only on the operator's word, and a new one at once.
func (s *site) asksOnlyAboutOlder(source *site) {
	s.Helper()
	s.withholdsWord = true
	older := source.file()
	s.takes(older, "conflict")
	s.has()
	s.takes(accepted(older), "saved")
	s.takes(older, "unchanged")
	source.now = max(source.now, s.now).Add(5 * time.Minute)
	source.ok("ana", put("new", `2`, forever))
	s.takes(source.file(), "unchanged", "saved")
}

func sourceWithAMemory(t *testing.T) *site {
	source := newSite(t, 1, memory.StoreVersion)
	source.ok("ana", put("old", `1`, forever))
	return source
}

func TestAnImportAsksAboutWhatIsOlderThanTheEndOfFloor5(t *testing.T) {
	t.Run("raised straight to 7", func(t *testing.T) {
		source, s := sourceWithAMemory(t), newSite(t, 2, memory.PlainVersion)
		s.wait(time.Minute)
		s.upgrade()
		s.asksOnlyAboutOlder(source)
	})
	t.Run("raised by way of 6", func(t *testing.T) {
		source, s := sourceWithAMemory(t), newSite(t, 2, memory.PlainVersion)
		s.wait(time.Minute)
		s.raiseFloor(memory.WholeVersion)
		s.orders.LeftFloor5 = s.now
		s.wait(time.Minute)
		s.upgrade()
		s.asksOnlyAboutOlder(source)
	})
	t.Run("began at 6", func(t *testing.T) {
		source, s := sourceWithAMemory(t), newSite(t, 2, memory.WholeVersion)
		s.withholdsWord = true
		s.takes(accepted(source.file()), "needs_floor")
		s.takes(source.file(), "saved")
		source.ok("ana", put("more", `2`, forever))
		s.wait(time.Minute)
		s.upgrade()
		s.takes(source.file(), "unchanged", "saved")
	})
}

// restoreInto puts the site on a restore into a cluster of some floor, which then rises to this version's.
func (s *site) restoreInto(floor memory.Version, k *kept) {
	k.ship()
	plan := k.task(wire.Task{Kind: wire.PlanTask, Rehearsal: true, Floor: floor}).Plan
	plan.Fences.Store = max(plan.Fences.Store, floor)
	s.bench = must(k.load(plan, wire.Everywhere, math.MaxInt)).bench
	s.upgrade()
	s.settleMarks()
}

func TestARestoredClusterAsksAboutImportsThatItCannotTrace(t *testing.T) {
	for name, story := range map[string]struct {
		began, backedUp, lost, into memory.Version
		imported, asks              bool
	}{
		"a backup of floor 5":                {5, 5, 5, 7, false, true},
		"a backup of floor 5, by way of 6":   {5, 5, 5, 6, true, true},
		"a backup of floor 7, after 5":       {5, 7, 7, 7, false, true},
		"a backup of floor 6, with imports":  {6, 6, 6, 7, true, true},
		"a backup of floor 6, without":       {6, 6, 6, 7, false, false},
		"a backup of floor 6, by way of 6":   {6, 6, 6, 6, false, false},
		"a backup of floor 6, and a raise":   {6, 6, 7, 7, true, false},
		"a cluster that began at this floor": {7, 7, 7, 7, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			source, s := sourceWithAMemory(t), newSite(t, 2, story.began)
			k := s.withTarget()
			s.wait(time.Minute)
			s.raiseFloor(story.backedUp)
			k.backUpAs(s.hasher)
			if story.imported {
				s.takes(source.file(), "saved")
			}
			s.raiseFloor(story.lost)
			s.restoreInto(story.into, k)
			if s.withholdsWord = true; story.asks {
				s.asksOnlyAboutOlder(source)
			} else {
				s.takes(source.file(), "saved")
			}
		})
	}
}
