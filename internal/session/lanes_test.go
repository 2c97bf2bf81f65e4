package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A mill is a node that serves one call at a time, and its clients' lanes.
type mill struct {
	*world
	demand     demand
	cost, link time.Duration
	noisy      bool // one owner makes most calls, and its refusals are not counted
	lanes      []*lane
	free       time.Duration
	queue      []milled
	refused    int
}

type milled struct {
	admit.Ticket
	*lane
	sent, waited, done time.Duration
}

func newMill(clients int) *mill {
	m := &mill{world: newWorld(nil), demand: demandOf([]wire.Op{{Kind: wire.Get}}), cost: 100 * time.Microsecond}
	for i := range clients {
		m.lanes = append(m.lanes, m.session.laneTo(fmt.Sprint(i), shortRead))
	}
	return m
}

// offer sends a multiple of what the node can serve. The slowest is counted from when it was sent.
func (m *mill) offer(load float64, length time.Duration) (served, refused int, slowest time.Duration) {
	m.refused = 0
	for i, end := 0, m.now+length; m.now < end; i, m.now = i+1, m.now+time.Duration(float64(m.cost)/load) {
		for len(m.queue) > 0 && m.queue[0].done <= m.now {
			call := m.queue[0]
			m.queue = m.queue[1:]
			call.answered(&wire.Response{Timed: true, Waited: call.waited}, call.done-call.sent, m.now)
			call.Leave()
			served, slowest = served+1, max(slowest, call.done-call.sent)
		}
		work := admit.Work{Class: m.demand.class, Owner: memory.Hash{byte(i % 251)}, Cost: m.demand.cost, Deadline: m.now + DefaultTimeout/2}
		if m.noisy && i%8 != 0 {
			work.Owner[0] = 255
		}
		m.send(m.lanes[i%len(m.lanes)], work)
	}
	return served, m.refused, slowest
}

func (m *mill) send(l *lane, work admit.Work) {
	then := func(ticket admit.Ticket, refusal *admit.Refusal) {
		if begins := max(m.free, m.now); refusal == nil {
			m.free = begins + m.cost
			m.queue = append(m.queue, milled{ticket, l, m.now, begins - m.now, m.free + m.link})
		} else if work.Owner[0] != 255 {
			m.refused++
		}
	}
	if ticket, ok := l.TryEnter(work); ok {
		then(ticket, nil)
	} else {
		l.Wait(work, then)
	}
}

func TestAFloodIsRefusedAndTheNodeStaysBusy(t *testing.T) {
	longtest.Mark(t)
	for _, clients := range []int{1, 30} {
		m := newMill(clients)
		m.offer(0.5, time.Second)
		if _, _, slowest := m.offer(3, 2*time.Second); slowest > wire.MaxValidity {
			t.Errorf("%d clients: as the flood began a call took %v", clients, slowest)
		}
		if served, _, slowest := m.offer(3, 30*time.Second); served < 290_000 || slowest > wire.MaxValidity/3 {
			t.Errorf("%d clients: %d of a possible 300,000 were served, the slowest in %v", clients, served, slowest)
		}
		m.offer(0.5, time.Second)
		if _, refused, _ := m.offer(0.9, time.Second); refused > 0 {
			t.Errorf("%d clients: %d were refused after the flood", clients, refused)
		}
	}
}

// Each of these has just a few calls under way, and hears from the node a few times a second.
func TestAFleetOfModestClientsIsHeldBack(t *testing.T) {
	longtest.Mark(t)
	m := newMill(2000)
	m.offer(0.5, time.Second)
	m.offer(3, 10*time.Second)
	if served, _, slowest := m.offer(3, 20*time.Second); served < 195_000 || slowest > wire.MaxValidity*2/3 {
		t.Errorf("%d of a possible 200,000 were served, the slowest in %v", served, slowest)
	}
	m.offer(0.5, 2*time.Second)
	if _, refused, _ := m.offer(0.9, time.Second); refused > 0 {
		t.Errorf("%d were refused after the flood", refused)
	}
}

