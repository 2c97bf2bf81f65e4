package transport

import "runtime"

// Go's scheduler has no priorities. If every connection with calls waiting were
// runnable, each step of a Raft round would queue behind them all, and a flooded node
// would lose its leases and elections. So connections take turns at handling calls,
// and wait for those outside the scheduler's queues: in the loop or, while they have a
// goroutine of their own, here. Peers' mail needs no turn.
const (
	turnsPerCore = 4 // more than one, since a handler may wait for a lock or the disk
	callsPerTurn = 16
)

// turns holds a token for each turn that is being taken.
type turns chan struct{}

func newTurns() turns { return make(turns, turnsPerCore*runtime.GOMAXPROCS(0)) }

// A turn is one connection's. It must end before the connection waits for its socket.
type turn struct {
	turns turns
	held  bool
}

// begin comes before each call, and waits for a new turn if one is needed.
func (t *turn) begin() {
	if t.held {
		return
	}
	t.turns <- struct{}{}
	if t.held = true; len(t.turns) > cap(t.turns)/turnsPerCore {
		runtime.Gosched() // every core is taken, so other work goes first
	}
}

// tryBegin is begin, unless that would wait.
func (t *turn) tryBegin() bool {
	select {
	case t.turns <- struct{}{}:
		t.held = true
	default:
	}
	return t.held
}

func (t *turn) end() {
	if t.held {
		t.held = false
		<-t.turns
	}
}
