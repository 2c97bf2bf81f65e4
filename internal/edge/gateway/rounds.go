package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/io/host"
)

// roundCost is the most that one processor is given in a round, which is about 5 ms of work.
// A key gets half of that in a class, so that another's call seldom has to wait for the next round.
const roundCost = 48

// largestCost fits into a key's share until the round is due to end, and beside what has entered idly, which may stay for long.
const largestCost = roundCost / 4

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
	gate   *admit.Gate
	alarm  host.Alarm
	stalls admit.Stalls

	mu      sync.Mutex
	tickets []admit.Ticket // of this round
	kept    int64          // what they hold
	ending  bool
}

func newRounds() *rounds {
	r := &rounds{alarm: host.NewAlarm()}
	r.gate = newCPUGate(runtime.GOMAXPROCS(0), &r.stalls)
	return r
}

func newCPUGate(cores int, stalls *admit.Stalls) *admit.Gate {
	return admit.NewGate(admit.Config{
		Now: host.Elapsed, Limit: roundCost * int64(cores), TenantShare: 1.0 / 2, BulkShare: 1.0 / 8,
		Grace: grace, Stalls: stalls, Brisk: true, MaxImpatient: maxImpatient * cores,
	})
}

// run must outlast all calls of enter.
func (r *rounds) run(ctx context.Context) { r.alarm.Run(ctx, r.end) }

// enter returns an empty ticket if the round has taken it over.
func (r *rounds) enter(ctx context.Context, d *demand) (admit.Ticket, error) {
	cost := min(d.cpuCost(), largestCost)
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
	const inATurn = 48
	accepted := 0
	return func() {
		if accepted++; accepted%inATurn == 0 {
			r.takeTurn(ctx, admit.Work{Class: admit.Control, Cost: largestCost})
		}
	}
}

// paceBody has large bodies that arrive together read in turns. Each takes a millisecond or more for a megabyte.
func (r *rounds) paceBody(ctx context.Context) {
	r.takeTurn(ctx, admit.Work{Class: admit.Bulk, Tenant: "arriving", Cost: roundCost / 8})
}

// seeOff has a connection whose caller has hung up wait for a turn. To end it costs as much as a call, and those that time out do so together.
func (r *rounds) seeOff(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	r.takeTurn(ctx, admit.Work{Class: admit.Control, Tenant: "gone"})
}

// takeTurn is for work that goes ahead even if it is refused.
func (r *rounds) takeTurn(ctx context.Context, work admit.Work) {
	ticket, _ := enter(ctx, r.gate, work)
	r.takeOver(&ticket, work.Class)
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
