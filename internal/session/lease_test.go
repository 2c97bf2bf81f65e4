package session

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func as(version memory.Version, caller string) Request {
	r := request(wire.Get)
	r.Version, r.Caller = version, caller
	return r
}

// refuse has the control group refuse these verbs.
func (w *world) refuse(codes map[wire.Verb]memory.Code) {
	w.control = func(_ string, call *wire.Call) *outcome {
		if code, ok := codes[call.Verb]; ok {
			return controlRefusal(code)
		}
		return nil
	}
}

// lapse has the nodes refuse every token up to the latest one used.
func (w *world) lapse() {
	last := w.last().Lease
	w.data = func(a attempt) outcome {
		if a.Lease.ID == last.ID && a.Lease.LastTick <= last.LastTick {
			return refusal(wire.LeaseLapsed)
		}
		return serve(a, "fresh")
	}
}

func TestOwnLeaseIsTakenLazilyAndKept(t *testing.T) {
	w := newWorld(t)
	w.ends(w.begin(w.session.FetchMap), "")
	w.runFor(time.Minute)
	equal(w, "control calls before any request", len(w.calls), 0)

	other := w.start(request(wire.Put))
	w.expect(request(wire.Get), "")
	w.ends(other, "")
	first := w.last().Lease
	equal(w, "versions", first.Versions, memory.Versions{App: 3, Store: 1})

	w.runFor(10 * leasePeriod)
	w.expect(request(wire.Get), "")
	equal(w, "grants", len(w.callsOf(wire.GrantLease)), 1)
	equal(w, "renewals", len(w.callsOf(wire.RenewLease)), 30)
	equal(w, "releases", len(w.callsOf(wire.ReleaseLease)), 0)
	equal(w, "the renewed token is used", w.last().Lease.LastTick > first.LastTick, true)
}

func TestACallersLeaseEndsOnePeriodAfterItsLastRequest(t *testing.T) {
	w := newWorld(t)
	w.expect(as(1, "old"), "")
	old, usedAt := w.last().Lease, w.last().at
	w.expect(as(2, "new"), "")
	equal(w, "each version has its lease", w.last().Lease.ID != old.ID && w.last().Lease.Versions.App == 2, true)

	w.runUntil(time.Hour, func() bool { return len(w.callsOf(wire.ReleaseLease)) > 0 })
	equal(w, "released first", w.callsOf(wire.ReleaseLease)[0].Lease.ID, old.ID)
	equal(w, "released after", (w.now - usedAt).Truncate(10*ms), leasePeriod)

	w.runFor(time.Minute)
	equal(w, "an idle session asks for a tick", w.alarm != never, false)
	w.expect(as(1, "old"), "")
	equal(w, "a later request has a new lease", w.last().Lease.ID, 3)
}

func TestCallersAreNamedWhileTheyCall(t *testing.T) {
	w := newWorld(t)
	named := func() string { return fmt.Sprint(w.calls[len(w.calls)-1].Lease.Callers) }
	w.expect(as(1, "a"), "")
	equal(w, "in the grant", named(), "[a]")
	w.expect(as(1, "b"), "")
	w.runFor(2 * renewalGap)
	equal(w, "soon after a newcomer", named(), "[a b]")
	for range 10 {
		w.expect(as(1, "b"), "")
		w.runFor(leasePeriod / 6)
	}
	equal(w, "after one has left", named(), "[b]")
}

func TestALeaseOutlivesTheControlGroup(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	token := w.last().Lease
	w.control = func(string, *wire.Call) *outcome { return &silence }
	w.runFor(time.Hour)
	w.expect(request(wire.Put), "")
	equal(w, "token", w.last().Lease, token)
	w.expect(as(1, "newcomer"), memory.Unavailable)

	w.refuse(nil)
	w.runFor(DefaultTimeout)
	w.expect(request(wire.Put), "")
	equal(w, "renewed afterwards", w.last().Lease.ID == token.ID && w.last().Lease.LastTick > token.LastTick, true)
}

func TestAnIdleLeaseIsKeptWhileTheControlGroupIsDown(t *testing.T) {
	w := newWorld(t)
	w.expect(as(1, "quiet"), "")
	w.control = func(string, *wire.Call) *outcome { return &silence }
	w.runFor(time.Hour)
	w.expect(as(1, "quiet"), "")

	w.refuse(nil)
	w.runFor(DefaultTimeout + leasePeriod)
	equal(w, "releases once it is back", len(w.callsOf(wire.ReleaseLease)), 1)
}

func TestALapsedTokenIsRenewedIfItsLeaseLives(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.runFor(time.Second)
	w.lapse()
	w.refuse(map[wire.Verb]memory.Code{wire.GrantLease: memory.BelowFloor}) // a drain is under way
	w.expect(request(wire.Put), "")
	equal(w, "lease", w.last().Lease.ID, 1)
}

