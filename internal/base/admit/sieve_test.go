package admit_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

// A socket's reader needs 100 µs to serve a call, and 10 to refuse one. Every 50th call is a quiet party's.
func TestASieveShortensAFloodedSocketAtTheFloodsCost(t *testing.T) {
	const us = time.Microsecond
	for name, c := range map[string]struct {
		every, pause time.Duration
		quietTenant  wire.KeyID
		owners       int
		least, most  int // refused, in a hundred
	}{
		"twice capacity":     {every: 50 * us, quietTenant: "quiet", owners: 1000, least: 45, most: 60},
		"from one owner":     {every: 50 * us, quietTenant: "noisy", owners: 1, least: 45, most: 60},
		"from seven owners":  {every: 50 * us, quietTenant: "noisy", owners: 7, least: 45, most: 60},
		"a pause at a third": {every: 300 * us, pause: 500 * time.Millisecond, quietTenant: "quiet", owners: 1000},
	} {
		var sieve admit.Sieve
		now, refused, calls := c.pause, 0, int(5*time.Second/c.every)
		for i := range calls {
			sent, tenant, owner := time.Duration(i)*c.every, wire.KeyID("noisy"), fmt.Sprint(i%c.owners)
			if now = max(now, sent); i%50 == 0 {
				tenant, owner = c.quietTenant, "quiet"
			}
			if sieve.Sift(tenant, owner, now-sent, 0, now) == nil {
				now += 100 * us
			} else if now, refused = now+10*us, refused+1; owner == "quiet" {
				t.Fatalf("%s: the quiet party is refused after %v", name, now)
			}
			if sent > 2*time.Second && now-sent > 60*time.Millisecond {
				t.Fatalf("%s: after %v a call still waits %v", name, sent, now-sent)
			}
		}
		if part := 100 * refused / calls; part < c.least || part > c.most {
			t.Errorf("%s: %d%% are refused", name, part)
		}
	}
}

func TestASieveSparesWorkThatHasTheTimeUntilItsGraceEnds(t *testing.T) {
	const waited = 100 * time.Millisecond
	for timeout, after := range map[time.Duration]time.Duration{time.Second: 400 * time.Millisecond, 5 * time.Second: admit.NodeGrace} {
		var sieve admit.Sieve
		var now time.Duration
		for now < time.Minute && sieve.Sift("key", "ada", waited, timeout, now) == nil {
			now += time.Millisecond
		}
		if now != after+time.Millisecond {
			t.Errorf("with %v, the first refusal comes after %v", timeout, now)
		}
	}
}
