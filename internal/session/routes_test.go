package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// ledBy has one node serve, and the others point to it.
func (w *world) ledBy(leader wire.NodeID, delay time.Duration) {
	w.data = func(a attempt) outcome {
		if a.address != fmt.Sprint("n", leader) {
			return redirect(leader)
		}
		return serve(a, "fresh").delayed(delay)
	}
}

func TestTheLeaderIsRemembered(t *testing.T) {
	w := newWorld(t)
	w.ledBy(3, ms)
	w.expect(request(wire.Get), "")
	w.shardMap.Version++
	w.ends(w.begin(w.session.FetchMap), "")
	w.expect(request(wire.Get), "")
	equal(w, "nodes asked", fmt.Sprint(w.addresses()), "[n1 n3 n3]")
}

func TestANewLeaderIsFoundSoonAfterItsElection(t *testing.T) {
	const election = 1700 * ms
	for name, failure := range map[string]outcome{"killed": refusedDial, "silent": silence} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.expect(request(wire.Get), "")
			w.down["n1"] = failure
			w.ledBy(1, ms)
			w.after(election, func() { w.ledBy(3, ms) })
			began := w.now
			w.expect(request(wire.Put), "")
			if lag := w.now - began - election; lag > 2*patience {
				t.Fatalf("served %s after the election", lag)
			}
			began = w.now
			w.expect(request(wire.Put), "")
			equal(w, "the next call takes", w.now-began, ms)
		})
	}
}

func TestASlowLeaderIsLeftToWork(t *testing.T) {
	w := newWorld(t)
	w.ledBy(1, 900*ms)
	w.expect(request(wire.EraseOwner), "")
	equal(w, "attempts at the leader", len(slices.DeleteFunc(w.addresses(), func(a string) bool { return a != "n1" })), 1)
}

func TestALostAttemptIsSentAgain(t *testing.T) {
	w := newWorld(t)
	w.script(silence, redirect(1))
	w.after(500*ms, func() { w.ledBy(1, ms) })
	w.expect(request(wire.Put), "")
}

func TestTheMapComesFromAnySeed(t *testing.T) {
	for _, dead := range []string{"n1", "n2"} {
		w := newWorld(t)
		w.down[dead] = silence
		w.expect(request(wire.Get), "")
	}
	w := newWorld(t)
	w.down["n1"], w.down["n2"] = refusedDial, refusedDial
	w.expect(request(wire.Put), memory.Unavailable)
	w.session.SetSeeds([]string{"n3"})
	w.expect(request(wire.Put), "")
}

func TestTheMapComesQuicklyWhileAZoneIsSilent(t *testing.T) {
	w := newWorld(t)
	for id := wire.NodeID(100); id < 400; id++ {
		address := fmt.Sprint("m", id)
		if w.shardMap.Members = append(w.shardMap.Members, wire.Member{ID: id, Address: address, Changed: 1}); id < 200 {
			w.down[address] = silence
		}
	}
	for range 30 {
		began := w.now
		w.shardMap.Version++
		if w.ends(w.begin(w.session.FetchMap), ""); w.now-began > 10*patience {
			t.Fatalf("it took %v", w.now-began)
		}
	}
}

func TestMisroutedFetchesADelta(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	point := w.shardMap.Hasher.Owner("ada").Point()
	w.shardMap.Version, w.shardMap.Shards = 2, []wire.Shard{
		{ID: 1, Range: wire.Range{Last: point - 1}, Replicas: []wire.NodeID{1}, Changed: 2},
		{ID: 2, Range: wire.Range{First: point, Last: wire.Everywhere.Last}, Replicas: []wire.NodeID{2}, Changed: 2},
	}
	w.data = func(a attempt) outcome {
		if a.Shard != 2 || a.address != "n2" {
			return refusal(wire.Misrouted)
		}
		return serve(a, "fresh")
	}
	w.expect(request(wire.Put), "")
	equal(w, "the map was asked for since", w.mapFetches[1].Since, 1)

	w.script(served)
	w.expect(Request{Ops: []wire.Op{{Kind: wire.ListOwners, Limit: 5}}}, "")
	equal(w, "the shard at the first place", w.last().Shard, 1)
	locate := request(wire.Locate)
	locate.Owner, locate.Ops[0].Row.Place = "", memory.Hash{0xff, 0xff, 0xff, 0xff}
	w.expect(locate, "")
	equal(w, "the shard of the row", w.last().Shard, 2)
}

