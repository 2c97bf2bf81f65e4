package session

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A mill is a node that serves one read at a time, and its clients' gauges.
type mill struct {
	class      class
	cost, link time.Duration
	noisy      bool // one owner makes most calls, and its refusals are not counted
	gauges     []gauges
	now, free  time.Duration
	queue      []milled
}

type milled struct {
	ticket
	sent, done time.Duration
}

func newMill(clients int) *mill {
	return &mill{class: smallRead, cost: 100 * time.Microsecond, gauges: make([]gauges, clients)}
}

// offer sends a multiple of what the node can serve.
func (m *mill) offer(load float64, length time.Duration) (served, refused int, slowest time.Duration) {
	for i, end := 0, m.now+length; m.now < end; i, m.now = i+1, m.now+time.Duration(float64(m.cost)/load) {
		for ; len(m.queue) > 0 && m.queue[0].done <= m.now; m.queue = m.queue[1:] {
			call := m.queue[0]
			call.observe(call.ahead, call.sent, call.done)
			call.release()
			served, slowest = served+1, max(slowest, call.done-call.sent)
		}
		place := memory.Hash{15: byte(i % 251)}
		if m.noisy && i%8 != 0 {
			place[15] = 255
		}
		if g := m.gauges[i%len(m.gauges)].admit("node", place, m.class, m.now); g.gauge != nil {
			m.free = max(m.free, m.now) + m.cost
			m.queue = append(m.queue, milled{g, m.now, m.free + m.link})
		} else if place[15] != 255 {
			refused++
		}
	}
	return served, refused, slowest
}

func TestAFloodIsRefusedAndTheNodeStaysBusy(t *testing.T) {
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
	m.class, m.cost = classify(slices.Repeat([]wire.Op{{Kind: wire.Put}}, 100)), 20*time.Millisecond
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
	for i := range m.gauges {
		m.gauges[i].of("node").reprieve(m.now)
	}
	if _, refused, _ := m.offer(1.2, reprieveFor-time.Second); refused > 0 {
		t.Errorf("%d were refused just after a failover", refused)
	}
	m.offer(1.2, 5*time.Second)
	if _, refused, slowest := m.offer(1.2, time.Second); refused == 0 || slowest > wire.MaxValidity/2 {
		t.Errorf("long after it %d are refused, and a call takes %v", refused, slowest)
	}
}

func TestOnlyAFailoverEarnsAReprieve(t *testing.T) {
	for _, successor := range []string{"n1", "n2"} {
		w := newWorld(t)
		servesFrom := w.now + 2*strandedAfter
		w.data = func(a attempt) outcome {
			if w.now < servesFrom || a.address != successor {
				return refusal(memory.Unavailable)
			}
			return serve(a, "fresh")
		}
		w.expect(request(wire.Get), "")
		if reprieved := w.session.gauges.of(successor).of(smallRead).reprieveTo.Load() != 0; reprieved != (successor != w.attempts[0].address) {
			t.Errorf("after a stall at %s, %s is reprieved: %v", w.attempts[0].address, successor, reprieved)
		}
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

func TestALapsedReadIsNotRepeatedPastTheLimit(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.data = func(a attempt) outcome { return serve(a, "fresh").delayed(2 * wire.DefaultValidity) }
	first, second := w.start(request(wire.Get)), w.start(request(wire.Get))
	w.runFor(ms)
	g := w.session.gauges.of(w.last().address).of(smallRead)
	g.limit.Store(1)
	g.limitTo.Store(int64(w.now + limitLife))
	w.expect(request(wire.Get), memory.Overloaded)
	w.ends(first, memory.Overloaded)
	w.ends(second, "")
}

// A node bounds only its long reads.
func TestEveryReadThatANodeTakesForShortIsGauged(t *testing.T) {
	lists, gets := slices.Repeat([]wire.Op{{Kind: wire.List, Limit: 20}}, 6), slices.Repeat([]wire.Op{{Kind: wire.Get}}, 3)
	for name, c := range map[string]struct {
		ops  []wire.Op
		want class
	}{
		"a turn's reads":         {slices.Concat(lists, gets), smallRead},
		"many gets":              {slices.Repeat(gets[:1], wire.ShortRecords), smallRead},
		"the longest short list": {[]wire.Op{{Kind: wire.List, Limit: wire.ShortRecords}}, smallRead},
		"a long list":            {[]wire.Op{{Kind: wire.List, Limit: wire.ShortRecords + 1}}, ungauged},
		"a whole turn":           {slices.Concat(lists, gets, []wire.Op{{Kind: wire.Put}}), largeWrite},
		"ten puts":               {slices.Repeat([]wire.Op{{Kind: wire.Put}}, 10), smallWrite},
	} {
		if got := classify(c.ops); got != c.want {
			t.Errorf("%s has class %d, want %d", name, got, c.want)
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
	if openbug.Reproduces(t, "quiet puts are refused") {
		return
	}
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.down["n2"], w.down["n3"] = redirect(1), redirect(1)
	var free time.Duration
	w.data = func(a attempt) outcome {
		if free = max(free, w.now); a.Owner == "noisy" {
			free += 4 * ms
		}
		return serve(a, "fresh").delayed(free - w.now)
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
	if refused := slices.DeleteFunc(puts, func(c *Call) bool { return c.Err() != errQueueStands }); len(refused) > 0 {
		t.Errorf("%d of 100 quiet puts are refused", len(refused))
	}
}
