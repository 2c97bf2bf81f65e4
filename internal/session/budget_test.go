package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// spendBudget leaves no balance and no place in line for calls like this one.
func (w *world) spendBudget(r Request) {
	c := w.session.Start(&r, func() {})
	accounts := c.job.(*dataJob).accounts(c, "n1")
	w.session.retries.Refused(w.now, memory.OwnerShare, accounts[:]...)
	for range 200 {
		_, _ = w.session.retries.Take(w.now, time.Hour, accounts[:]...)
	}
}

func TestAFloodOfRefusedPutsIsHeldBackAlone(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Put), "")
	w.data = func(a attempt) outcome {
		if a.Owner == "noisy" && a.Ops[0].Kind == wire.Put {
			return refusal(memory.Overloaded)
		}
		return serve(a, "fresh")
	}
	noisy := func(kind wire.OpKind) Request { return Request{Owner: "noisy", Ops: []wire.Op{{Kind: kind}}} }
	for range 2000 {
		w.start(noisy(wire.Put))
		w.runFor(ms)
	}
	if len(w.attempts) > 200 {
		t.Errorf("2,000 puts in 2 s made %d attempts", len(w.attempts))
	}
	began := w.now
	for _, r := range []Request{request(wire.Put), noisy(wire.Get), noisy(wire.EraseKey)} {
		w.expect(r, "")
	}
	if w.now-began > 50*ms {
		t.Errorf("other calls waited for %v", w.now-began)
	}
}

func TestASpentBudgetStopsNoRepeatRedirectFailoverOrReRead(t *testing.T) {
	for name, each := range map[string]struct {
		kind     wire.OpKind
		outcomes []outcome
	}{
		"in doubt": {wire.Put, []outcome{brokenConn, refusal(memory.Overloaded), refusal(memory.Overloaded), served}},
		"redirect": {wire.Put, []outcome{redirect(2), served}},
		"failover": {wire.Put, []outcome{refusedDial, refusal(memory.Unavailable), served}},
		"lapse":    {wire.Get, []outcome{{reply: &wire.Response{Results: make([]wire.Result, 1)}}, served}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.script(each.outcomes...)
			scripted := w.data
			w.data = func(a attempt) outcome { w.spendBudget(request(each.kind)); return scripted(a) }
			if w.expect(request(each.kind), ""); len(w.attempts) != len(each.outcomes) || w.now-w.attempts[0].at > 100*ms {
				t.Errorf("%d attempts took %v", len(w.attempts), w.now-w.attempts[0].at)
			}
		})
	}
}

func TestOnlyTheOutermostClientRetriesAfterOverload(t *testing.T) {
	for kind, attempts := range map[wire.OpKind]int{wire.Get: 1, wire.Put: 1, wire.EraseKey: 2} {
		w := newWorld(t)
		w.script(refusal(memory.Overloaded), served)
		w.begin(func(wake func()) *Call { return w.session.Start(new(request(kind)), wake).Relayed(w.now, 0) })
		if w.runFor(time.Second); len(w.attempts) != attempts {
			t.Errorf("%v: %d attempts, want %d", kind, len(w.attempts), attempts)
		}
	}
}

func TestOneKeysRefusalsHoldBackNoOtherKey(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Put), "")
	w.spendBudget(request(wire.Put))
	w.expect(request(wire.Put), memory.Overloaded)
	w.ends(w.begin(func(wake func()) *Call { return w.session.Start(new(request(wire.Put)), wake).As(&wire.Credential{1}) }), "")
}

// Every write from Python or TypeScript has an idempotency key.
func TestARefusalKeepsItsScopeAndAdvice(t *testing.T) {
	for _, key := range []string{"", "key"} {
		for _, advice := range []time.Duration{time.Hour, time.Second} { // it ends at once, or when its time is up
			w, put := newWorld(t), request(wire.Put)
			w.data = func(attempt) outcome {
				return outcome{reply: &wire.Response{Timed: true, Err: &memory.Error{Code: memory.Overloaded, Scope: memory.TenantShare, RetryAfter: advice}}}
			}
			put.IdempotencyKey = key
			if err := w.expect(put, memory.Overloaded).Err(); err.Scope != memory.TenantShare || err.RetryAfter != advice {
				t.Errorf("with key %q: %#v", key, err)
			}
		}
	}
}
