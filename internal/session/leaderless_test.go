package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// untilElected answers as a replica that knows of no leader before a time, and of this one then.
func untilElected(a attempt, at time.Duration, leader wire.NodeID) outcome {
	switch left := at - a.at; {
	case !a.Patient:
		return redirect(0)
	case left > wire.PatientHold:
		return redirect(0).delayed(wire.PatientHold)
	default:
		return redirect(leader).delayed(left)
	}
}

// newOutage has n3 dead and n1 down, until n1 is back and leads.
func newOutage(t *testing.T, floor memory.Version, length, roundTrip time.Duration) (w *world, electedAt time.Duration) {
	w = newWorld(t)
	w.grantedFloor = floor
	w.expect(request(wire.Get), "")
	w.runFor(time.Second)
	electedAt = w.now + length
	w.attempts, w.down["n3"] = nil, silence
	w.data = func(a attempt) outcome {
		switch {
		case a.at >= electedAt && a.address == "n1":
			return serve(a, "fresh").delayed(roundTrip)
		case a.at >= electedAt:
			return redirect(1)
		case a.address == "n1":
			return refusedDial
		}
		return untilElected(a, electedAt, 1)
	}
	return w, electedAt
}

// callUntil starts a call at each step. The function that it returns waits until all have been served.
func (w *world) callUntil(end, step time.Duration) (served func() (calls int)) {
	var calls []*Call
	for w.now < end {
		calls = append(calls, w.start(request([]wire.OpKind{wire.Get, wire.Put}[len(calls)%2])))
		w.runFor(step)
	}
	return func() int {
		for _, c := range calls {
			w.ends(c, "")
		}
		return len(calls)
	}
}

func TestAHeldAskerGoesToTheLeaderAtOnce(t *testing.T) {
	for length := 500 * ms; length < 6*time.Second; length += 370 * ms {
		w, electedAt := newOutage(t, memory.PatientAttempts, length, ms)
		if w.expect(request(wire.Put), ""); w.now > electedAt+5*ms {
			t.Errorf("after %v without a leader, the call took %v more", length, w.now-electedAt)
		}
	}
}

func TestCallsToAShardWithoutALeaderCostItFewAttempts(t *testing.T) {
	w, electedAt := newOutage(t, memory.PatientAttempts, 8*time.Second, ms)
	served := w.callUntil(electedAt-100*ms, 40*ms)
	if len(w.attempts) > 20 {
		t.Errorf("the outage took %d attempts", len(w.attempts))
	}
	served()
}

func TestBelowItsFloorNoAttemptIsPatient(t *testing.T) {
	w, electedAt := newOutage(t, 0, 3*time.Second, ms)
	w.callUntil(electedAt, 100*ms)()
	if slices.ContainsFunc(w.attempts, func(a attempt) bool { return a.Patient }) {
		t.Fatal("one was")
	}
}

// One replica is cut off from its peers. The leader refuses writes, for reasons of their own.
func TestOneReplicaThatKnowsNoLeaderHoldsUpNoRead(t *testing.T) {
	for _, code := range []memory.Code{memory.Unavailable, memory.Overloaded} {
		for _, nodes := range [][2]wire.NodeID{{1, 2}, {1, 3}, {2, 1}, {2, 3}, {3, 1}, {3, 2}} {
			leader, cutOff := nodes[0], nodes[1]
			t.Run(fmt.Sprint(code, nodes), func(t *testing.T) {
				w := newWorld(t)
				w.grantedFloor = memory.PatientAttempts
				w.data = func(a attempt) outcome {
					switch {
					case a.address == fmt.Sprint("n", cutOff):
						return untilElected(a, never, 0)
					case a.address != fmt.Sprint("n", leader):
						return redirect(leader)
					case a.Writes():
						return refusal(code)
					}
					return serve(a, "fresh")
				}
				w.start(request(wire.Put))
				for range 100 {
					w.runFor(73 * ms)
					sent := w.now
					if w.expect(request(wire.Get), ""); w.now-sent > leastDeferral+2*patience {
						t.Fatalf("a read took %v", w.now-sent)
					}
				}
			})
		}
	}
}

func TestAProcessWaitsForSilentNodesOnlyUntilItHasTheMap(t *testing.T) {
	w := newWorld(t)
	w.splitInto(16)
	w.expect(request(wire.Get), "")
	w.runFor(2 * time.Second)
	w.shardMap.Version++
	w.shardMap.Members[0].Sidelined, w.shardMap.Members[0].Changed = w.shardMap.Version, w.shardMap.Version
	w.down["n1"], w.down["n2"] = silence, redirect(3)
	w.session.routes.Load().anyNode.answeredBy("n3")
	slow := 0
	for shard := range 16 {
		sent := w.now
		if w.expect(w.requestOfShard(shard, wire.Get), ""); w.now-sent >= patience {
			slow++
		}
		w.runFor(10 * ms)
	}
	equal(w, "slow calls", slow, 1)
}

func TestASidelinedNodeThatLeadsIsStillFound(t *testing.T) {
	for name, others := range map[string]outcome{"named": redirect(1), "last": refusedDial} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.shardMap.Members[0].Sidelined = 1
			w.down["n2"], w.down["n3"] = others, others
			w.expect(request(wire.Get), "")
			w.attempts = nil
			w.expect(request(wire.Get), "")
			equal(w, "attempts of the next call", len(w.attempts), 1)
		})
	}
}

// The only replica that holds the asker dies silently, and the two others return.
func TestAHolderThatFallsSilentCostsOneHold(t *testing.T) {
	for length := time.Second; length < 6*time.Second; length += 370 * ms {
		w, electedAt := newOutage(t, memory.PatientAttempts, length, ms)
		healthy := w.data
		w.data = func(a attempt) outcome {
			if a.address == "n2" && (a.at >= electedAt || a.Patient && a.at+wire.PatientHold >= electedAt) {
				return silence
			}
			return healthy(a)
		}
		if w.expect(request(wire.Put), ""); w.now-electedAt > wire.PatientHold+firstResend+2*patience {
			t.Errorf("after %v without a leader, the call took %v more", length, w.now-electedAt)
		}
	}
}
