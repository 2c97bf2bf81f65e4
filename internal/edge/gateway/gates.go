package gateway

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/ration"
)

// maxRequests small requests may be under way. Each may have a lean reply without asking.
const maxRequests = 4096

// grace is for callers that tell how long they wait. After a stall a queue grows for a while,
// as the backlog comes out of the sockets.
const grace = 1500 * time.Millisecond

// gates share out a gateway's processors and memory.
type gates struct {
	cpu *rounds
	// These count bytes.
	requests, replies, embeddings *admit.Gate
	leanBytes                     int64
	strandedRoom                  int64 // half of the requests, which leaves each key some
	// A batch that erases keeps its room while it waits for the backup target. So such batches
	// get only a part of the gate for replies, and of the Room for large ones.
	erasingSmall, erasingLarge *ration.Room

	forShards atomic.Int64 // calls that are among the requests, or wait for a silent shard before those
}

func newGates(memoryBytes int64) *gates {
	return &gates{
		cpu: newRounds(),
		// Requests stay for as long as a node is silent.
		requests: admit.NewGate(admit.Config{
			Now: host.Elapsed, Limit: memoryBytes / 8, OwnerShare: 1.0 / 8, TenantShare: 5.0 / 8, BulkShare: 1.0 / 2,
			Grace: grace, MaxImpatient: maxImpatient * runtime.GOMAXPROCS(0),
		}),
		replies:      admit.NewGate(admit.Config{Now: host.Elapsed, Limit: memoryBytes / 4}),
		embeddings:   admit.NewGate(admit.Config{Now: host.Elapsed, Limit: max(memoryBytes/16, api.MaxBodyBytes)}),
		erasingSmall: ration.NewRoom(memoryBytes / 16),
		erasingLarge: ration.NewRoom(memoryBytes / 32),
		leanBytes:    min(memoryBytes/8/maxRequests, int64(replySizes[0])),
		strandedRoom: max(maxRequests, memoryBytes/8/int64(replySizes[0])) / 2,
	}
}

func (g *gateway) gateStats(yield func(string, admit.Stats) bool) {
	for name, gate := range map[string]*admit.Gate{"cpu": g.gates.cpu.gate, "requests": g.gates.requests, "replies": g.gates.replies, "embeddings": g.gates.embeddings} {
		if !yield(name, gate.Stats()) {
			return
		}
	}
	select {
	case <-g.connected:
		g.client.Gates(yield)
	default:
	}
}

var errNoTurn = (&admit.Refusal{Scope: memory.ServerShare, RetryAfter: time.Second}).Err("this gateway")

// enter waits until the work has entered or is refused, or ctx ends.
func enter(ctx context.Context, gate *admit.Gate, work admit.Work) (admit.Ticket, error) {
	if ticket, ok := gate.TryEnter(work); ok {
		return ticket, nil
	}
	var ticket admit.Ticket
	settled := make(chan *admit.Refusal, 1)
	waiter := gate.Wait(work, func(t admit.Ticket, refusal *admit.Refusal) {
		ticket = t
		settled <- refusal
	})
	var refusal *admit.Refusal
	select {
	case refusal = <-settled:
	case <-ctx.Done():
		if gate.Cancel(waiter) {
			return admit.Ticket{}, errNoTurn
		}
		refusal = <-settled
	}
	if refusal != nil {
		return ticket, refusal.Err("this gateway")
	}
	return ticket, nil
}
