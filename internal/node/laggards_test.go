package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var moveNotes = wire.Call{Verb: wire.StartMigration, Migration: new(moving([]string{"notes"}, []string{"prefs"}))}

// newClusterWithNotes has a note for each of so many owners, and caches that hold few of them. Node 1 leads.
func newClusterWithNotes(t *testing.T, owners int) *cluster {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.CacheBytes, cfg.LogEntries, cfg.DigestEvery = 256<<10, 0, time.Hour })
	c.wait(5 * time.Second)
	leader, note := c.awaitLead(), put("k", time.Hour)
	note.Namespace = memory.NewNamespace("notes")
	for i := range owners {
		c.owner = fmt.Sprint("owner", i)
		if _, served := leader.try(note); !served {
			t.Fatal("a put was refused")
		}
	}
	c.wait(5 * time.Second)
	return c
}

func (c *cluster) notesMoved() bool { return c.call(moveNotes).Migration.State == wire.Moved }

// strand has a follower answer heartbeats but get no more entries, so that it lags for good.
func (c *cluster) strand(follower *member) {
	said := false
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		said = said || from == follower.id && letter.Topic == wire.LaggingTopic
		return to == follower.id && letter.Group == c.target
	}
	c.do(put("missed", time.Hour))
	c.until("the follower says that it lags", func() bool { return said })
}

func TestABusyFollowerKeepsUpWithARekey(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newClusterWithNotes(t, 5000)
	busy := c.members[2]
	busy.turnEvery = 200 * time.Millisecond
	keptUpAt := c.now
	c.until("the notes are moved on every node", func() bool {
		moved := c.notesMoved()
		if !busy.shard().Behind {
			keptUpAt = c.now
			return moved
		}
		if c.now-keptUpAt > 8*time.Second {
			t.Fatalf("after 8 s the follower still lacks %d entries", c.members[0].shard().Applied-busy.shard().Applied)
		}
		return false
	})
}

func TestALaggardSlowsARekeyOnlyWhileWaitingCanHelp(t *testing.T) {
	longtest.Mark(t)
	const owners, batches = 640, 10
	for name, test := range map[string]struct {
		befall      func(*member)
		least, most time.Duration
	}{
		"it lags for good": {func(*member) {}, (batches - 1) * time.Second, (batches + 1) * time.Second}, // the check does not wait
		"it is dead":       {(*member).kill, 0, 2 * time.Second},
		"its disk hangs": {func(m *member) {
			m.stalls = always
			m.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 1})
		}, 0, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithNotes(t, owners)
			c.strand(c.members[2])
			test.befall(c.members[2])
			c.wait(10 * time.Second)
			began := c.now
			if c.until("the notes are moved", c.notesMoved); c.now-began < test.least || c.now-began > test.most {
				t.Errorf("the re-key took %v", c.now-began)
			}
		})
	}
}

func TestABusyFollowerKeepsUpWithBulkWrites(t *testing.T) {
	longtest.Mark(t)
	c := newSmallCluster(t)
	leader, busy := c.members[0], c.members[2]
	busy.turnEvery = 100 * time.Millisecond
	saved := 0
	for end := c.now + 15*time.Second; c.now < end; saved++ {
		resp := leader.submit(c.heavyWrite())
		if c.wait(node.TickEvery); saved%8 == 0 && leader.shard().Applied-busy.shard().Applied > 40 {
			t.Fatalf("after %d batches the follower lacks %d", saved, leader.shard().Applied-busy.shard().Applied)
		}
		c.until("the batch is saved", func() bool { return resp.Results != nil })
	}
	if saved < 60 {
		t.Errorf("only %d batches are saved, and the follower could take 150", saved)
	}
}

func TestBulkWritesThatWaitTakeNoRoomFromOthers(t *testing.T) {
	c := newSmallCluster(t)
	leader := c.members[0]
	c.strand(c.members[2])
	c.wait(3 * time.Second)
	var waiting []*wire.Response
	for range 6 { // two fifths of its room for requests
		waiting = append(waiting, leader.submit(c.request(heavyBatch()...)))
		c.wait(0)
	}
	if _, served := leader.try(put("k", time.Hour)); !served {
		t.Error("the same owner's put is refused")
	}
	for i, resp := range waiting {
		if resp.Err != nil || resp.Results != nil {
			t.Errorf("batch %d has not waited: %v", i, resp.Err)
		}
	}
}

