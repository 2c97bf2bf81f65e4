package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// withADeadNode has ada alone on n1, and all other owners on n3, which is down.
func withADeadNode(t *testing.T) *world {
	w := newWorld(t)
	point := w.shardMap.Hasher.Owner("ada").Point()
	w.shardMap.Shards = []wire.Shard{
		{ID: 1, Range: wire.Range{Last: point - 1}, Replicas: []wire.NodeID{3}, Changed: 1},
		{ID: 2, Range: wire.Range{First: point, Last: point}, Replicas: []wire.NodeID{1}, Changed: 1},
		{ID: 3, Range: wire.Range{First: point + 1, Last: wire.Everywhere.Last}, Replicas: []wire.NodeID{3}, Changed: 1},
	}
	w.down["n3"] = refusedDial
	return w
}

// A gateway holds a place for each call until it ends, and refuses every owner once one key has so many.
func TestCallsToADeadShardDoNotFillAGateway(t *testing.T) {
	const placesOfAKey, callsPerSecond = 4096 * 5 / 8, 450
	w, r := withADeadNode(t), request(wire.Get)
	r.StrandedRoom = 4096 / 2
	var waiting []*Call
	for second := range 20 {
		for i := range callsPerSecond {
			r.Owner = fmt.Sprint("owner", i)
			waiting = append(waiting, w.start(r))
			w.runFor(time.Second / callsPerSecond)
		}
		r.Owner = "ada"
		w.expect(r, "")
		if waiting = slices.DeleteFunc(waiting, func(c *Call) bool { return c.done }); len(waiting) > placesOfAKey {
			t.Fatalf("after %d s, %d calls wait for the dead shard, and leave no place for others", second+1, len(waiting))
		}
	}
}

// A shard may fail one call for that call's own reasons. If all others were held back, none would ever show that it serves.
func TestASilentShardStillGetsACallNowAndThen(t *testing.T) {
	w, r := newWorld(t), request(wire.Get)
	w.script(refusal(memory.Unavailable))
	w.start(r)
	w.runFor(time.Second)
	passed := 0
	for range 100 {
		if w.runFor(10 * ms); !w.session.Silent(r.Owner) {
			passed++
		}
	}
	if passed != 4 {
		t.Errorf("%d calls passed in a second", passed)
	}
}

func TestCallsWaitOutAnOutageWhileThereIsRoom(t *testing.T) {
	w := newWorld(t)
	w.script(refusal(memory.Unavailable))
	var calls []*Call
	for range 800 {
		calls = append(calls, w.start(request(wire.Get)))
		w.runFor(10 * ms)
	}
	w.script(served)
	for _, c := range calls {
		w.ends(c, "")
	}
	equal(w, "calls that still count as stranded", w.session.stranded.Load(), 0)
}

func TestStrandedCallsHoldNoPlaceOfOthers(t *testing.T) {
	w, r := withADeadNode(t), request(wire.Get)
	for i := range 100 {
		r.Owner = fmt.Sprint("owner", i)
		w.start(r)
	}
	w.runFor(time.Second)
	equal(w, "stranded calls", w.session.stranded.Load(), 100)
	equal(w, "places taken", w.session.calls.Held(), 0)
}

// The oldest calls give up, so a dead shard's leave room for those that wait out a failover.
func TestAFailoverBesideADeadShardFailsNoCall(t *testing.T) {
	w, r := withADeadNode(t), request(wire.Get)
	r.StrandedRoom = 400
	var ofDead, ofAda []*Call
	for i := range 800 {
		if delete(w.down, "n1"); i >= 600 && i < 700 {
			w.down["n1"] = refusedDial
		}
		r.Owner = fmt.Sprint("owner", i)
		ofDead = append(ofDead, w.start(r))
		if r.Owner = "ada"; i%4 == 0 {
			ofAda = append(ofAda, w.start(r))
		}
		w.runFor(10 * ms)
	}
	for _, c := range ofAda {
		w.ends(c, "")
	}
	equal(w, "the oldest call's error", ofDead[0].Err(), errNoRoomToWait)
}

func TestAShardThatComesBackIsRefusedNoLonger(t *testing.T) {
	w, r := newWorld(t), request(wire.Get)
	w.script(refusal(memory.Unavailable))
	w.start(r)
	w.runFor(time.Second)
	for range 8 {
		w.start(r)
	}
	r.StrandedRoom = 8
	equal(w, "the error of one call too many", w.expect(r, memory.Unavailable).Err(), errNoRoomToWait)
	w.script(served)
	w.runFor(time.Second)
	w.expect(r, "")
	equal(w, "calls that still count as stranded", w.session.stranded.Load(), 0)
}

func TestACallAsksTheOthersWhenOneNodeLacksItsShard(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		if a.address == "n1" {
			return refusal(wire.Misrouted)
		}
		return serve(a, "fresh")
	}
	if w.expect(request(wire.Put), ""); len(w.attempts) != 2 {
		t.Fatalf("it took %d attempts", len(w.attempts))
	}
}

func TestFetchesThatBringNoNewMapGrowRare(t *testing.T) {
	w := newWorld(t)
	w.script(refusal(wire.Misrouted))
	for range 100 {
		w.start(request(wire.Get))
		w.runFor(50 * ms)
	}
	if fetches := len(w.mapFetches); fetches < 10 || fetches > 20 {
		t.Fatalf("5 s of refusals made %d fetches", fetches)
	}
}

func TestAStrandedReadThatLapsesIsRepeated(t *testing.T) {
	w := newWorld(t)
	began, lapses := w.now, 1
	w.data = func(a attempt) outcome {
		if w.now-began < 2*time.Second {
			return refusal(memory.Unavailable)
		}
		if lapses--; lapses == 0 {
			return serve(a, "lapsed").delayed(2 * a.Validity)
		}
		return serve(a, "fresh")
	}
	if w.expect(request(wire.Get), ""); lapses >= 0 {
		t.Fatal("the read was not repeated")
	}
}

func TestAShardThatWasOnceDownIsNotRefusedForAnother(t *testing.T) {
	w, r := withADeadNode(t), request(wire.Get)
	w.expect(r, "")
	w.down["n1"] = refusedDial
	w.expect(r, memory.Unavailable)
	delete(w.down, "n1")
	w.runFor(time.Minute)

	for i := range 100 {
		r.Owner = fmt.Sprint("owner", i)
		w.start(r)
	}
	w.runFor(5 * time.Second)
	r.Owner, r.StrandedRoom = "ada", 8
	w.expect(r, "")
}
