package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// retriable returns a function that sends one write under the same idempotency key each time.
func (c *cluster) retriable(op wire.Op) (send func() memory.Code) {
	req := c.newRequest(op)
	req.Fingerprint = 1
	return func() memory.Code {
		c.until("a node serves", func() bool { return c.leader() != nil })
		return c.leader().begin(bytes.Clone(req.Frame()))()
	}
}

func (c *cluster) mustPass(code memory.Code) {
	c.Helper()
	if code != "" {
		c.Fatal(code)
	}
}

func TestTheRetryOfAnEraseThatARepairHasKeptTakesNoLaterPut(t *testing.T) {
	w := newWreck(t, saving("old", "other"))
	clearing := w.retriable(wire.Op{Kind: wire.EraseOwner})
	w.loseAfter(func() { w.mustPass(clearing()) })
	w.repair()
	later := put("later", time.Hour)
	later.IfEpoch = new(uint64(1))
	w.do(later)

	if code := clearing(); code != memory.OutcomeUnknown {
		t.Errorf("the retry gets %q", code)
	}
	w.expect("later", 1)
	w.mustPass(w.retriable(eraseKey("other"))())
	w.mustPass(w.codeOf(w.owner, wire.Op{Kind: wire.EraseOwner}))
	w.expect("later", 0)
}

func TestTheRetryOfAClosingThatARepairHasKeptEndsNoLaterReopening(t *testing.T) {
	w := newWreck(t, saving("old"))
	closing := w.retriable(wire.ClosingErase())
	w.loseAfter(func() { w.mustPass(closing()) })
	w.repair()
	w.mustPass(w.retriable(wire.ClosingErase())()) // the owner is closed, so this can undo nothing
	w.do(wire.Op{Kind: wire.ReopenOwner})

	later := put("later", time.Hour)
	later.IfEpoch = new(uint64(2))
	for range 2 {
		if code := closing(); code != memory.OutcomeUnknown {
			t.Fatalf("the retry gets %q", code)
		}
		w.do(later)
	}
	w.expect("later", 1)
}

func TestTheRetryOfAKeptEraseOfAReKeyedNamespaceTakesNoLaterPut(t *testing.T) {
	w := newWreck(t, func(c *cluster) {
		toFacts := moving([]string{"notes"}, []string{"facts"})
		toFacts.Version = 2
		c.rollBack(toFacts)
	})
	erase := w.retriable(in("notes", wire.Op{Kind: wire.EraseNamespace}))
	w.loseAfter(func() { w.mustPass(erase()) })
	w.repair()
	later := in("notes", put("later", time.Hour))
	later.IfEpoch = new(uint64(1))
	w.do(later)

	if code := erase(); code != memory.OutcomeUnknown {
		t.Errorf("the retry gets %q", code)
	}
}

func TestTheRetryOfAReopeningThatARepairHasKeptEndsNoLaterClosing(t *testing.T) {
	w := newWreck(t, func(c *cluster) { c.do(wire.ClosingErase()) })
	reopening := w.retriable(wire.Op{Kind: wire.ReopenOwner})
	w.loseAfter(func() { w.mustPass(reopening()) })
	w.repair()
	w.do(wire.ClosingErase())

	if code := reopening(); code != memory.OutcomeUnknown {
		t.Errorf("the retry gets %q", code)
	}
	if code := w.codeOf(w.owner, put("late", time.Hour)); code != memory.OwnerClosed {
		t.Errorf("a put gets %q", code)
	}
	w.mustPass(w.codeOf(w.owner, wire.Op{Kind: wire.ReopenOwner}))
}

// The notes of shortened deadlines leave nothing in the state by which a leader could tell.
func TestTheRetryOfALostPutRevivesNoExpiredMemory(t *testing.T) {
	w := newWreck(t, saving())
	save := w.retriable(put("k", time.Hour))
	w.loseAfter(func() {
		w.mustPass(save())
		w.do(touchFor("k", time.Second))
		w.wait(2 * time.Second)
		if found := w.do(get("k")); found.Records.Len() > 0 {
			t.Fatal("it has not expired")
		}
	})
	w.repair()
	_ = save() // it may pass or be refused
	w.expect("k", 0)
}