func TestLargeBatchesAreRefusedBeforeTheyTimeOut(t *testing.T) {
	m := newMill(1)
	m.demand, m.cost = demandOf(slices.Repeat([]wire.Op{{Kind: wire.Put}}, 100)), 20*time.Millisecond
	if served, _, slowest := m.offer(3, time.Minute); served < 2900 || slowest > DefaultTimeout/2 {
		t.Errorf("%d of a possible 3,000 were served, the slowest in %v", served, slowest)
	}
}

func TestASlowMomentCostsAModestClientNothing(t *testing.T) {
	m := newMill(1)
	m.cost = time.Millisecond
	m.offer(0.02, time.Second)
	m.link = 500 * time.Millisecond
	if _, refused, _ := m.offer(0.02, 2*time.Second); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestABurstIsNoFlood(t *testing.T) {
	m := newMill(1)
	m.offer(0.5, time.Second)
	_, inBurst, _ := m.offer(100, 5*time.Millisecond)
	if _, after, _ := m.offer(0.5, 3*time.Second); inBurst+after > 0 {
		t.Errorf("%d were refused in a burst of 5,000, and %d after it", inBurst, after)
	}
}

func TestANodeThatHasTakenOverAShardGetsTimeToGiveItAway(t *testing.T) {
	m := newMill(24)
	m.offer(0.9, time.Second)
	if _, refused, _ := m.offer(1.2, 4*time.Second); refused > 0 {
		t.Errorf("%d were refused just after a failover", refused)
	}
	m.offer(1.2, 5*time.Second)
	if _, refused, slowest := m.offer(1.2, time.Second); refused == 0 || slowest > wire.MaxValidity/2 {
		t.Errorf("long after it %d are refused, and a call takes %v", refused, slowest)
	}
}

func TestAStallOrASlowLinkIsNoFlood(t *testing.T) {
	m := newMill(1)
	m.offer(0.5, time.Second)
	m.free = m.now + 1500*time.Millisecond
	if _, refused, _ := m.offer(0.5, 5*time.Second); refused > 0 {
		t.Errorf("%d were refused because of a stall", refused)
	}
	m.link = 200 * time.Millisecond
	m.offer(0.5, 10*time.Second)
	if _, refused, _ := m.offer(0.5, time.Second); refused > 0 {
		t.Errorf("%d are still refused 10 s after the link got slow", refused)
	}
}

func TestANoisyOwnerIsRefusedAlone(t *testing.T) {
	m := newMill(1)
	m.noisy = true
	m.offer(3, 2*time.Second)
	if served, refused, slowest := m.offer(3, 10*time.Second); refused > 0 || served < 95_000 || slowest > wire.MaxValidity/3 {
		t.Errorf("%d of the others' calls were refused; %d of a possible 100,000 were served, the slowest in %v", refused, served, slowest)
	}
}

func TestANodeThatIsAtWorkGetsNoMoreAttempts(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.attempts = nil
	w.data = func(a attempt) outcome {
		if a.Ops[0].Kind == wire.List {
			return silence
		}
		return serve(a, "fresh")
	}
	lists := func() (n int) {
		for _, a := range w.attempts {
			if a.Ops[0].Kind == wire.List {
				n++
			}
		}
		return n
	}
	w.start(request(wire.List))
	for i := range 14 {
		if w.runFor(100 * ms); i == 8 {
			equal(w, "attempts while it serves others", lists(), 1)
		}
		w.expect(request(wire.Get), "")
	}
	if lists() == 1 {
		t.Error("a call that the node has lost was not sent again")
	}
}

func TestALapsedReadWaitsForAnotherTurn(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	l := w.session.laneTo(w.last().address, shortRead)
	l.SetLimit(1)
	w.attempts, w.data = nil, func(a attempt) outcome { return serve(a, "fresh").delayed(2 * wire.DefaultValidity) }
	first, second := w.start(request(wire.Get)), w.start(request(wire.List))
	w.ends(first, "")
	w.ends(second, "")
	if len(w.attempts) < 3 || w.attempts[1].Ops[0].Kind != wire.List || w.attempts[2].at < w.attempts[1].at+2*wire.DefaultValidity || l.Held() != 0 {
		t.Errorf("%d are held after %+v", l.Held(), w.attempts)
	}
}

func TestACallThatWaitsForItsTurn(t *testing.T) {
	begin := func() (*world, *lane, *Call) {
		w := newWorld(t)
		w.expect(request(wire.Get), "")
		l := w.session.laneTo("n1", write)
		l.SetLimit(0)
		c := w.start(request(wire.Put))
		w.runFor(ms)
		return w, l, c
	}
	w, l, c := begin()
	w.ends(c, memory.Overloaded) // at its timeout, and not in doubt
	equal(w, "it is still in the queue", l.Crowded(), false)

	w, l, c = begin()
	l.SetLimit(1)
	c.Abort()
	equal(w, "held after an abort", l.Held(), 0)

	w, l, c = begin()
	w.down["n1"] = redirect(2)
	w.expect(request(wire.Get), "")
	w.ends(c, "")
	equal(w, "it is still in the former leader's queue", l.Crowded(), false)
}

func TestNodesAreToldTheTimeout(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	equal(w, "what the map and the lease have left of the first timeout", w.last().Timeout, DefaultTimeout-2*ms)
	w.expect(request(wire.Get), "")
	equal(w, "the session's timeout", w.last().Timeout, DefaultTimeout)
	c := w.start(request(wire.Get))
	c.Within(300 * ms)
	w.ends(c, "")
	equal(w, "the caller's timeout", w.last().Timeout, 300*ms)
}

func TestEveryReadThatANodeTakesForShortIsSteered(t *testing.T) {
	lists, gets := slices.Repeat([]wire.Op{{Kind: wire.List, Limit: 20}}, 6), slices.Repeat([]wire.Op{{Kind: wire.Get}}, 3)
	for name, c := range map[string]struct {
		ops  []wire.Op
		want demand
	}{
		"a turn's reads":         {slices.Concat(lists, gets), demand{shortRead, admit.Read, 3}},
		"many gets":              {slices.Repeat(gets[:1], wire.ShortRecords), demand{shortRead, admit.Read, 65}},
		"the longest short list": {[]wire.Op{{Kind: wire.List, Limit: wire.ShortRecords}}, demand{shortRead, admit.Read, 1}},
		"a long list":            {[]wire.Op{{Kind: wire.List, Limit: wire.ShortRecords + 1}}, demand{lengthy, admit.Read, 1}},
		"a whole turn":           {slices.Concat(lists, gets, []wire.Op{{Kind: wire.Put}}), demand{write, admit.Write, 3}},
		"ten puts":               {slices.Repeat([]wire.Op{{Kind: wire.Put}}, 10), demand{write, admit.Write, 3}},
		"many puts":              {slices.Repeat([]wire.Op{{Kind: wire.Put}}, 100), demand{bulk, admit.Bulk, 26}},
		"an erase":               {[]wire.Op{{Kind: wire.EraseKey}}, demand{lengthy, admit.Control, 1}},
	} {
		if got := demandOf(c.ops); got != c.want {
			t.Errorf("%s demands %v, want %v", name, got, c.want)
		}
	}
}

func TestASlowReadIsTriedAgainAfterItsFirstOverload(t *testing.T) {
	w := newWorld(t)
	w.down["n2"], w.down["n3"] = refusedDial, refusedDial
	w.script(refusal(memory.Overloaded).delayed(600*ms), served)
	w.expect(request(wire.Get), "")

	w.script(refusal(memory.Overloaded))
	began := w.now
	if w.expect(request(wire.Get), memory.Overloaded); w.now-began > 2*overloadPatience {
		t.Errorf("a read that is always refused took %v", w.now-began)
	}
}

// The lists were let in before there was a limit. Their replies lapse, so they renew again and stay.
func TestOneOwnersRenewingListsHaveNoOtherOwnersPutRefused(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.down["n2"], w.down["n3"] = redirect(1), redirect(1)
	var free time.Duration
	w.data = func(a attempt) outcome {
		o := serve(a, "fresh")
		o.reply.(*wire.Response).Timed, o.reply.(*wire.Response).Waited = true, max(free-w.now, 0)
		if free = max(free, w.now); a.Owner == "noisy" {
			free += 4 * ms
		}
		return o.delayed(free - w.now)
	}
	list := Request{Owner: "noisy", Ops: []wire.Op{{Kind: wire.List, Limit: 100, Renew: true}}}
	lists, puts := make([]*Call, 700), make([]*Call, 100)
	for i := range puts {
		for caller, c := range lists {
			if c == nil || c.done {
				lists[caller] = w.start(list)
			}
		}
		puts[i] = w.start(request(wire.Put))
		w.runFor(100 * ms)
	}
	if refused := slices.DeleteFunc(puts, func(c *Call) bool { return w.finish(c).Err() == nil }); len(refused) > 0 {
		t.Errorf("%d of 100 quiet puts are refused", len(refused))
	}
}

func TestAGatewaySendsNoWaveOfOneOwnersCalls(t *testing.T) {
	for _, kind := range []wire.OpKind{wire.Get, wire.Put} {
		w := newWorld(t)
		w.expect(request(wire.Get), "")
		w.down["n2"], w.down["n3"] = redirect(1), redirect(1)
		var free time.Duration
		w.data = func(a attempt) outcome {
			free = max(free, w.now) + ms/10
			return serve(a, "fresh").delayed(free - w.now)
		}
		relay := func(owner string) *Call {
			r := request(kind)
			r.Owner = owner
			return w.begin(func(wake func()) *Call { return w.session.Start(&r, wake).Relayed(w.now, 0) })
		}
		var wave []*Call
		for range 1000 {
			wave = append(wave, relay("noisy"))
		}
		began := w.now
		if err := w.finish(relay("quiet")).Err(); err != nil || w.now-began > 30*ms {
			t.Errorf("a quiet %v takes %v: %v", kind, w.now-began, err)
		}
		if slices.ContainsFunc(wave, func(c *Call) bool { return w.finish(c).Err() != nil }) || w.now-began > 110*ms {
			t.Errorf("the wave of %v has failed, or taken %v", kind, w.now-began)
		}
	}
}

func TestASilentNodeIsAStallBeforeItAnswersAgain(t *testing.T) {
	for _, servesOthers := range []bool{false, true} {
		w := newWorld(t)
		w.runFor(5 * time.Second)
		w.expect(request(wire.Get), "")
		w.data = func(a attempt) outcome {
			if a.Ops[0].Kind == wire.List {
				return silence
			}
			return serve(a, "fresh")
		}
		list := request(wire.List)
		list.Stalls = new(admit.Stalls)
		w.start(list)
		for range 14 {
			if w.runFor(100 * ms); servesOthers {
				w.expect(request(wire.Get), "")
			}
		}
		equal(w, "it counts as a stall", list.Stalls.Lately(w.now), !servesOthers)
	}
}

func TestAQueueTakesItsLimitToTheNextLeader(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome { return serve(a, "fresh") }
	w.expect(request(wire.Put), "")
	w.session.laneTo("n1", write).SetLimit(2)
	w.attempts, w.down["n1"] = nil, redirect(2)
	w.script(silence)
	for range 50 {
		w.start(request(wire.Put))
	}
	w.runFor(100 * ms)
	equal(w, "puts at the new leader", len(slices.DeleteFunc(w.attempts, func(a attempt) bool { return a.address != "n2" })), 2)
}