var tenants = []wire.Rename{{State: wire.BothNames, Migration: wire.Migration{
	Name: "tenants", Version: 2, From: wire.Pattern{Owner: new("{id}")}, To: wire.Pattern{Owner: new("acme:{id}")},
}}}

func TestAWriteInDoubtFollowsItsOwnerOnlyIfTheFormerPlaceNeverHadIt(t *testing.T) {
	always := func(o outcome) func(attempt) outcome { return func(attempt) outcome { return o } }
	forgotten := func(a attempt) outcome { return answer(a, wire.Result{}) }
	remembered := func(a attempt) outcome { return answer(a, wire.Result{Revision: 1}) }
	served := func(a attempt) outcome { return serve(a, "") }
	for name, test := range map[string]struct {
		first         outcome
		recall, write func(attempt) outcome
		want          memory.Code
		writes        int // at the new place
	}{
		"it was never sent":        {refusedDial, remembered, served, "", 1},
		"the place never had it":   {brokenConn, forgotten, served, "", 1},
		"the place remembers it":   {brokenConn, remembered, served, memory.OutcomeUnknown, 0},
		"the place is silent":      {brokenConn, always(silence), served, memory.OutcomeUnknown, 0},
		"it runs an old binary":    {brokenConn, always(refusal(memory.NeedsFloor)), served, memory.OutcomeUnknown, 0},
		"the new place refuses it": {brokenConn, forgotten, always(refusal(wire.TooLate)), memory.OutcomeUnknown, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w, writes := newWorld(t), 0
			w.expect(request(wire.Get), "")
			w.shardMap.Version, w.shardMap.OwnerRenames = 2, tenants
			w.data = func(a attempt) outcome {
				switch {
				case len(w.attempts) == 2:
					return test.first
				case w.session.Map().Version < 2:
					return refusal(wire.Misrouted)
				case !a.Writes():
					return test.recall(a)
				}
				writes++
				equal(w, "the id", a.ID, w.attempts[1].ID)
				return test.write(a)
			}
			r := request(wire.Put)
			r.Owner = "acme:ada"
			w.expect(r, test.want)
			equal(w, "writes", writes, test.writes)
		})
	}
}

func TestARenamedOwnerKeepsItsPlace(t *testing.T) {
	w := newWorld(t)
	point := w.shardMap.Hasher.Owner("ada").Point()
	w.shardMap.Shards = []wire.Shard{
		{ID: 1, Range: wire.Range{Last: point - 1}, Replicas: []wire.NodeID{1}, Changed: 1},
		{ID: 2, Range: wire.Range{First: point, Last: point}, Replicas: []wire.NodeID{1}, Changed: 1},
		{ID: 3, Range: wire.Range{First: point + 1, Last: wire.Everywhere.Last}, Replicas: []wire.NodeID{1}, Changed: 1},
	}
	w.shardMap.OwnerRenames = tenants
	r := request(wire.Get)
	r.Owner = "acme:ada"
	w.expect(r, "")
	equal(w, "shard", w.last().Shard, 2)
}

func TestANodeThatMovedIsFound(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.down["n1"] = refusedDial
	w.shardMap.Version, w.shardMap.Members[0] = 2, wire.Member{ID: 1, Address: "moved", Changed: 2}
	w.data = func(a attempt) outcome {
		if a.address != "moved" {
			return redirect(1)
		}
		return serve(a, "fresh")
	}
	w.expect(request(wire.Get), "")
}

func TestBadMapsAreNotUsed(t *testing.T) {
	w := newWorld(t)
	shards := w.shardMap.Shards
	w.shardMap.Shards = nil
	w.ends(w.begin(w.session.FetchMap), memory.Unavailable)
	w.shardMap.Shards = shards
	w.ends(w.begin(w.session.FetchMap), "")
	w.shardMap.Version, w.shardMap.Hasher = 5, memory.Hasher{Key: memory.Hash{2}}
	w.ends(w.begin(w.session.FetchMap), memory.Unavailable)
	equal(w, "the map after another cluster's", w.session.Map().Version, 1)
}

