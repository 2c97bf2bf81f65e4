package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The line may have been put before the touch here, and only touched after it. Store version 3 would save it.
func TestAtFloor3AnImportIsTriedAfterTheWritesAheadOfIt(t *testing.T) {
	c := newClusterAt(t, 3, 3, 3)
	for _, m := range c.members {
		m.kill()
		m.binary = memory.StoreVersion
		m.start()
	}
	leader := c.awaitLead()
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	touch := wire.Op{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: time.Hour}}
	line, now := put("k", time.Hour), dawn.Add(c.now)
	line.Value, line.Line = []byte("2"), &wire.Line{Record: memory.Hash{1}, Revision: 2, CreatedAt: now.Add(-time.Second / 2), UpdatedAt: now.Add(time.Second)}
	saved, imported := leader.begin(c.request(touch)), leader.begin(c.request(line))
	if saved, imported := saved(), imported(); saved != "" || imported != memory.Conflict {
		t.Errorf("the touch got %q, and the line behind it %q", saved, imported)
	}
	line.Key = "other"
	if imported := leader.begin(c.request(line))(); imported != "" {
		t.Errorf("a line under a free name got %q", imported)
	}
}

// touchedLine is a copy of "k" that was put at its source a while ago, and has just been touched there.
func (c *cluster) touchedLine(putAt time.Duration) wire.Op {
	line := put("k", time.Hour)
	line.Value, line.Line = []byte("2"), &wire.Line{Record: memory.Hash{1}, Revision: 2, CreatedAt: dawn.Add(putAt), UpdatedAt: dawn.Add(c.now)}
	return line
}

func (c *cluster) holdLog(leader *member) {
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		return from == leader.id && letter.Group == c.target
	}
}

// A newer record keeps the line out by the clocks, which have stepped back, but has expired by the time of the entry ahead.
func TestAtFloor3AnImportIsTriedAtTheTimeOfTheEntriesAheadOfIt(t *testing.T) {
	c := withADerivedRecord(t, 3)
	putAt := c.now
	c.wait(5 * time.Second)
	c.do(wire.Op{Kind: wire.EraseKey, Key: "k"})
	c.wait(5 * time.Second)
	line := c.touchedLine(putAt)
	c.do(put("k", 3*time.Second))

	leader := c.awaitLead()
	c.wait(1500 * time.Millisecond)
	c.stepClocks(2 * time.Second)
	c.holdLog(leader)
	c.owner = "bo"
	ahead := leader.begin(c.request(put("a", time.Hour)))
	c.wait(10 * time.Millisecond)
	c.owner = "ada"
	c.stepClocks(-2 * time.Second)
	imported := leader.begin(c.request(line))
	c.wait(50 * time.Millisecond)
	c.loses = nil
	if ahead, imported := ahead(), imported(); ahead != "" || imported != memory.Conflict {
		t.Errorf("the write ahead got %q, and the line that was put before the erase %q", ahead, imported)
	}
	c.expect("k", 0)
}

// The record has expired when the line arrives, and is alive again when that would apply.
func TestAtFloor3AnImportIsTriedAfterTheRenewalsAheadOfIt(t *testing.T) {
	c := withADerivedRecord(t, 3)
	putAt := c.now
	c.wait(5 * time.Second)
	c.do(put("k", 2*time.Second))
	c.wait(1900 * time.Millisecond)

	leader := c.awaitLead()
	c.holdLog(leader)
	renewed := leader.begin(c.request(renewing("k")))
	c.wait(200 * time.Millisecond)
	imported := leader.begin(c.request(c.touchedLine(putAt)))
	c.wait(50 * time.Millisecond)
	c.loses = nil
	if renewed, imported := renewed(), imported(); renewed != "" || imported != memory.Conflict {
		t.Errorf("the renewal got %q, and the line that was put before the record %q", renewed, imported)
	}
}

// Each sync takes so long that some renewal is always in the log.
func TestAtFloor3RenewalsAndAnImportTakeTurns(t *testing.T) {
	c := withADerivedRecord(t, 3)
	leader := c.awaitLead()
	c.syncTakes = 200 * time.Millisecond
	var renewals []func() memory.Code
	imported := false
	for i := 0; !imported; i++ {
		if renewals = append(renewals, leader.begin(c.request(renewing("turn")))); i == 3 {
			leader.node.Handle(c.request(c.touchedLine(c.now)), func([]byte) { imported = true })
		} else if i == 100 {
			t.Fatal("the import waits for as long as renewals come")
		}
		c.wait(50 * time.Millisecond)
	}
	for _, renewed := range renewals {
		if got := renewed(); got != "" {
			t.Errorf("a renewal got %q", got)
		}
	}
	c.expect("k", 1)
}

func TestALeaderSearchesALargeOwnersCopies(t *testing.T) {
	for _, floor := range []memory.Version{memory.StrictVersion, memory.MendedVersion} {
		c := newClusterAt(t, floor)
		m := c.members[0]
		m.kill()
		m.binary, c.digestEvery = memory.StoreVersion, time.Hour
		m.start()
		c.expect("k", 0)
		line := func(key string, revision uint64) wire.Op {
			op := put(key, time.Hour)
			op.Line = &wire.Line{Record: memory.Hash{1}, Revision: revision, UpdatedAt: dawn.Add(time.Duration(revision) * time.Microsecond)}
			return op
		}
		for batch := range uint64(33) {
			var lines []wire.Op
			for i := range uint64(1000) {
				lines = append(lines, line(fmt.Sprint(batch*1000+i+1), batch*1000+i+1))
			}
			if refusal := m.begin(c.request(lines...))(); refusal != "" {
				t.Fatalf("at floor %d a large import got %s", floor, refusal)
			}
		}
		c.do(wire.Op{Kind: wire.Touch, Key: "1", Lifetime: memory.Lifetime{TTL: time.Second}})
		c.wait(2 * time.Second)
		if rekeyed, other := m.begin(c.request(line("rekeyed", 1)))(), m.begin(c.request(line("new", 40_000)))(); rekeyed != memory.Conflict || other != "" {
			t.Errorf("at floor %d the expired copy got %q under a new name, and a new line %q", floor, rekeyed, other)
		}
	}
}
