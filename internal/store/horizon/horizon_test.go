package horizon_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/horizon"
	"github.com/lanternway/lethe/internal/wire"
)

const ms = time.Millisecond

func TestEraseWaitsForItsOwnersReplies(t *testing.T) {
	h := newShard()
	busy, idle := memory.Hasher{}.Owner("busy"), memory.Hasher{}.Owner("idle")
	const tookOver, now = time.Second, time.Minute
	h.TakeOver(tookOver, 1)

	if granted := h.Grant(busy, now, time.Hour).Validity(); granted != wire.MaxValidity {
		t.Errorf("granted %v", granted)
	}
	h.Grant(busy, now+ms, 50*ms) // a later, shorter one must not cut the first short
	if at := h.ClearAt(busy); at < now+wire.MaxValidity || at > now+wire.MaxValidity+10*ms {
		t.Errorf("the busy owner is clear %v after the read", at-now)
	}
	if at := h.ClearAt(idle); at > now {
		t.Errorf("the idle owner waits for %v", at-now)
	}
	if h.GrantAll(now, 50*ms); h.ClearAt(idle) < now+50*ms {
		t.Error("a list of owners holds no erase back")
	}
	if h.TakeOver(now, 2); h.ClearAt(idle) < now+wire.MaxValidity {
		t.Errorf("a new leader waits only %v for what its predecessor granted", h.ClearAt(idle)-now)
	}
}

func newShard() *horizon.Shard { return new(horizon.Horizon).NewShard() }

func owner(n int) (place memory.Hash) {
	binary.BigEndian.PutUint16(place[len(place)-2:], uint16(n))
	return place
}

// The two nodes' clocks are far apart.
const ended, begun = time.Hour, time.Minute

func TestASuccessorWaitsForJustWhatRemains(t *testing.T) {
	for name, c := range map[string]struct {
		before  func(old *horizon.Shard)
		follows uint64
		want    time.Duration
	}{
		"nothing":              {func(*horizon.Shard) {}, 7, wire.DefaultValidity},
		"a long validity":      {func(old *horizon.Shard) { old.Grant(owner(0), ended-100*ms, 500*ms) }, 7, 400 * ms},
		"another owner's":      {func(old *horizon.Shard) { old.Grant(owner(1), ended, 500*ms) }, 7, wire.DefaultValidity},
		"a list of owners":     {func(old *horizon.Shard) { old.GrantAll(ended, 300*ms) }, 7, 300 * ms},
		"what it has assumed":  {func(old *horizon.Shard) { old.TakeOver(ended-150*ms, 6) }, 7, wire.MaxValidity - 150*ms},
		"a leader in between":  {func(*horizon.Shard) {}, 8, wire.MaxValidity},
		"more than are listed": {grantMany, 7, 200*ms + 743*100*time.Microsecond},
	} {
		old, next := newShard(), newShard()
		c.before(old)
		next.Inherit(old.Bequeath(7, ended), begun)
		next.TakeOver(begun, c.follows)
		if wait := next.ClearAt(owner(0)) - begun; wait < c.want || wait > c.want+2*ms {
			t.Errorf("%s: it waits for %v, want %v", name, wait, c.want)
		}
	}
}

func grantMany(s *horizon.Shard) {
	for i := range 1000 {
		s.Grant(owner(i), ended, 200*ms+time.Duration(i)*100*time.Microsecond)
	}
}

func TestAReadThatOutlastsItsTermGetsNoMoreThanWasBequeathed(t *testing.T) {
	old := newShard()
	left := old.Bequeath(7, ended).ForAll
	if granted := old.Grant(owner(0), ended, time.Second).Validity(); granted > left {
		t.Errorf("it gets %v, and the next leader waits for %v", granted, left)
	}
	if granted := old.Grant(owner(0), ended+ms, time.Second).Validity(); granted != wire.MaxValidity {
		t.Errorf("one of a later term gets %v", granted)
	}
}

func TestAChildWaitsForWhatItsParentWould(t *testing.T) {
	var node horizon.Horizon
	parent, child := node.NewShard(), node.NewShard()
	parent.TakeOver(begun-600*ms, 6)
	parent.Grant(owner(1), begun, 300*ms)
	parent.Divide(7, child)
	child.TakeOver(begun, 7)
	for i := range 2 {
		if got, want := child.ClearAt(owner(i)), parent.ClearAt(owner(i)); got != want {
			t.Errorf("owner %d waits for %v, want %v", i, got-begun, want-begun)
		}
	}
}
