package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func (w *world) splitInto(shards uint64) {
	w.shardMap.Shards = nil
	for i := range shards {
		places := wire.Range{First: uint32(i << 32 / shards), Last: uint32((i+1)<<32/shards - 1)}
		w.shardMap.Shards = append(w.shardMap.Shards, wire.Shard{ID: wire.GroupID(i + 1), Range: places, Replicas: []wire.NodeID{1, 2, 3}, Changed: 1})
	}
}

func (w *world) requestOfShard(index int, kind wire.OpKind) Request {
	r := request(kind)
	for i := 0; w.shardMap.IndexAt(w.shardMap.Hasher.Owner(r.Owner).Point()) != index; i++ {
		r.Owner = fmt.Sprint("owner", i)
	}
	return r
}

// Each process makes about one turn a second, at any of 60 shards. Those lack a leader for 6 s. All replies
// share one link, which carries two and a half times the usual load, and a refusal costs it half as much as a result.
func TestAFleetsBacklogDrainsAtTheLinksRate(t *testing.T) {
	longtest.Mark(t)
	const processes, shards, turnEvery, outage = 200, 60, 6 * ms, 6 * time.Second
	const resultTakes = turnEvery / 10 * 2 / 5
	const start = time.Hour + 5*time.Second
	const electedAt = start + outage
	var worlds []*world
	var free time.Duration
	var duringOutage, results int
	for range processes {
		w := newWorld(t)
		w.grantedFloor = memory.PatientAttempts
		w.splitInto(shards)
		w.expect(request(wire.Get), "")
		w.runFor(start - w.now)
		w.down["n3"] = silence
		w.data = func(a attempt) outcome {
			o, takes := redirect(1), resultTakes/2
			switch {
			case a.at >= electedAt && a.address == "n1":
				o, takes = serve(a, "fresh"), resultTakes
				o.reply.(*wire.Response).Timed = true
				results++
			case a.at >= electedAt:
			case a.address == "n1":
				o = refusedDial
				duringOutage++
			default:
				o = untilElected(a, electedAt, 1)
				duringOutage++
			}
			free = max(free, w.now) + takes
			return o.delayed(max(o.after, free-w.now))
		}
		worlds = append(worlds, w)
	}

	random := rand.New(rand.NewPCG(1, 2))
	var calls []*Call
	for now := start; now < electedAt+15*time.Second; now += turnEvery {
		w := worlds[random.IntN(processes)]
		r := w.requestOfShard(random.IntN(shards), wire.List)
		for i := range 10 {
			w.after(time.Duration(i)*turnEvery, func() { calls = append(calls, w.start(r)) })
		}
		for _, w := range worlds {
			w.runFor(turnEvery)
			w.attempts = nil
		}
	}
	var waited, failed int
	var drainedAt time.Duration
	for _, c := range calls {
		if c.err != nil {
			failed++
		}
		if c.started < electedAt {
			waited++
		}
		if c.now-c.started > time.Second {
			drainedAt = max(drainedAt, c.now)
		}
	}
	attempts, repeats := float64(duringOutage)/float64(waited), float64(results)/float64(len(calls))
	t.Logf("%d of %d calls failed; %.2f attempts for each in the outage, %.2f results for each; slow until %v after it", failed, len(calls), attempts, repeats, drainedAt-electedAt)
	const atTheLinksRate = outage * 2 / 3
	if failed > 0 || attempts > 1.25 || drainedAt-electedAt > atTheLinksRate*3/2 {
		t.Fail()
	}
}

func TestOneProcessWithALargeBacklogDrainsItInAFewRoundTrips(t *testing.T) {
	for roundTrip, most := range map[time.Duration]time.Duration{ms: 20 * ms, 30 * ms: 200 * ms, 100 * ms: 1500 * ms} {
		w, electedAt := newOutage(t, memory.PatientAttempts, 3*time.Second, roundTrip)
		if calls := w.callUntil(electedAt, 5*ms)(); w.now-electedAt > most {
			t.Errorf("with a round trip of %v, %d calls took %v", roundTrip, calls, w.now-electedAt)
		}
		equal(w, "calls left in the backlog", len(w.session.backlog.queue)+w.session.backlog.underWay, 0)
	}
}

func TestCallsThatHangGiveUpTheirPlacesInTheBacklog(t *testing.T) {
	w, electedAt := newOutage(t, memory.PatientAttempts, 3*time.Second, ms)
	healthy := w.data
	w.data = func(a attempt) outcome {
		if a.at >= electedAt && a.Writes() {
			return silence
		}
		return healthy(a)
	}
	w.start(request(wire.Get))
	for range leastBacklogWindow + 1 {
		w.runFor(10 * ms)
		w.start(request(wire.Put))
	}
	w.runFor(time.Second)
	if w.expect(request(wire.Get), ""); w.now > electedAt+backlogPlaceLasts+2*patience {
		t.Errorf("the read ended %v after the election", w.now-electedAt)
	}
}

// Slow answers never widen the window. These calls came in a burst, so it is narrow too.
func TestNoCallRunsOutOfTimeInTheBacklog(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 6 * time.Second, 8500 * ms} {
		w, _ := newOutage(t, memory.PatientAttempts, outage, 200*ms)
		w.callUntil(w.now+200*ms, ms)()
	}
}

func TestNoCallOutwaitsItsCallerInTheBacklog(t *testing.T) {
	const timeout = 3 * time.Second
	w, _ := newOutage(t, memory.PatientAttempts, 2*time.Second, 200*ms)
	var calls []*Call
	for range 200 {
		calls = append(calls, w.begin(func(wake func()) *Call {
			c := w.session.Start(new(request(wire.Put)), wake)
			c.Within(timeout)
			return c
		}))
	}
	for _, c := range calls {
		if w.ends(c, ""); c.now-c.started > timeout {
			t.Fatalf("a call took %v", c.now-c.started)
		}
	}
}
