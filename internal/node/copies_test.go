package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A slowFetch is a voter's, which gets one block a second.
type slowFetch struct {
	*cluster
	source, other, receiver *member
	transfers               map[uint64]bool
	held                    bool // no block comes
}

const fetchedRows = 20

func startSlowFetch(t *testing.T) *slowFetch { return startSlowFetchWith(t, 0) }

func startSlowFetchWith(t *testing.T, purgeWithin time.Duration) *slowFetch {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) {
		cfg.CacheBytes, cfg.DigestEvery, cfg.PurgeWithin = 128<<10, time.Hour, purgeWithin
	})
	c.wait(5 * time.Second)
	f := &slowFetch{cluster: c, source: c.awaitLead(), transfers: map[uint64]bool{}}
	f.other, f.receiver = c.members[f.source.id%3], c.members[(f.source.id+1)%3]
	f.receiver.kill()
	for i := range fetchedRows {
		c.do(putOfSize(fmt.Sprint(i), 16<<10))
		c.wait(200 * time.Millisecond)
	}
	var nextAt time.Duration
	c.losesFetch = func(_, _ wire.NodeID, fetch *wire.Fetch) bool {
		if fetch.Group != c.target {
			return false
		}
		if f.transfers[fetch.Transfer] = true; f.held || c.now < nextAt {
			return true
		}
		nextAt = c.now + time.Second
		return false
	}
	f.receiver.start()
	c.until("the copy begins", func() bool { return len(f.transfers) > 0 })
	c.wait(3 * time.Second)
	return f
}

// finish has the receiver make a majority, once it has had one snapshot.
func (f *slowFetch) finish(spare *member) {
	f.Helper()
	f.until("the snapshot is installed", func() bool { return f.receiver.shard().Snapshots > 0 })
	spare.kill()
	f.do(put("later", time.Hour))
	if installed := f.receiver.shard().Snapshots; installed != 1 {
		f.Errorf("it has installed %d snapshots", installed)
	}
}

func TestACopyOutlivesItsLeadersTerm(t *testing.T) {
	f := startSlowFetch(t)
	for range 4 * f.logEntries { // more than a log keeps
		f.do(put("k", time.Hour))
		f.wait(50 * time.Millisecond)
	}
	f.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		return from == f.source.id && claims(letter, f.target)
	}
	f.until("the other voter leads", func() bool { return f.other.shard().Leader == f.other.id })
	f.finish(f.source)
	if len(f.transfers) != 1 {
		t.Errorf("%d copies were begun", len(f.transfers))
	}
}

func TestAnOfferIsUrgentOnceItsGroupCannotCommit(t *testing.T) {
	f, urgent := startSlowFetch(t), false
	f.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		var offer wire.Offer
		if letter.Topic == wire.OfferTopic && letter.Group == f.target && codec.Decode(letter.Body, &offer) == nil {
			urgent = offer.Urgent
		}
		return false
	}
	if f.wait(2 * time.Second); urgent {
		t.Error("it is urgent beside a majority")
	}
	f.other.kill()
	if f.wait(2 * time.Second); !urgent {
		t.Error("it is not urgent")
	}
}

func TestNoLogIsKeptForACopyThatItOutruns(t *testing.T) {
	longtest.Mark(t)
	f := startSlowFetch(t)
	const writes = 100
	for range writes {
		f.do(putOfSize("k", 1000<<10))
		f.wait(100 * time.Millisecond)
	}
	for _, m := range []*member{f.source, f.other} {
		if kept := m.shard().LogLength; kept >= writes*3/4 {
			t.Errorf("node %d keeps %d entries", m.id, kept)
		}
	}
	f.losesFetch = nil
	f.finish(f.other)
}

func TestAnOfferFromBeforeASplitIsRenewed(t *testing.T) {
	c := newCurrentCluster(t, 3, func(*node.Config) {})
	c.wait(5 * time.Second)
	away := c.members[2]
	c.awaitLead()
	c.outrun()
	away.kill()
	offered := false
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		isOffer := letter.Topic == wire.OfferTopic && letter.Group == parent
		offered = offered || isOffer
		return isOffer
	}
	away.disk = memkv.New()
	away.start()
	c.until("the parent makes an offer", func() bool { return offered })
	c.split()
	c.until("the child has come first", func() bool { return away.shard().Snapshots > 0 })
	c.loses, c.target = nil, parent
	c.until("the parent has come too", func() bool { return away.shard().Snapshots > 0 })
}

func TestACopyWhoseSenderHasRestartedBeginsAnew(t *testing.T) {
	f := startSlowFetch(t)
	f.source.kill()
	f.source.start()
	f.finish(f.other)
	if len(f.transfers) < 2 {
		t.Error("the first copy has gone on")
	}
}

