package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// withADerivedRecord returns a cluster of this binary at a store floor, in which "fact" was derived from "turn".
func withADerivedRecord(t *testing.T, floor memory.Version) *cluster {
	c := newClusterAt(t, floor, floor, floor)
	c.upgrade()
	fact := put("fact", time.Hour)
	fact.Sources = []memory.Source{{Key: "turn"}}
	c.do(put("turn", time.Hour))
	c.do(fact)
	return c
}

var eraseTurn = wire.Op{Kind: wire.EraseKey, Key: "turn"}

// staleCopy changes the "fact" that was read before any erase.
func staleCopy() wire.Op {
	change := put("fact", time.Hour)
	change.KeepSources, change.IfSourcesEpoch = true, new(uint64(0))
	return change
}

func TestARetryIsTriedAgainstTheErasesAheadOfIt(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		c := withADerivedRecord(t, floor)
		change := put("fact", time.Hour)
		change.MayBeResent, change.Sources = true, []memory.Source{{Key: "fact"}} // which keeps its sources
		c.do(change)
		change.Sources = nil
		leader := c.awaitLead()
		erased, retried := leader.begin(c.request(eraseTurn)), leader.begin(c.request(change))
		if erased, retried := erased(), retried(); erased != "" || retried != memory.RecentlyErased {
			t.Errorf("at floor %d the erase got %q, and the retry behind it %q", floor, erased, retried)
		}
	}
}

func TestAStaleCopyIsRefusedBehindTheWritesThatReplaceItsRecord(t *testing.T) {
	for _, eraseHasApplied := range []bool{false, true} {
		c := withADerivedRecord(t, memory.StoreVersion)
		leader := c.awaitLead()
		if erased := leader.begin(c.request(eraseTurn)); eraseHasApplied {
			_ = erased()
		}
		saved, changed := leader.begin(c.request(put("fact", time.Hour))), leader.begin(c.request(staleCopy()))
		if saved, changed := saved(), changed(); saved != "" || changed != memory.StaleEpoch {
			t.Errorf("with the erase applied: %v, the new record got %q, and the stale copy %q", eraseHasApplied, saved, changed)
		}
	}
}

// Without that source, the trial would end before it came to the copy.
func TestAStaleCopyIsRefusedBehindAWriteThatItsBatchNeeds(t *testing.T) {
	c := withADerivedRecord(t, memory.StoreVersion)
	c.do(eraseTurn)
	c.do(put("fact", time.Hour))
	summary := put("summary", time.Hour)
	summary.Sources = []memory.Source{{Key: "next turn"}}
	leader := c.awaitLead()
	saved, changed := leader.begin(c.request(put("next turn", time.Hour))), leader.begin(c.request(summary, staleCopy()))
	if saved, changed := saved(), changed(); saved != "" || changed != memory.StaleEpoch {
		t.Errorf("the source got %q, and the batch with the stale copy %q", saved, changed)
	}
}

// The trial ends at the lock, which the policy then frees.
func TestAStaleCopyIsRefusedBehindAPolicyThatItsBatchNeeds(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		c, lock := withADerivedRecord(t, floor), inFacts(put("lock", time.Hour))
		c.do(lock)
		c.do(eraseTurn)
		c.do(put("fact", time.Hour))
		c.wait(5 * time.Second)
		lock.IfRevision = new(uint64(0))

		leader, logged := c.awaitLead(), false
		c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
			lost := from == leader.id && letter.Group == c.target && bytes.Contains(letter.Body, []byte("max_ttl_seconds"))
			logged = logged || lost
			return lost
		}
		c.call(wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: lock.Namespace, MaxTTLSeconds: 2, Version: 1}})
		c.until("the shard's leader logs the policy", func() bool { return logged })
		changed := leader.begin(c.request(lock, staleCopy()))
		c.wait(50 * time.Millisecond)
		c.loses = nil
		if got := changed(); got != memory.StaleEpoch {
			t.Errorf("at floor %d the batch with the stale copy got %q", floor, got)
		}
	}
}

