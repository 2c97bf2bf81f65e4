package peers_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/wire"
)

// An end is one of two nodes, and its machine.
type end struct {
	*peers.Office
	sent, express [][]byte
	opened        []wire.Topic
}

func newEnd(t *testing.T, id wire.NodeID) *end {
	e := new(end)
	e.Office = peers.NewOffice(peers.Config{ID: id, Random: rand.New(rand.NewPCG(uint64(id), 0)), Logger: slog.New(slog.DiscardHandler)}, e, e, nil)
	if err := e.OpenGenerations(memkv.New().Snapshot(), false); err != nil {
		t.Fatal(err)
	}
	return e
}

func (*end) Wall() memory.Time                                { return 1 }
func (*end) Cluster() (string, uint64)                        { return "cluster", 1 }
func (*end) Map() *wire.Map                                   { return new(wire.Map) }
func (*end) Member(id wire.NodeID) *wire.Member               { return &wire.Member{ID: id, Address: "there"} }
func (*end) Neighbours() []wire.NodeID                        { return []wire.NodeID{1, 2} }
func (*end) IsLost(wire.NodeID) bool                          { return false }
func (*end) ControlLeader(time.Duration) wire.NodeID          { return 0 }
func (*end) Discount(wire.NodeID, time.Duration)              {}
func (*end) Serves() bool                                     { return true }
func (*end) Rejoin(time.Duration) error                       { return nil }
func (*end) Save(_, _ []byte, _ func()) error                 { return nil }
func (*end) SaveMeetings(map[wire.NodeID]peers.Meeting) error { return nil }
func (*end) Stop(error)                                       {}
func (*end) Accepts(*wire.Mail) bool                          { return true }
func (*end) Heeds(*wire.Mail, wire.Letter) bool               { return true }

func (e *end) Send(_ wire.NodeID, _ string, frame []byte) { e.sent = append(e.sent, frame) }

func (e *end) SendExpress(_ wire.NodeID, _ string, frame []byte) {
	e.express = append(e.express, frame)
}

func (e *end) Open(_ wire.NodeID, letter wire.Letter, _ time.Duration) {
	e.opened = append(e.opened, letter.Topic)
}

func (e *end) take(t *testing.T, frames *[][]byte) {
	for _, frame := range *frames {
		var mail wire.Mail
		if err := codec.Decode(frame[1:], &mail); err != nil {
			t.Fatal(err)
		}
		e.Receive(&mail, e, time.Second)
	}
	*frames = nil
}

func TestAHeartbeatTakesItsOwnWayOnlyBesideBulk(t *testing.T) {
	leader, follower := newEnd(t, 1), newEnd(t, 2)
	beatAfter := func(appendBytes, wantExpress int) {
		t.Helper()
		leader.sent = nil
		leader.Office.Send(2, wire.Letter{Topic: wire.RaftTopic, Body: make([]byte, appendBytes)})
		leader.Office.Send(2, wire.Letter{Topic: wire.BeatTopic})
		if leader.Flush(time.Second); len(leader.sent) != 1 || len(leader.express) != wantExpress {
			t.Fatalf("after %d bytes: %d frames and %d express ones", appendBytes, len(leader.sent), len(leader.express))
		}
	}
	beatAfter(1000, 0)
	follower.take(t, &leader.sent)
	leader.take(t, &follower.sent) // the challenge

	beatAfter(2<<20, 1)
	if follower.take(t, &leader.express); !slices.Equal(follower.opened, []wire.Topic{wire.BeatTopic}) {
		t.Fatalf("ahead of the append, the follower opened %v", follower.opened)
	}
	for range 600 {
		leader.Tick()
	}
	beatAfter(1000, 0)
}

// A controlLeader hears none of its members.
type controlLeader struct {
	*end
	members wire.Map
	hailed  []wire.NodeID
}

func (l *controlLeader) Map() *wire.Map                          { return &l.members }
func (*controlLeader) Neighbours() []wire.NodeID                 { return nil }
func (*controlLeader) ControlLeader(time.Duration) wire.NodeID   { return 1000 }
func (l *controlLeader) Send(to wire.NodeID, _ string, _ []byte) { l.hailed = append(l.hailed, to) }

func TestTheControlLeadersHailsDoNotGrowWithALostZone(t *testing.T) {
	for _, zone := range []wire.NodeID{5, 100, 300} {
		l, hailedAt := new(controlLeader), map[wire.NodeID]time.Duration{}
		for id := range zone {
			l.members.Members = append(l.members.Members, wire.Member{ID: id + 1})
		}
		office := peers.NewOffice(peers.Config{ID: 1000, Random: rand.New(rand.NewPCG(1, 0)), Logger: slog.New(slog.DiscardHandler)}, l, l, nil)
		const lasts = 20 * time.Second
		for now := time.Second; now < lasts; now += 400 * time.Millisecond {
			l.hailed = nil
			if office.Flush(now); len(l.hailed) > 30 || !slices.Contains(l.hailed, 1) {
				t.Fatalf("of %d silent members it hails %d at once, and the first founder must be one: %v", zone, len(l.hailed), l.hailed)
			}
			for _, id := range l.hailed {
				hailedAt[id] = now
			}
		}
		for id := range zone {
			if hailedAt[id+1] < lasts/2 {
				t.Fatalf("member %d of %d was last hailed at %v", id+1, zone, hailedAt[id+1])
			}
		}
	}
}
