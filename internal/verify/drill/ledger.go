package drill

import (
	"bytes"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A ledger is the history of the round under way.
type ledger struct {
	clock clock

	mu      sync.Mutex
	history check.History
}

func (l *ledger) addCall(call check.Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.history.Calls = append(l.history.Calls, call)
}

// addStep keeps only the first and the last of a run of polls that say the same.
// The two bound the change on either side, and the rest would pile up.
func (l *ledger) addStep(step check.Step) {
	l.mu.Lock()
	defer l.mu.Unlock()
	steps := l.history.Steps
	if n := len(steps); n >= 2 && sameNews(steps[n-2], step) && sameNews(steps[n-1], step) {
		steps[n-1] = step
	} else {
		l.history.Steps = append(l.history.Steps, step)
	}
}

func sameNews(a, b check.Step) bool {
	x, y := a.Reply, b.Reply
	return bytes.Equal(wire.JSON(a.Call), wire.JSON(b.Call)) &&
		(x.Floor != nil && y.Floor != nil && x.Floor.State == y.Floor.State ||
			x.Migration != nil && y.Migration != nil && x.Migration.State == y.Migration.State ||
			x.Policy != nil && y.Policy != nil && x.Policy.State == y.Policy.State)
}

// beginFault opens a span that lasts until the returned function is called.
func (l *ledger) beginFault(kind check.FaultKind, target string) (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := len(l.history.Faults)
	l.history.Faults = append(l.history.Faults, check.Fault{Kind: kind, Target: target, Start: l.clock.now(), End: check.Never})
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.history.Faults[i].End = l.clock.now()
	}
}

func (l *ledger) addFault(fault check.Fault) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.history.Faults = append(l.history.Faults, fault)
}

// count returns how many of the calls so far match.
func (l *ledger) count(match func(*check.Call) bool) (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.history.Calls {
		if match(&l.history.Calls[i]) {
			n++
		}
	}
	return n
}

// close ends the round. The admin steps carry over, since floors, names and
// policies outlast a round's owners.
func (l *ledger) close() *check.History {
	l.mu.Lock()
	defer l.mu.Unlock()
	history := l.history
	l.history = check.History{Steps: slices.Clone(history.Steps)}
	return &history
}