func TestFramesNameTheirCluster(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	equal(w, "in a request", w.last().Cluster, w.shardMap.Cluster())
	equal(w, "in a control call", w.calls[0].Cluster, w.shardMap.Cluster())
}

func TestControlCalls(t *testing.T) {
	w := newWorld(t)
	var reply wire.Reply
	call := func(verb wire.Verb, want memory.Code) {
		t.Helper()
		w.ends(w.begin(func(wake func()) *Call { return w.session.Control(&wire.Call{Verb: verb}, &reply, wake) }), want)
	}
	w.control = func(address string, _ *wire.Call) *outcome {
		if address == "n3" {
			return nil
		}
		return &outcome{reply: wire.Reply{Err: memory.Errorf(wire.NotLeader, "scripted"), Leader: 3}}
	}
	call(wire.GetStatus, "")
	equal(w, "the reply is filled in", reply.Status != nil, true)
	equal(w, "calls, with no grant among them", len(w.calls), 2)

	w.down["n3"] = brokenConn
	call(wire.GetStatus, memory.Unavailable)
	call(wire.RaiseFloor, memory.OutcomeUnknown)
	w.control = func(string, *wire.Call) *outcome { return controlRefusal(memory.Conflict) }
	call(wire.RaiseFloor, memory.Conflict)
}

// The lost attempt may still reach a leader that takes it.
func TestARefusalThatIsNotLoggedSettlesNoOtherAttempt(t *testing.T) {
	for lost, want := range []memory.Code{memory.Conflict, memory.OutcomeUnknown} {
		w, attempts := newWorld(t), 0
		w.control = func(string, *wire.Call) *outcome {
			if attempts++; attempts <= lost {
				return controlRefusal(memory.OutcomeUnknown)
			}
			return &outcome{reply: wire.Reply{Err: memory.Errorf(memory.Conflict, "scripted"), Unlogged: true}}
		}
		w.ends(w.begin(func(wake func()) *Call {
			return w.session.Control(&wire.Call{Verb: wire.StartMigration}, new(wire.Reply), wake)
		}), want)
	}
}

func TestAskNodeNeedsNoMapAndFailsAtOnce(t *testing.T) {
	w := newWorld(t)
	var reply wire.NodeReply
	ask := func(wake func()) *Call { return w.session.AskNode("n9", &wire.NodeCall{}, &reply, wake) }
	w.ends(w.begin(ask), "")
	equal(w, "node", reply.Node, 9)
	equal(w, "map fetches", len(w.mapFetches), 0)

	w.down["n9"] = refusedDial
	began := w.now
	w.ends(w.begin(ask), memory.Unavailable)
	equal(w, "time taken", w.now-began, ms)
}

func TestAWaitingEraseOutlivesNewsOfItsOwnersRename(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.data = func(a attempt) outcome {
		slow := serve(a, "")
		slow.after = wire.MaxValidity
		w.shardMap.Version, w.shardMap.OwnerRenames = 2, tenants
		w.begin(w.session.FetchMap)
		return slow
	}
	r := request(wire.EraseKey)
	r.Owner = "acme:ada"
	w.expect(r, "")
	equal(w, "the map's version", w.session.Map().Version, 2)
	equal(w, "attempts", len(w.attempts), 2)
}

func TestAFollowersRedirectDoesNotHideWhyItsLeaderRefused(t *testing.T) {
	for code, kind := range map[memory.Code]wire.OpKind{memory.Unavailable: wire.Get, memory.Overloaded: wire.Touch} {
		for wait := 0 * ms; wait <= 1000*ms; wait += 100 * ms {
			w := newWorld(t)
			w.down["n2"], w.down["n3"] = redirect(1), redirect(1)
			w.script(outcome{wait, wire.Refusal(memory.Errorf(code, "it has missed its turn"))})
			if err := w.finish(w.start(request(kind))).Err(); err == nil || !strings.Contains(err.Message, "missed its turn") {
				t.Errorf("when the leader says %s after %v, the call gets %v", code, wait, err)
			}
		}
	}
}