func TestTheRetryOfALostPutRevivesNoEndedThread(t *testing.T) {
	turn := func(key string, ttl time.Duration) wire.Op {
		op := in("thread", put(key, ttl))
		op.ExpiresWith = new(op.Namespace)
		return op
	}
	w := newWreck(t, saving())
	save := w.retriable(turn("first", time.Hour))
	w.loseAfter(func() {
		w.mustPass(save())
		w.do(turn("last", time.Second))
		w.wait(2 * time.Second)
	})
	w.repair()
	w.wait(wire.DefaultNotAfter)
	if code := save(); code != memory.OutcomeUnknown {
		t.Errorf("the retry gets %q", code)
	}
	w.mustPass(w.retriable(put("other", time.Hour))())
}

func TestTheRetryOfALostTouchUndoesNoShortenedDeadline(t *testing.T) {
	for shortened, inThread := range map[string]bool{"k": false, "another of its thread": true} {
		t.Run(shortened, func(t *testing.T) {
			save := func(key string, ttl time.Duration) wire.Op {
				op := put(key, ttl)
				if inThread {
					op = in("thread", op)
					op.ExpiresWith = new(op.Namespace)
				}
				return op
			}
			first := save("k", time.Hour)
			w := newWreck(t, func(c *cluster) { c.do(first) })
			extend := w.retriable(wire.Op{Kind: wire.Touch, Namespace: first.Namespace, Key: first.Key, Lifetime: first.Lifetime})
			w.loseAfter(func() {
				w.mustPass(extend())
				w.do(save(shortened, 5*time.Minute))
			})
			w.repair()
			w.wait(wire.DefaultNotAfter)
			if code := extend(); code != memory.OutcomeUnknown {
				t.Errorf("the retry gets %q", code)
			}
		})
	}
}

func TestTheRetryOfALostRenewalUndoesNoShortenedDeadline(t *testing.T) {
	if openbug.Reproduces(t, "has moved the deadline") {
		return
	}
	w := newWreck(t, saving("k"))
	renew := w.retriable(renewing("k"))
	var shortened memory.Time
	w.loseAfter(func() {
		w.mustPass(renew())
		shortened = w.do(touchFor("k", time.Minute)).ExpiresAt
	})
	w.repair()
	w.wait(wire.DefaultNotAfter)
	code := renew()
	if later := w.deadlineOf(&wire.Response{Results: []wire.Result{w.do(get("k"))}}).Sub(shortened); later != 0 {
		t.Errorf("the retry gets %q, and has moved the deadline by %v", code, later)
	}
}

func TestRetriesUndoNothingAfterASecondRepair(t *testing.T) {
	w := newWreck(t, saving("old"))
	retries := []func() memory.Code{w.retriable(put("shortened", time.Hour)), w.retriable(put("erased", time.Hour)), w.retriable(eraseKey("old"))}
	w.loseAfter(func() {
		for _, send := range retries {
			w.mustPass(send())
		}
		w.do(touchFor("shortened", time.Second))
		w.do(eraseKey("erased"))
	})
	w.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		return letter.Group == 1 && letter.Topic == wire.OfferTopic
	}
	w.repair()
	w.wait(20 * time.Second)

	// The only voter comes back without its last erase.
	old := w.survivor.disk.Copy()
	w.do(eraseKey("other"))
	w.survivor.kill()
	w.survivor.disk, w.survivor.witness = old, nil
	w.survivor.start()
	w.wait(10 * time.Second)
	w.repair()
	w.wait(wire.DefaultNotAfter)
	later := put("old", time.Hour)
	later.IfEpoch = new(uint64(3))
	w.do(later)

	for i, send := range retries {
		if code := send(); code != memory.OutcomeUnknown {
			t.Errorf("retry %d gets %q", i, code)
		}
	}
	w.mustPass(w.retriable(put("new", time.Hour))())
}
