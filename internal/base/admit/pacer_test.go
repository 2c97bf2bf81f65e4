package admit_test

import (
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	calmSigns     = admit.Signs{Requests: 1000, Delayed: 10, Sync: time.Millisecond}
	strainedSigns = admit.Signs{Requests: 1000, Delayed: 100}
)

func pacerAfter(signs admit.Signs) (p *admit.Pacer, now time.Duration) {
	for p = admit.NewPacer(); now < 3*time.Second; now += 100 * time.Millisecond {
		p.Observe(signs, now)
	}
	return p, now
}

func TestAChoreHasWhatIsSpareOrWhatItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		signs   admit.Signs
		urgency admit.Urgency
		rival   bool
		share   float64
	}{
		"calm":                     {signs: calmSigns, share: 1},
		"beside another":           {signs: calmSigns, rival: true, share: 0.5},
		"requests wait":            {signs: strainedSigns, share: 0.125},
		"syncs are slow":           {signs: admit.Signs{Requests: 1, Sync: time.Second}, share: 0.125},
		"and nobody waits for one": {signs: admit.Signs{Sync: time.Second}, share: 1},
		"write-back is behind":     {signs: admit.Signs{DiskBehind: true}, share: 0.125},
		"half its time is gone":    {signs: strainedSigns, urgency: admit.UrgencyOf(1, 2), share: 0.5},
		"late":                     {signs: strainedSigns, urgency: admit.UrgencyOf(3, 2), rival: true, share: 1},
	} {
		p, now := pacerAfter(c.signs)
		if c.rival {
			p.Worked(admit.Digest, admit.Unhurried, now, now)
		}
		const work = 10 * time.Millisecond
		next := p.Worked(admit.Purge, c.urgency, now, now+work)
		if share := float64(work) / float64(next-now); math.Abs(share-c.share) > 0.01 {
			t.Errorf("%s: it works for %.3f of the time, want %.3f", name, share, c.share)
		}
	}
}

func TestWhatIsSpareComesBackSlowly(t *testing.T) {
	p, now := pacerAfter(strainedSigns)
	began := now
	for ; p.Spare() < 1 && now < time.Minute; now += 100 * time.Millisecond {
		p.Observe(calmSigns, now)
	}
	if took := now - began; took.Round(time.Second) != 2*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestBatchesGiveWayAndKeepTheirShare(t *testing.T) {
	const usual, ms = 64, time.Millisecond
	for name, c := range map[string]struct {
		signs            admit.Signs
		urgency          admit.Urgency
		perRow, queueing time.Duration
		rows             int
		rest             time.Duration
	}{
		"idle":               {admit.Signs{}, 0, ms / 64, 4 * ms, usual, 0},
		"busy":               {strainedSigns, 0, ms / 64, 4 * ms, usual, 3 * ms},
		"costly rows":        {strainedSigns, 0, ms, 4 * ms, usual, 444 * ms},
		"saturated":          {strainedSigns, 0, ms / 64, 32 * ms, 256, 0},
		"nearly stood still": {strainedSigns, 0, ms / 64, 900 * ms, admit.MaxGrowth * usual, 0},
		"late":               {strainedSigns, admit.Late, ms / 64, 4 * ms, 512, 0},
		"late and saturated": {strainedSigns, admit.Late, ms / 64, 900 * ms, 6400, 0},
	} {
		p, now := pacerAfter(c.signs)
		var rows int
		var rest time.Duration
		for range 40 {
			rows = p.Rows(admit.Sweep, c.urgency, usual, now)
			work := time.Duration(rows) * c.perRow
			p.Logged(admit.Sweep, c.urgency, rows, now)
			p.Applied(admit.Sweep, c.urgency, rows, work, now, now+work+c.queueing)
			now += work + c.queueing
			rest = max(p.NextAt(admit.Sweep)-now, 0)
			now += rest
		}
		if rows != c.rows || rest != c.rest {
			t.Errorf("%s: %d rows and a rest of %v, want %d and %v", name, rows, rest, c.rows, c.rest)
		}
	}
}

func TestOneSlowBatchChangesLittle(t *testing.T) {
	const ms = time.Millisecond
	p, now := pacerAfter(strainedSigns)
	for _, batch := range []struct{ work, took time.Duration }{{ms, 3 * ms}, {50 * ms, 100 * ms}} { // it waited for a core, and for a sync
		p.Logged(admit.Rekey, 0, p.Rows(admit.Rekey, 0, 64, now), now)
		p.Applied(admit.Rekey, 0, 64, batch.work, now, now+batch.took)
		now += batch.took
	}
	if rows := p.Rows(admit.Rekey, 0, 64, now); rows != 64 || p.NextAt(admit.Rekey) > now {
		t.Errorf("the next batch has %d rows, after a rest of %v", rows, p.NextAt(admit.Rekey)-now)
	}
}

func TestALaggardSlowsOnlyItsOwnShards(t *testing.T) {
	p, batches := admit.NewPacer(), [4]int{}
	for now := time.Hour; now < time.Hour+10*time.Second; now += 100 * time.Millisecond {
		p.Lags(3, time.Minute, now)
		p.Lags(6, admit.ToleratedLag+200*time.Millisecond, now)
		for i, voters := range [][]wire.NodeID{{1, 2, 3}, {1, 3, 4}, {1, 4, 5}, {1, 5, 6}} {
			if p.Admits(voters, now) {
				batches[i]++
			}
		}
	}
	if batches[0]+batches[1] != 10 || batches[2] != 100 || batches[3] != 50 {
		t.Errorf("the shards logged %v batches", batches)
	}
	if drag := p.Drag(time.Hour+time.Minute, 3, 6); drag != 0 {
		t.Errorf("long after they have caught up, their drag is %v", drag)
	}
}