func TestACopyWhoseReceiverHasRestartedBeginsAnewSoon(t *testing.T) {
	f := startSlowFetch(t)
	f.receiver.kill()
	f.receiver.start()
	f.losesFetch = nil
	if f.wait(4 * time.Second); f.receiver.shard().Snapshots == 0 {
		t.Error("it waits for its sender to give the first one up")
	}
	f.finish(f.other)
}

// The receiver takes no other copy, so only the end of the first can remove what it has written.
func TestACopyThatStandsStillIsRemovedAtBothEnds(t *testing.T) {
	f := startSlowFetch(t)
	staged := f.receiver.segmentBytes
	if staged() < 16<<10 {
		t.Fatalf("it has staged only %d bytes", staged())
	}
	f.held, f.loses = true, func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.OfferTopic }
	if f.wait(12 * time.Second); staged() > 0 {
		t.Errorf("%d bytes are still staged", staged())
	}
	for transfer := range f.transfers {
		if answer := f.source.fetch(transfer, []byte{0xff}); answer != wire.NotOnOffer {
			t.Errorf("the sender answers %d", answer)
		}
	}
}

func (m *member) segmentBytes() (bytes int64) {
	sizes, _ := m.disk.ListSegments()
	for _, size := range sizes {
		bytes += size
	}
	return bytes
}

func (m *member) fetch(transfer uint64, from []byte) wire.BlockAnswer {
	var block wire.Block
	_ = codec.Decode(m.exchange(codec.Append([]byte{byte(wire.FetchFrame)}, &wire.Fetch{Group: m.target, Transfer: transfer, From: from})), &block)
	return block.Answer
}

func TestOnlyANodeWithTheOfferGetsABlock(t *testing.T) {
	f := startSlowFetch(t)
	for transfer := range f.transfers {
		if answer := f.source.fetch(transfer+1, nil); answer != wire.NotOnOffer {
			t.Errorf("another number gets %d", answer)
		}
		frame := codec.Append([]byte{byte(wire.FetchFrame)}, &wire.Fetch{Group: f.target, Transfer: transfer, From: []byte{0xff}})
		for _, standing := range []access.Standing{access.Undated, access.Gateway} {
			var reply []byte
			f.source.node.HandleAs(standing, frame, wire.ReplyFunc(func(answer []byte) { reply = bytes.Clone(answer) }))
			if !bytes.Contains(reply, []byte(memory.InvalidRequest)) {
				t.Errorf("standing %v gets %q", standing, reply)
			}
		}
	}
}

func TestAReturningNodeFetchesFewCopiesAtATime(t *testing.T) {
	longtest.Mark(t)
	c := newManyShards(t, 2, memory.StoreVersion)
	back, asked, groups := c.members[2], 0, map[wire.GroupID]bool{}
	c.losesFetch = func(_, _ wire.NodeID, fetch *wire.Fetch) bool {
		asked, groups[fetch.Group] = asked+int(fetch.Bytes), true
		return true
	}
	back.start()
	c.until("something is fetched", func() bool { return asked > 0 })
	if c.wait(400 * time.Millisecond); asked > 1<<20 || len(groups) > 5 {
		t.Errorf("it has asked for %d KB of %d groups", asked>>10, len(groups))
	}
	c.losesFetch = nil
	c.until("it has caught up", func() bool { return back.vitals().Obstacle == "" })
}

// Its directory may yet be opened by version 4, which knows nothing of a half-installed copy.
func TestANodeThatHasMissedTheFloorTakesChunks(t *testing.T) {
	c := newClusterAt(t, memory.MendedVersion, memory.MendedVersion, memory.MendedVersion)
	for _, m := range c.members {
		m.restartOn(memory.PlainVersion)
	}
	away := c.members[2]
	c.do(put("k", time.Hour))
	away.kill()
	away.binary = memory.WholeVersion // the last that runs beside version 5
	c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.PlainVersion})
	c.wait(10 * time.Second)
	c.outrunParent()
	offered := false
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		offered = offered || letter.Topic == wire.OfferTopic && letter.Group == c.target
		return to == away.id && (letter.Topic == wire.BriefingTopic || letter.Group == wire.ControlGroup && letter.Topic == wire.ChunkTopic)
	}
	c.afterStep = func() {
		state := away.disk.Snapshot()
		defer state.Close()
		if state.Get(layout.Arrival(c.target)) != nil {
			t.Fatal("it has switched to a copy")
		}
	}
	away.start()
	c.until("it has had a snapshot", func() bool { return away.shard().Snapshots > 0 })
	if !offered {
		t.Error("the leader has made no offer")
	}
}
