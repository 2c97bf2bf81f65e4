package controller

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A soleVoter is a Group whose log a test commits by hand.
type soleVoter struct {
	Group   // for what no test reaches
	deposed bool
	logged  []loggedCommand
}

type loggedCommand struct {
	*wire.Entry
	done func([]wire.Reply, bool)
}

func (v *soleVoter) Leading() bool                       { return !v.deposed }
func (v *soleVoter) Ready() bool                         { return !v.deposed }
func (*soleVoter) Leader(time.Duration) wire.NodeID      { return 0 }
func (*soleVoter) NoteTerm(time.Duration)                {}
func (*soleVoter) BelowWindow() bool                     { return false }
func (*soleVoter) Present(now time.Duration) memory.Time { return memory.Time(1).Add(now) }

func (*soleVoter) NewSigningKey() wire.SigningKey { return make(wire.SigningKey, wire.SigningKeyBytes) }

func (*soleVoter) Genesis() *wire.Genesis {
	return &wire.Genesis{Members: []wire.Member{{ID: 1}}, Control: []wire.NodeID{1}, Shards: 1, LeaseTicks: 10, StoreVersion: memory.StoreVersion}
}

func (v *soleVoter) Log(e *wire.Entry, _ time.Duration, done func([]wire.Reply, bool)) bool {
	if !v.deposed {
		v.logged = append(v.logged, loggedCommand{e, done})
	}
	return !v.deposed
}

func TestCallsShareTheNextCommandAndEachIsToldItsFate(t *testing.T) {
	loop, store, group := schedtest.NewLoop(), memkv.New(), new(soleVoter)
	c := New(Config{Self: 1, Loop: loop, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 2)), StoreVersion: memory.StoreVersion}, group)
	if err := c.Load(store.Snapshot()); err != nil {
		t.Fatal(err)
	}
	commit := func(index int) {
		t.Helper()
		if len(group.logged) != index {
			t.Fatalf("%d commands are logged, want %d", len(group.logged), index)
		}
		replies, err := c.Apply(store.Batch(), uint64(index), group.logged[index-1].Entry)
		if err != nil {
			t.Fatal(err)
		}
		group.logged[index-1].done(replies, true)
		loop.Pass(0)
	}
	var fates []memory.Code
	grant := func() {
		call := &wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{Nonce: 7, Process: "p", Versions: memory.Versions{App: 1, Store: memory.StoreVersion}}}
		c.Call(call, loop.Now(), func(reply wire.Reply) {
			if fates = append(fates, ""); reply.Err != nil {
				fates[len(fates)-1] = reply.Err.Code
			}
		})
	}
	c.Lead(0)
	commit(1)
	grant()
	grant()
	grant()
	commit(2)
	grant()
	group.deposed = true
	group.logged[2].done(nil, false)
	loop.Pass(time.Second)
	if want := []memory.Code{"", memory.OutcomeUnknown, memory.OutcomeUnknown, wire.NotLeader}; !slices.Equal(fates, want) {
		t.Errorf("the calls ended with %q, want %q", fates, want)
	}
}

func TestARelayedCallIsTakenOnceAndEndsWithItsLeader(t *testing.T) {
	var mail []*wire.Passed
	var answers []any
	follower := Relay{Self: 2, Send: func(_ wire.NodeID, _ wire.Topic, _ wire.GroupID, body codec.Codable) {
		mail = append(mail, body.(*wire.Passed))
	}}
	follower.Pass(1, &wire.Call{PassOn: true}, false, wire.Passed{}, 0, func(answer any) { answers = append(answers, answer) })
	if leader := new(Relay); leader.Take(2, mail[0]) == nil || leader.Take(2, mail[0]) != nil {
		t.Error("the leader does not take the call exactly once")
	}
	if follower.Expire(1, time.Second); len(answers) > 0 {
		t.Errorf("it ended early, with %v", answers)
	}
	follower.Expire(3, time.Second)
	if follower.Answered(mail[0]); len(answers) != 1 || answers[0].(wire.Reply).Err != errPassedInVain {
		t.Errorf("under another leader it ended with %v", answers)
	}
}
