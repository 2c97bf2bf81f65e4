package drill

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// A route is a way to the store: the Go client, or HTTP through a gateway.
type route interface {
	// send makes a call and runs stamp on each reply. It returns results only if
	// they were still valid after the last stamp. So a time taken in stamp is one
	// at which they could be handed on, wherever the process was paused.
	send(ctx context.Context, call *workload.Call, stamp func()) ([]check.Result, error)
	close()
}

// callTimeout is longer than the client's own, so it ends only calls to a silent gateway.
const callTimeout = 15 * time.Second

// A caller makes one process's calls and records them.
type caller struct {
	clock clock
	route route
	// record gets each call's outcome. It gets a write or a renewal before it is sent as well,
	// with an unknown outcome, in case the process dies.
	record func(serial int, call check.Call)
	// inHand, if set, runs between a read's reply and its use.
	inHand func()

	mu      sync.Mutex
	process *workload.Process
	serial  int
}

// A draw picks a process's next call.
type draw func(*workload.Process) *workload.Call

func (c *caller) do(ctx context.Context, next draw) (*workload.Call, check.Call) {
	c.mu.Lock()
	call, start := next(c.process), c.clock.now()
	begun := c.process.Begin(call, start)
	c.serial++
	serial := c.serial
	c.mu.Unlock()
	if writes(call) || slices.ContainsFunc(call.Ops, func(op wire.Op) bool { return op.Renew }) {
		c.record(serial, begun)
	}

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var end check.Time
	results, err := c.route.send(ctx, call, func() {
		if c.inHand != nil && !writes(call) {
			c.inHand()
		}
		end = c.clock.now()
	})
	if err != nil {
		end = c.clock.now()
	}

	c.mu.Lock()
	event := c.process.Finish(call, start, end, results, err)
	c.mu.Unlock()
	c.record(serial, event)
	return call, event
}

func writes(call *workload.Call) bool {
	return slices.ContainsFunc(call.Ops, func(op wire.Op) bool { return op.Kind.Writes() })
}

// unserved reports whether a call ended for want of a working store, rather than
// with a result or a refusal on its merits.
func unserved(code memory.Code) bool {
	return code == memory.Unavailable || code == memory.Overloaded || code == memory.OutcomeUnknown
}
