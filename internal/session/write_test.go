package session

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestWhatBecomesOfAWrite(t *testing.T) {
	const unknown = memory.OutcomeUnknown
	garbage := outcome{reply: []byte{0xff}}
	pastRate := outcome{reply: &wire.Response{Err: &memory.Error{Code: wire.RateLimited, Scope: memory.KeyRate, RetryAfter: 500 * ms}, Timed: true}}
	for _, test := range []struct {
		name   string
		script []outcome
		want   memory.Code
	}{
		{"served at once", []outcome{served}, ""},
		{"every passing refusal is retried", []outcome{
			refusedDial, redirect(0), refusal(memory.Unavailable), refusal(memory.Overloaded),
			refusal(wire.Misrouted), refusal(wire.LeaseLapsed), served,
		}, ""},
		{"never sent", []outcome{refusedDial}, memory.Unavailable},
		{"no leader", []outcome{redirect(0)}, memory.Unavailable},
		{"always misrouted", []outcome{refusal(wire.Misrouted)}, memory.Unavailable},
		{"always overloaded", []outcome{refusal(memory.Overloaded)}, memory.Overloaded},
		{"refused", []outcome{refusal(memory.ExpiryRequired)}, memory.ExpiryRequired},
		{"refused after attempts that did not apply", []outcome{refusedDial, redirect(3), refusal(memory.BelowFloor)}, memory.BelowFloor},
		{"past its key's rate", []outcome{pastRate, served}, memory.Overloaded},
		{"too late by default", []outcome{refusal(wire.TooLate)}, memory.Unavailable},

		{"doubt, then the remembered result", []outcome{brokenConn, refusal(unknown), silence, garbage, served}, ""},
		{"doubt, then the remembered refusal", []outcome{brokenConn, settled(memory.RevisionMismatch)}, memory.RevisionMismatch},
		{"doubt, then a refusal that every attempt gets", []outcome{brokenConn, refusal(memory.ExpiryRequired)}, memory.ExpiryRequired},
		{"doubt, then past its key's rate for a while", []outcome{brokenConn, pastRate, served}, ""},
		{"doubt, then past its key's rate for good", []outcome{brokenConn, pastRate}, unknown},
		{"doubt, then no node", []outcome{brokenConn, refusedDial}, unknown},
		{"doubt, then fenced", []outcome{brokenConn, refusal(memory.BelowFloor)}, unknown},
		{"doubt, then too late", []outcome{brokenConn, refusal(wire.TooLate)}, unknown},
		{"doubt, then overloaded", []outcome{brokenConn, refusal(memory.Overloaded)}, unknown},
		{"the node's doubt, then fenced", []outcome{refusal(unknown), refusal(memory.BelowFloor)}, unknown},
		{"garbage, then fenced", []outcome{garbage, refusal(memory.BelowFloor)}, unknown},
		{"too few results, then fenced", []outcome{{reply: &wire.Response{}}, refusal(memory.BelowFloor)}, unknown},
		{"silence, then fenced", []outcome{silence, refusal(memory.BelowFloor)}, unknown},
		{"a want of the floor overtakes an attempt", []outcome{redirect(0).delayed(900 * ms), refusal(memory.NeedsFloor)}, memory.NeedsFloor},
		{"silence, then a want of the floor", []outcome{silence, refusal(memory.NeedsFloor)}, unknown},
		{"silence", []outcome{silence}, unknown},
		{"a late refusal lifts the doubt", []outcome{redirect(0).delayed(900 * ms), redirect(0)}, memory.Unavailable},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := newWorld(t)
			w.script(test.script...)
			w.expect(request(wire.Put), test.want)
			first := w.attempts[0]
			for _, a := range w.attempts {
				if a.ID != first.ID || a.NotAfter != first.NotAfter || a.ID == (memory.Hash{}) {
					t.Fatalf("attempts differ: %v until %v, then %v until %v", first.ID, first.NotAfter, a.ID, a.NotAfter)
				}
			}
			if len(w.attempts) > 150 {
				t.Fatalf("%d attempts is no backoff", len(w.attempts))
			}
		})
	}
}

func TestADeadNodeDelaysNoResendToAnother(t *testing.T) {
	w := newWorld(t)
	w.down["n2"], w.down["n3"] = silence, redirect(0)
	began, lostAt := w.now, time.Duration(0)
	w.data = func(a attempt) outcome {
		switch {
		case a.at < began+5*time.Second:
			return redirect(0)
		case lostAt == 0:
			lostAt = a.at
			return silence
		}
		return serve(a, "")
	}
	w.expect(request(wire.Put), "")
	if waited := w.now - lostAt; waited > 2*firstResend {
		t.Fatalf("one lost attempt cost %v", waited)
	}
}

func TestAReadIsNeverInDoubt(t *testing.T) {
	w := newWorld(t)
	w.script(brokenConn, silence, refusal(memory.BelowFloor))
	w.expect(request(wire.Get), memory.BelowFloor)
	w.script(silence)
	began := w.now
	w.expect(request(wire.Get), memory.Unavailable)
	equal(w, "gave up after", w.now-began, DefaultTimeout)
}

