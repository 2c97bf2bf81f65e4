package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/memory"
)

// lateLimit is how long after its end an open loop still sends overdue calls.
// The rest count as unanswered.
const lateLimit = 5 * time.Second

// A phase is one stretch of turns. Its calls are numbered from 0, turn after turn.
type phase struct {
	*Bench
	began  time.Time
	nanos  atomic.Int64 // its length
	offset int          // keeps its draws apart from another phase's
	next   atomic.Int64 // in a closed loop, the first call not yet taken
}

func (b *Bench) newPhase(length time.Duration) *phase {
	b.phases++
	p := &phase{Bench: b, began: time.Now(), offset: b.phases << 40}
	p.nanos.Store(int64(length))
	return p
}

func (p *phase) length() time.Duration { return time.Duration(p.nanos.Load()) }

// end cuts the phase short.
func (p *phase) end() { p.nanos.Store(int64(time.Since(p.began))) }

// timed describes the progress of a phase whose length is known.
func timed(title string, length time.Duration) func() string {
	began := time.Now()
	return func() string { return fmt.Sprintf("%s: %v of %v", title, time.Since(began).Round(time.Second), length) }
}

// drive runs a phase's turns, and returns once none is under way.
func (b *Bench) drive(ctx context.Context, p *phase, progress func() string) *tally {
	tallies := newTallies(b.Concurrency)
	defer b.showProgress(func() string { return fmt.Sprintf("%s, %s", progress(), &b.faults) })()
	var workers sync.WaitGroup
	due := make(chan int)
	for i := range b.Concurrency {
		w := &worker{phase: p, tally: tallies[i%len(tallies)]}
		if b.Rate > 0 {
			workers.Go(func() { w.openLoop(ctx, due) })
		} else {
			workers.Go(func() { w.closedLoop(ctx) })
		}
	}
	sent, perTurn := p.dispatch(ctx, due), b.callsPerTurn()
	workers.Wait()
	total := sum(tallies)
	for call := sent; call < min(p.scheduled(), sent+perTurn); call++ {
		// This call was never sent, nor its like in any later turn.
		total.calls[b.operationOf(call)] += int64((p.scheduled() - call + perTurn - 1) / perTurn)
	}
	return total
}

// scheduled returns the number of calls that an open loop is to make; a closed one has none.
func (p *phase) scheduled() int {
	return int(math.Ceil(p.Rate*p.length().Seconds())) * p.callsPerTurn()
}

func (p *phase) dueAt(call int) time.Time {
	return p.began.Add(time.Duration(float64(call) * float64(time.Second) / (p.Rate * float64(p.callsPerTurn()))))
}

// dispatch hands out calls on an even schedule that waits for no answer. If every
// worker is busy a call goes out late, and its latency includes the wait.
func (p *phase) dispatch(ctx context.Context, due chan<- int) (sent int) {
	defer close(due)
	timer := time.NewTimer(0)
	for ; sent < p.scheduled() && ctx.Err() == nil && time.Since(p.began) < p.length()+lateLimit; sent++ {
		if wait := time.Until(p.dueAt(sent)); wait > 0 {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-ctx.Done():
			}
		}
		due <- sent
	}
	return sent
}

func (c *Config) operationOf(call int) operation {
	switch call %= c.callsPerTurn(); {
	case call < c.Lists:
		return list
	case call < c.Lists+c.Gets:
		return get
	}
	return put
}

// A worker makes one call at a time.
type worker struct {
	*phase
	tally *tally
	page  []Record
}

// closedLoop makes whole turns, each call as soon as the last has returned.
func (w *worker) closedLoop(ctx context.Context) {
	for ctx.Err() == nil && time.Since(w.began) < w.length() {
		end := int(w.next.Add(int64(w.callsPerTurn())))
		for call := end - w.callsPerTurn(); call < end; call++ {
			w.call(ctx, call, time.Now())
		}
	}
}

// openLoop makes the calls that it is handed.
func (w *worker) openLoop(ctx context.Context, due <-chan int) {
	for call := range due {
		w.call(ctx, call, w.dueAt(call))
	}
}

func (w *worker) call(ctx context.Context, call int, intended time.Time) {
	owner := w.owners[w.data.ownerOf(w.offset+call/w.callsPerTurn())]
	var failed, wrong error
	op := w.operationOf(call)
	switch op {
	case list:
		failed, wrong = w.list(ctx, owner)
	case get:
		failed, wrong = w.get(ctx, owner, w.data.draw(getStream, w.offset+call))
	case put:
		failed, wrong = w.put(ctx, owner)
	}
	w.tally.add(op, time.Since(intended), failed == nil, wrong == nil)
	w.faults.noteFailed(failed)
	w.faults.noteWrong(wrong)
}

func (w *worker) list(ctx context.Context, owner *ledger) (failed, wrong error) {
	due, began := owner.beginList()
	if w.page, failed = w.store.List(ctx, owner.owner, w.Namespace, w.ListLimit, w.page[:0]); failed != nil {
		return failed, nil
	}
	defer clear(w.page) // lets go of the reply
	wrong = owner.checkList(due, began, w.page)
	if store, ok := w.store.(Rekeyed); ok && errors.Is(wrong, errForeign) {
		if failed = store.MapBack(ctx, w.page); failed != nil {
			return failed, nil
		}
		wrong = owner.checkList(due, began, w.page)
	}
	return nil, wrong
}

func (w *worker) get(ctx context.Context, owner *ledger, random uint64) (failed, wrong error) {
	seq, due, began := owner.beginGet(random)
	got, found, failed := w.store.Get(ctx, owner.name(seq))
	if failed != nil {
		return failed, nil
	}
	return nil, owner.checkGet(seq, due, began, &got, found)
}

func (w *worker) put(ctx context.Context, owner *ledger) (failed, wrong error) {
	write := owner.beginWrite()
	revision, failed := w.store.Put(ctx, owner.record(write.seq))
	if failed == nil {
		return nil, owner.checkWrite(write, revision)
	}
	if code := memory.CodeOf(failed); code == "" || code == memory.OutcomeUnknown {
		return failed, nil
	}
	return failed, owner.checkRefusal(write)
}
