package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/verify/ledger"
)

// lateLimit is how long after its end an open loop still begins overdue turns.
// The rest count as unanswered.
const lateLimit = 2 * time.Second

// A driver makes one process's turns.
type driver struct {
	*data
	store   Store
	process int
	sleep   func(time.Duration)
	observe func(collection, *ledger.Call) // keeps nothing of the call
	faults  *faults

	phases int
	lastID atomic.Uint64
	newest []atomic.Uint64 // by owner: the latest of its turns' records that this process has met
	older  [][]ledger.ID   // by owner: some of its turns' records that were alive as the phase began
}

// A phase is one stretch of turns.
type phase struct {
	*driver
	Load
	ctx   context.Context
	tally *tally
	turns sync.Pool
}

// drive makes turns from now until the load's duration is over or stop is closed,
// and returns once none is under way.
func (d *driver) drive(ctx context.Context, load Load, stop <-chan struct{}) *tally {
	if d.phases++; d.newest == nil {
		d.newest = make([]atomic.Uint64, d.Owners)
	}
	p := &phase{driver: d, Load: load, ctx: ctx, tally: newTally()}
	p.turns.New = func() any { return &turn{phase: p, reads: make([]read, load.Lists+load.Gets)} }
	began := d.now()
	running := func(at ledger.Moment) bool {
		select {
		case <-stop:
			return false
		default:
			return at < began+load.Duration && ctx.Err() == nil
		}
	}
	var turns sync.WaitGroup
	if load.Rate > 0 {
		p.openLoop(began, running, &turns)
	} else {
		for i := range load.Concurrency {
			turns.Go(func() {
				for random := p.newRandom(i); running(d.now()); {
					p.drawTurn(random).take(d.now())
				}
			})
		}
	}
	turns.Wait()
	return p.tally
}

func (p *phase) newRandom(worker int) *rand.Rand {
	return rand.New(rand.NewPCG(p.Seed, uint64(p.phases<<40|worker*maxProcesses|p.process)))
}

// openLoop begins turns at Poisson times that wait for no answer. If too many are
// under way a turn begins late, and its latency includes the wait.
func (p *phase) openLoop(due ledger.Moment, running func(ledger.Moment) bool, turns *sync.WaitGroup) {
	random, slots, giveUpAt := p.newRandom(0), make(chan struct{}, p.Concurrency), due+p.Duration+lateLimit
	arrivals := p.newRandom(1) // apart from the draws, whose number depends on the store's answers
	for {
		if due += time.Duration(arrivals.ExpFloat64() / p.Rate * float64(time.Second)); !running(due) {
			return
		}
		now := p.now()
		if now > giveUpAt {
			p.tally.addUnsent(&p.Load)
			continue
		}
		t, due := p.drawTurn(random), due
		if due > now {
			p.sleep(due - now)
		}
		slots <- struct{}{}
		turns.Go(func() {
			t.take(due)
			<-slots
		})
	}
}

// nextID returns an id above all that this process has used.
func (d *driver) nextID() ledger.ID {
	for {
		last := d.lastID.Load()
		if id := max(uint64(d.putID(d.now(), d.process)), last+maxProcesses); d.lastID.CompareAndSwap(last, id) {
			return ledger.ID(id)
		}
	}
}