// The source has expired when the batch is tried, and is alive again when it applies.
func TestAStaleCopyIsRefusedBehindARenewalThatItsBatchNeeds(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		c := withADerivedRecord(t, floor)
		c.do(eraseTurn)
		c.do(put("fact", time.Hour))
		c.do(put("next turn", 2*time.Second))
		summary := put("summary", time.Hour)
		summary.Sources = []memory.Source{{Key: "next turn"}}
		c.wait(1900 * time.Millisecond)

		leader := c.awaitLead()
		c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
			return from == leader.id && letter.Group == c.target
		}
		renewed := leader.begin(c.request(renewing("next turn")))
		c.wait(200 * time.Millisecond)
		changed := leader.begin(c.request(summary, staleCopy()))
		c.wait(50 * time.Millisecond)
		c.loses = nil
		if renewed, changed := renewed(), changed(); renewed != "" || changed != memory.StaleEpoch {
			t.Errorf("at floor %d the renewal got %q, and the batch with the stale copy %q", floor, renewed, changed)
		}
	}
}

// The lock is alive by the clocks, which have stepped back, but not by the time of the entry ahead.
func TestAStaleCopyIsRefusedBehindAWriteOfALaterTime(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		c, lock := withADerivedRecord(t, floor), put("lock", 3*time.Second)
		c.do(eraseTurn)
		c.do(put("fact", time.Hour))
		c.do(lock)
		lock.IfRevision = new(uint64(0))

		leader := c.awaitLead()
		c.wait(1500 * time.Millisecond)
		c.stepClocks(2 * time.Second)
		c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
			return from == leader.id && letter.Group == c.target
		}
		c.owner = "bo"
		ahead := leader.begin(c.request(put("a", time.Hour)))
		c.wait(10 * time.Millisecond)
		c.owner = "ada"
		c.stepClocks(-2 * time.Second)
		changed := leader.begin(c.request(lock, staleCopy()))
		c.wait(50 * time.Millisecond)
		c.loses = nil
		if ahead, changed := ahead(), changed(); ahead != "" || changed != memory.StaleEpoch {
			t.Errorf("at floor %d the write ahead got %q, and the batch with the stale copy %q", floor, ahead, changed)
		}
	}
}

func (c *cluster) stepClocks(by time.Duration) {
	for _, m := range c.members {
		m.skew += by
	}
	c.wait(350 * time.Millisecond)
}

// The first put's condition allows for the batch's own erase, so it saves the record anew.
func TestAStaleCopyIsRefusedBehindAPutOfItsBatchThatExpectsTheErase(t *testing.T) {
	for floor, want := range map[memory.Version]memory.Code{memory.MendedVersion: memory.StaleEpoch, memory.StoreVersion: memory.StaleEpoch} {
		c, anew := withADerivedRecord(t, floor), put("fact", time.Hour)
		anew.IfSourcesEpoch = new(uint64(1))
		leader := c.awaitLead()
		if got := leader.begin(c.request(eraseTurn, anew, staleCopy()))(); got != want {
			t.Errorf("at floor %d the batch with the stale copy got %q", floor, got)
		}
		if got := leader.begin(c.request(eraseTurn, anew, anew))(); got != "" {
			t.Errorf("at floor %d the batch without it got %q", floor, got)
		}
	}
}

// A line that fails its condition is skipped, and the batch goes on.
func TestAStaleCopyIsRefusedBehindAStaleLine(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		c, line := withADerivedRecord(t, floor), staleCopy()
		c.do(eraseTurn)
		c.do(put("fact", time.Hour))
		line.Key, line.Line = "other", &wire.Line{UpdatedAt: dawn.Add(c.now), MayRevive: true}
		if got := c.awaitLead().begin(c.request(line, staleCopy()))(); got != memory.StaleEpoch {
			t.Errorf("at floor %d the batch with the stale copy got %q", floor, got)
		}
	}
}
