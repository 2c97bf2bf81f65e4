package horizon_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/horizon"
	"github.com/lanternway/lethe/internal/wire"
)

const ms = time.Millisecond

func TestEraseWaitsForItsOwnersReplies(t *testing.T) {
	var h horizon.Horizon
	busy, idle := memory.Hasher{}.Owner("busy"), memory.Hasher{}.Owner("idle")
	const tookOver, now = time.Second, time.Minute

	if granted := h.Grant(busy, now, time.Hour).Validity(); granted != wire.MaxValidity {
		t.Errorf("granted %v", granted)
	}
	h.Grant(busy, now+ms, 50*ms) // a later, shorter one must not cut the first short
	if at := h.ClearAt(busy, tookOver); at < now+wire.MaxValidity || at > now+wire.MaxValidity+10*ms {
		t.Errorf("the busy owner is clear %v after the read", at-now)
	}
	if at := h.ClearAt(idle, tookOver); at > now {
		t.Errorf("the idle owner waits for %v", at-now)
	}
	if at := h.ClearAt(idle, now); at < now+wire.MaxValidity {
		t.Errorf("a new leader waits only %v for what its predecessor granted", at-now)
	}
	if h.GrantAll(now, 50*ms); h.ClearAt(idle, tookOver) < now+50*ms {
		t.Error("a list of owners holds no erase back")
	}
}