func TestALapsedLeaseIsReplaced(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.lapse()
	w.refuse(map[wire.Verb]memory.Code{wire.RenewLease: wire.LeaseLapsed})
	w.expect(request(wire.Put), "")
	grants := w.callsOf(wire.GrantLease)
	equal(w, "lease", w.last().Lease.ID, 2)
	equal(w, "the second grant has its own nonce", grants[0].Lease.Nonce != grants[1].Lease.Nonce, true)
}

func TestARepeatedGrantKeepsItsNonce(t *testing.T) {
	w := newWorld(t)
	w.control = func(string, *wire.Call) *outcome { return &brokenConn }
	w.expect(request(wire.Put), memory.Unavailable) // the grant is in doubt, not the write
	w.refuse(nil)
	w.expect(request(wire.Put), "")
	for _, call := range w.calls {
		equal(w, "nonce", call.Lease.Nonce, w.calls[0].Lease.Nonce)
	}
}

func TestEviction(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	unchanged := outcome{reply: wire.Reply{Lease: &wire.Grant{Token: w.last().Lease, Ticks: 24}}}
	w.control = func(string, *wire.Call) *outcome { return &unchanged }
	w.runFor(leasePeriod - time.Second)
	w.expect(request(wire.Put), "") // a granted lease never shrinks

	w.lapse()
	w.refuse(map[wire.Verb]memory.Code{wire.RenewLease: wire.LeaseLapsed, wire.GrantLease: memory.BelowFloor})
	w.expect(request(wire.Put), memory.BelowFloor)
	sent := len(w.attempts)
	w.expect(request(wire.Get), memory.BelowFloor)
	equal(w, "attempts without a lease", len(w.attempts), sent)

	w.refuse(nil) // the raise is withdrawn
	w.expect(request(wire.Get), "")
}

func TestAWriteInDoubtStaysSoWhenItsLeaseIsRefused(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.script(brokenConn, refusal(wire.LeaseLapsed))
	w.refuse(map[wire.Verb]memory.Code{wire.RenewLease: wire.LeaseLapsed, wire.GrantLease: memory.BelowFloor})
	w.expect(request(wire.Put), memory.OutcomeUnknown)
}

func TestCloseEndsCallsAndReleasesEveryLease(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.script(silence)
	w.control = func(_ string, call *wire.Call) *outcome { return new(w.healthyControl(call).delayed(100 * ms)) }
	write, granting := w.start(request(wire.Put)), w.start(as(1, "a"))
	w.runFor(10 * ms)

	closed := false
	w.session.Close(func() { closed = true })
	w.ends(write, memory.OutcomeUnknown)
	w.ends(granting, memory.Unavailable)
	equal(w, "closed", w.runUntil(time.Second, func() bool { return closed }), true)
	equal(w, "releases, with the lease that was on its way", len(w.callsOf(wire.ReleaseLease)), 2)
	w.expect(request(wire.Put), memory.Unavailable)
}

func TestOneRenewalAtATimeWhileACallWaitsForIt(t *testing.T) {
	w := newWorld(t)
	w.expect(as(1, "a"), "")
	w.lapse()
	w.control = func(string, *wire.Call) *outcome { return &silence }
	c := w.session.Start(new(as(1, "a")), func() {})
	for range 4 { // by now the call waits for the lease; then its owner stalls
		c.Poll()
		w.runFor(10 * ms)
	}
	w.runFor(2 * leasePeriod)
	if len(w.calls) > 30 {
		t.Fatalf("%d control calls", len(w.calls))
	}
}

func TestRenewalsAreFewWhileTheControlGroupIsDown(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.refuse(map[wire.Verb]memory.Code{wire.RenewLease: memory.Unavailable})
	w.runFor(time.Minute)
	if renewals := len(w.callsOf(wire.RenewLease)); renewals == 0 || renewals > 60*3*3 {
		t.Errorf("%d renewals in a minute is more than three rounds a second", renewals)
	}
}

func TestASessionTakesNoLeaseBelowItsWindow(t *testing.T) {
	w, oldest := newWorld(t), memory.StoreVersion.OldestFloor()
	floor := wire.FloorStatus{Floor: oldest - 1, Target: oldest, State: wire.Draining}
	w.session.config.Versions.Store = memory.StoreVersion
	w.control = func(_ string, call *wire.Call) *outcome {
		if call.Verb != wire.GetFloor {
			return nil
		}
		return &outcome{reply: wire.Reply{Floor: &floor}}
	}
	if err := w.expect(request(wire.Get), memory.Unavailable).Err(); !strings.Contains(err.Message, "upgrade the nodes first") {
		t.Errorf("the get got %v", err)
	}
	if most := int(DefaultTimeout/renewalGap) + 2; w.lastLease != 0 || len(w.attempts) > 0 || len(w.calls) > most {
		t.Errorf("it has taken %d leases, and made %d attempts and %d calls", w.lastLease, len(w.attempts), len(w.calls))
	}
	floor.State = wire.Fencing
	w.expect(request(wire.Get), "")
}
