package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// serveInOrder has the leader take a millisecond for each call. A put then waits for its commit.
func (w *world) serveInOrder(commit time.Duration) {
	w.expect(request(wire.Get), "")
	w.down["n2"], w.down["n3"] = redirect(1), redirect(1)
	var free time.Duration
	w.data = func(a attempt) outcome {
		o := serve(a, "fresh")
		o.reply.(*wire.Response).Timed, o.reply.(*wire.Response).Waited = true, max(free-w.now, 0)
		free = max(free, w.now) + ms
		if a.Writes() {
			return o.delayed(free - w.now + commit)
		}
		return o.delayed(free - w.now)
	}
}

// startThen runs a request whose caller waits for a second, and calls served if it ends well.
func (w *world) startThen(owner string, kind wire.OpKind, served func()) {
	r, ended := request(kind), false
	r.Owner = owner
	var c *Call
	poll := func() {
		w.after(0, func() {
			if ended {
				return
			}
			if ended = c.Poll(); ended && c.Err() == nil {
				served()
			}
		})
	}
	c = w.session.Start(&r, poll)
	c.Within(time.Second)
	poll()
}

// floodWithTurns offers 1,000 a second, which is twice what the leader can serve. It counts the last two seconds.
func (w *world) floodWithTurns(meanwhile func(step int)) (reads, puts int) {
	for step := range 5000 {
		if step == 3000 {
			reads, puts = 0, 0
		}
		owner := fmt.Sprint(step % 200)
		w.startThen(owner, wire.Get, func() {
			reads++
			w.startThen(owner, wire.Put, func() { puts++ })
		})
		meanwhile(step)
		w.runFor(ms)
	}
	return reads, puts
}

func TestAFloodOfTurnsWastesNoReads(t *testing.T) {
	w := newWorld(t)
	w.serveInOrder(100 * ms)
	if reads, puts := w.floodWithTurns(func(int) {}); puts < 950 {
		t.Errorf("%d of a possible 1,000 turns are finished, for %d reads", puts, reads)
	}
}

func TestSequelsThatWaitForASlowDiskKeepNoReadOut(t *testing.T) {
	w := newWorld(t)
	w.serveInOrder(900 * ms)
	served := 0
	w.floodWithTurns(func(step int) {
		if step >= 3000 && step%20 == 0 {
			w.startThen(fmt.Sprint("quiet", step), wire.Get, func() { served++ })
		}
	})
	w.runFor(time.Second)
	equal(w, "reads of quiet owners", served, 100)
}

func TestAServedReadGetsOnePutPastASpentBudget(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	w.spendBudget(request(wire.Put))
	w.expect(request(wire.Put), memory.Overloaded) // a read of calm times is not remembered
	w.expect(Request{Owner: "another", Ops: request(wire.Get).Ops}, "")
	w.expect(request(wire.Put), memory.Overloaded)
	w.expect(request(wire.Get), "")
	w.expect(request(wire.Put), "")
	w.expect(request(wire.Put), memory.Overloaded)
}

func TestServedReadsAreRememberedWithinBounds(t *testing.T) {
	var s sequels
	claims := func(owner memory.Hash, now time.Duration) (count int) {
		for s.claim(owner, now) != ungated {
			count++
		}
		return count
	}
	for range 10 * maxSequels {
		for owner := range byte(3) {
			s.allow(memory.Hash{owner}, shortRead, 0)
		}
	}
	got := []int{claims(memory.Hash{0}, 0), claims(memory.Hash{1}, sequelsLast), claims(memory.Hash{2}, 2*sequelsLast)}
	if want := []int{maxSequels, maxSequels, 0}; !slices.Equal(got, want) {
		t.Errorf("got %v sequels, want %v", got, want)
	}
	for i := range 3 * maxSequelOwners {
		s.allow(memory.Hash{byte(i), byte(i >> 8)}, shortRead, 2*sequelsLast)
	}
	if owners := len(s.newer) + len(s.older); owners > 2*maxSequelOwners {
		t.Errorf("%d owners are remembered", owners)
	}
}
