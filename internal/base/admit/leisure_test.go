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

func TestARekeysBatchesUseTheAllowanceButDoNotOutrunIt(t *testing.T) {
	const ms, perRow = time.Millisecond, 10 * time.Microsecond
	for name, c := range map[string]struct {
		queues       time.Duration
		allowance    admit.Allowance
		shards, rows int
	}{
		"the log is quick":          {2 * ms, 500_000, 1, 200},
		"it is slow":                {40 * ms, 500_000, 1, 1000},
		"but other shards go on":    {40 * ms, 500_000, 8, 200},
		"but a voter is busy":       {40 * ms, 2_000, 1, 100},
		"it has nearly stood still": {900 * ms, 500_000, 1, 2048},
	} {
		p, now, rows := admit.NewPacer(), time.Hour, 0
		p.Allows(1, 500_000)
		p.Allows(2, c.allowance)
		p.Allows(3, 1_000) // it is no voter of this shard
		for range 8 {
			rows = p.RekeyRows(64, []wire.NodeID{1, 2}, c.shards)
			work := time.Duration(rows) * perRow
			p.Logged(admit.Rekey, admit.Unhurried, rows, now)
			p.Applied(admit.Rekey, admit.Unhurried, rows, work, now, now+c.queues+work)
			now += c.queues + work
		}
		if rows != c.rows {
			t.Errorf("%s: a batch has %d rows, want %d", name, rows, c.rows)
		}
	}
}
