package admit_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

func TestOnlyARekeyGivesWayToShortWaits(t *testing.T) {
	for name, c := range map[string]struct {
		signs admit.Signs
		want  admit.Allowance
	}{
		"calm":                     {admit.Signs{Requests: 1000, Noticed: 5, CoreWait: 20 * time.Microsecond}, 500_000},
		"calls wait for the loop":  {admit.Signs{Requests: 1000, Noticed: 20}, 62_500},
		"threads wait for a core":  {admit.Signs{Requests: 1000, CoreWait: time.Millisecond}, 62_500},
		"but there is no call":     {admit.Signs{CoreWait: time.Millisecond}, 500_000},
		"moved rows fill the tail": {admit.Signs{MovedBehind: true}, 0},
	} {
		p, now := pacerAfter(c.signs)
		if got, others := p.Allowance(0.5, now), p.Share(admit.Purge, admit.Unhurried, now); got != c.want || others != 1 {
			t.Errorf("%s: a leader may have %d millionths, want %d; a purge has %v", name, got, c.want, others)
		}
	}
}

func TestABusyVoterSlowsARekeyOnlyInItsOwnShards(t *testing.T) {
	const ms = time.Millisecond
	p, batches := admit.NewPacer(), [3]int{}
	p.Applied(admit.Rekey, admit.Unhurried, 500, ms, 0, ms)
	for node, allowance := range []admit.Allowance{500_000, 500_000, 20_000, 0} {
		p.Allows(wire.NodeID(node), allowance)
	}
	for now := time.Hour; now < time.Hour+10*time.Second; now += ms {
		for i, voters := range [][]wire.NodeID{{0, 3}, {0, 2}, {0, 1}} {
			if p.AllowedAt(voters) <= now {
				p.Charge(voters, 500, now)
				batches[i]++
			}
		}
	}
	if batches != [...]int{10, 100, 2500 - 110} {
		t.Errorf("the shards logged %v batches", batches)
	}
}
