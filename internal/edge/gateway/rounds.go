package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/io/host"
)

// roundCost is what one processor is given in a round, which is about 3 ms of work.
const roundCost = 32

// longestRound ends one that has stayed small, so that an idle gateway holds nothing.
const longestRound = 100 * time.Millisecond

// maxImpatient is for each processor too. Every call that waits makes its caller open another
// connection, which costs more than the call, so a flood must not get far before it is shed.
const maxImpatient = 1024

// rounds share out the processors. Left to itself, a flood would queue in Go's scheduler, which
// knows no tenants and refuses nobody. So only a round's work is let in at a time. A round ends when
// an alarm that is set to go off at once has come through the poller. That is when a processor
// has run out of work, and the sockets that were ready have had their turn.
//
// So no limit has to be found: with time to spare a round takes microseconds, and calls that
// wait for a node keep nobody out.
type rounds struct {
	gate  *admit.Gate
	alarm host.Alarm

	mu      sync.Mutex
	tickets []admit.Ticket // of this round
	kept    int64          // what they hold
	ending  bool
}

func newRounds() *rounds {
	return &rounds{gate: newCPUGate(runtime.GOMAXPROCS(0)), alarm: host.NewAlarm()}
}

func newCPUGate(cores int) *admit.Gate {
	return admit.NewGate(admit.Config{Now: host.Elapsed, Limit: roundCost * int64(cores), BulkShare: 0.25, Grace: grace, MaxImpatient: maxImpatient * cores})
}

// run must outlast all calls of enter.
func (r *rounds) run(ctx context.Context) { r.alarm.Run(ctx, r.end) }

// enter returns an empty ticket if the round has taken it over.
func (r *rounds) enter(ctx context.Context, d *demand) (admit.Ticket, error) {
	cost := min(d.cpuCost(), roundCost/2) // which fits beside what has entered idly, and may stay for long
	if ticket, ok := r.gate.EnterIdle(d.class, cost); ok {
		return ticket, nil
	}
	ticket, err := enter(ctx, r.gate, d.work(d.class, cost))
	if err == nil && d.class != admit.Bulk {
		r.takeOver(&ticket, d.class)
	}
	return ticket, err
}

// pacer returns a function that has new connections take turns with calls. A thousand at once would hold all those up for 100 ms.
func (r *rounds) pacer(ctx context.Context) func() {
	const inATurn = 24
	accepted := 0
	return func() {
		if accepted++; accepted%inATurn == 0 {
			ticket, _ := enter(ctx, r.gate, admit.Work{Class: admit.Control, Cost: roundCost / 4}) // if it is refused, it goes unpaced
			r.takeOver(&ticket, admit.Control)
		}
	}
}

// decoded follows enter. Bulk work keeps its ticket until then, since Go polls in between work that takes over 10 ms.
func (r *rounds) decoded(ticket *admit.Ticket, d *demand) {
	if d.class == admit.Bulk {
		r.takeOver(ticket, d.class)
	}
}

// takeOver lets a round go on until somebody may have to wait, or for longestRound.
func (r *rounds) takeOver(ticket *admit.Ticket, class admit.Class) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tickets, r.kept = append(r.tickets, *ticket), r.kept+ticket.Cost()
	*ticket = admit.Ticket{}
	if !r.ending && (class == admit.Bulk || r.kept > r.gate.Limit()/4) {
		r.ending = true
		r.alarm.Set(0)
	} else if len(r.tickets) == 1 {
		r.alarm.Set(longestRound)
	}
}

func (r *rounds) end() {
	r.mu.Lock()
	tickets := r.tickets
	r.tickets, r.kept, r.ending = nil, 0, false
	r.mu.Unlock()
	for i := range tickets {
		tickets[i].Leave()
	}
}