func TestAWriteMayBeUnhurried(t *testing.T) {
	w := newWorld(t)
	w.script(served)
	put := request(wire.Put)
	put.Unhurried = true
	w.expect(put, "")
	equal(w, "sent as unhurried", w.attempts[0].Unhurried, true)
}

func TestAbort(t *testing.T) {
	for name, test := range map[string]struct {
		kind  wire.OpKind
		meets outcome
		want  memory.Code
	}{
		"write in flight":  {wire.Put, silence, memory.OutcomeUnknown},
		"write never sent": {wire.Put, refusedDial, memory.Unavailable},
		"read in flight":   {wire.Get, silence, memory.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.script(test.meets)
			c := w.start(request(test.kind))
			w.runUntil(time.Minute, func() bool { return len(w.attempts) >= 3 && len(w.events) == 0 })
			c.Abort()
			w.ends(c, test.want)
			sent := len(w.attempts)
			w.runFor(time.Minute)
			equal(w, "attempts after the abort", len(w.attempts), sent)
		})
	}
}

func TestNotAfterIsOnTheClustersClock(t *testing.T) {
	w := newWorld(t)
	near := func(want memory.Time) {
		t.Helper()
		if off := w.last().NotAfter.Sub(want).Abs(); off > 5*ms {
			t.Fatalf("not-after is %s off", off)
		}
	}
	began := w.now
	w.expect(request(wire.Put), "")
	near(genesis.Add(began + wire.DefaultNotAfter))

	// The nodes' time moves, and a quick reply says so. A slow one takes nothing back.
	for _, delay := range []time.Duration{ms, 200 * ms} {
		w.data = func(a attempt) outcome {
			o := serve(a, "")
			o.reply.(*wire.Response).Now = genesis.Add(w.now + time.Minute)
			return o.delayed(delay)
		}
		w.expect(request(wire.Put), "")
	}
	began = w.now
	w.expect(request(wire.Put), "")
	near(genesis.Add(began + time.Minute + wire.DefaultNotAfter))
}

func TestTheCallersNotAfter(t *testing.T) {
	w := newWorld(t)
	r := request(wire.Put)
	r.NotAfter = genesis // long past, but only the node knows whether the id is remembered
	w.script(served, refusal(wire.TooLate))
	w.expect(r, "")
	w.expect(r, memory.Conflict)
	equal(w, "not-after", w.last().NotAfter, genesis)
}

func TestALateRepeatConfirmsNoRenewalUnlessItsCallerSetTheTime(t *testing.T) {
	w := newWorld(t)
	r := request(wire.Put)
	r.IdempotencyKey, r.Ops = "once", append(r.Ops, wire.Op{Kind: wire.Get, Key: "k", Renew: true})
	w.expect(r, "")
	w.data = func(a attempt) outcome {
		o := serve(a, "")
		o.reply.(*wire.Response).Now = a.NotAfter + 1
		return o
	}
	w.expect(r, memory.OutcomeUnknown)
	r.NotAfter = genesis
	w.expect(r, "")
}

func TestIdempotencyKey(t *testing.T) {
	w := newWorld(t)
	send := func(key, value string) attempt {
		r := request(wire.Put)
		r.IdempotencyKey, r.Ops[0].Value = key, []byte(value)
		w.expect(r, "")
		return w.last()
	}
	first, repeat, changed, other := send("a", "1"), send("a", "1"), send("a", "2"), send("b", "1")
	equal(w, "a repeat has the same id", repeat.ID, first.ID)
	equal(w, "and fingerprint", repeat.Fingerprint, first.Fingerprint)
	equal(w, "a changed request has the same id", changed.ID, first.ID)
	equal(w, "and another fingerprint", changed.Fingerprint != first.Fingerprint, true)
	equal(w, "another key has another id", other.ID != first.ID, true)
	unkeyed := send("", "1")
	equal(w, "without a key, ids differ", send("", "1").ID != unkeyed.ID, true)
	equal(w, "and have no fingerprint", w.last().Fingerprint, 0)

	r := request(wire.Put)
	r.IdempotencyKey = "a"
	w.script(refusedDial)
	if err := w.expect(r, memory.Unavailable).Err(); !strings.Contains(err.Message, "an earlier one") {
		t.Fatalf("the error does not warn of the first request: %v", err)
	}
}

func TestWhatNoNodeCouldReadIsRefusedAtOnce(t *testing.T) {
	w := newWorld(t)
	huge := request(wire.Put)
	huge.Ops[0].Value = make([]byte, wire.MaxRequestBytes+1)
	w.expect(huge, memory.TooLarge)
	huge.Ops[0].Value = huge.Ops[0].Value[:memory.MaxValueBytes+1]
	w.expect(huge, memory.TooLarge)
	w.expect(Request{Owner: "ada", Ops: make([]wire.Op, wire.MaxOps+1)}, memory.TooLarge)
	w.expect(request(), memory.InvalidRequest)
	equal(w, "attempts", len(w.attempts), 0)
}