func TestALaggardSlowsABulkWriteOnlyWhileWaitingCanHelp(t *testing.T) {
	for name, test := range map[string]struct {
		befall      func(*member)
		least, most time.Duration
	}{
		"it lags for good": {func(*member) {}, 1500 * time.Millisecond, 2100 * time.Millisecond},
		"it is dead":       {(*member).kill, 0, node.TickEvery},
		"its disk is full": {func(m *member) { m.disk.SetFree(0) }, 0, node.TickEvery},
		"its disk hangs": {func(m *member) {
			m.stalls = always
			m.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 1})
		}, 0, node.TickEvery},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithNotes(t, 1)
			c.strand(c.members[2])
			test.befall(c.members[2])
			c.wait(12 * time.Second)
			began, resp := c.now, c.members[0].submit(c.request(heavyBatch()[:11]...))
			if c.until("the batch is saved", func() bool { return resp.Results != nil }); c.now-began < test.least || c.now-began > test.most {
				t.Errorf("it took %v", c.now-began)
			}
		})
	}
}

func TestShardsThatCatchUpTakeTurns(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const shards, batches = 12, 6
	c := newClusterOfShards(t)
	back := c.members[2]
	back.kill()
	c.wait(3 * time.Second)
	for shard := range wire.GroupID(shards) {
		c.aimAt(shard + 1)
		for range batches {
			c.leader().exchange(c.request(heavyBatch()...))
		}
	}
	applied := func(m *member) (sum uint64) {
		for _, g := range ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}).Groups {
			if g.Group != wire.ControlGroup {
				sum += g.Applied
			}
		}
		return sum
	}
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		return to == back.id && letter.Topic == wire.RaftTopic && len(letter.Body) > 1000
	}
	back.start()
	c.wait(2 * time.Second)
	c.loses, back.turnEvery = nil, 100*time.Millisecond
	before := applied(back)
	c.until("it has caught up", func() bool {
		now := applied(back)
		if now-before > shards*2/3 {
			t.Fatalf("it has applied %d entries in one turn", now-before)
		}
		before = now
		return now >= applied(c.members[0])
	})
}

func TestAFullFollowerDoesNotAskLeadersToWait(t *testing.T) {
	c := newClusterWithNotes(t, 1)
	full := c.members[2]
	c.strand(full)
	full.disk.SetFree(0)
	c.wait(5 * time.Second)
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		if letter.Topic == wire.LaggingTopic {
			t.Fatal("it says that it lags")
		}
		return to == full.id && letter.Group == c.target
	}
	c.wait(2 * time.Second)
}

func TestALaggardSlowsAConversionButNoErase(t *testing.T) {
	c := upgraded(t)
	for i := range 1000 {
		c.owner = fmt.Sprint("owner", i)
		c.do(put("k", time.Hour))
	}
	c.strand(c.members[2])
	c.raiseToPacking()
	c.wait(8 * time.Second) // a replica that says nothing of its room holds it up for 5 s
	began := c.now
	c.do(put("k", time.Hour))
	if c.do(wire.Op{Kind: wire.EraseOwner}); c.now-began > 100*time.Millisecond {
		t.Errorf("a put and an erase took %v", c.now-began)
	}
	if !c.converting() {
		t.Error("the conversion has not waited")
	}
	c.until("the conversion has ended", func() bool { return !c.converting() })
}

// refusedBesideSlowFollowers counts the refusals that 500 owners get, who put 60 times a second in all.
func refusedBesideSlowFollowers(t *testing.T, turns time.Duration, rekey bool) (refused int) {
	c := newClusterWithNotes(t, 2000)
	if rekey {
		c.call(moveNotes)
	}
	c.members[1].turnEvery, c.members[2].turnEvery = turns, turns
	var answers []*wire.Response
	for range 100 {
		for range 6 {
			c.owner = fmt.Sprint("quiet", c.requests%500)
			answers = append(answers, c.members[0].submit(c.request(put("k", time.Hour))))
		}
		c.wait(100 * time.Millisecond)
	}
	for _, resp := range answers {
		if resp.Err != nil && strings.Contains(resp.Err.Message, "behind in applying") {
			refused++
		}
	}
	return refused
}

func TestARekeysBacklogRefusesNoQuietOwner(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	if refused := refusedBesideSlowFollowers(t, 200*time.Millisecond, false); refused > 0 {
		t.Fatalf("%d of 600 puts are refused without a re-key", refused)
	}
	for _, turns := range []time.Duration{125 * time.Millisecond, 175 * time.Millisecond, 200 * time.Millisecond, 225 * time.Millisecond, 250 * time.Millisecond} {
		if refused := refusedBesideSlowFollowers(t, turns, true); refused > 0 {
			t.Errorf("with turns of %v, %d of 600 puts are refused beside a re-key", turns, refused)
		}
	}
}
