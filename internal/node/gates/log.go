// Package gates decides which writes enter the logs of the shards that a node leads.
//
// A log is first come, first served, and all of a node's logs share its loop, its disk and its
// links. So they are kept short, and writes wait before them, where they can take fair turns.
package gates

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

// Costs and limits are in bytes.
const (
	// rowBytes is what it costs to store a row and to sweep it, whatever its size.
	rowBytes = 1 << 10

	leastBytes, mostBytes = 256 << 10, 16 << 20
	stuckBytes            = 1 << 20
)

const (
	// Small writes may queue in the logs for this long, which keeps their syncs well filled.
	targetQueue = 25 * time.Millisecond
	// A queue before them may stand for this long, as it does after a failover.
	grace = time.Second
	// A shard is stuck if its oldest entry has waited for stuckAfter, and stuckTimes as long as others take.
	stuckAfter = 100 * time.Millisecond
	stuckTimes = 4
	// A disk that has become slower is believed in about so many ticks.
	unqueuedTicks = 32
)

// Classify returns the class of a request with a body of so many bytes.
func Classify(ops []wire.Op, bytes int) admit.Class {
	class := admit.Read
	for i := range ops {
		if kind := ops[i].Kind; kind.Erases() && class == admit.Read {
			class = admit.Control
		} else if kind.Writes() && !kind.Erases() {
			class = admit.Write
		}
	}
	if class != admit.Control && bytes > admit.BulkBytes || class == admit.Write && wire.Bulk(ops) {
		return admit.Bulk
	}
	return class
}

// Cost returns that of a write with so many operations, which stores up to so many bytes.
func Cost(class admit.Class, ops, bytes int) int64 {
	if class != admit.Bulk { // a touch seldom stores all that it might
		bytes = min(bytes, ops*admit.BulkBytes)
	}
	return int64(bytes + ops*rowBytes)
}

// Logs is the gates that a node's shards share. It belongs to the loop, but tickets may leave from anywhere.
type Logs struct {
	// Small has a limit that follows how long its writes queue. Slow followers and a late write-back
	// both show there, since a replica that is behind withholds its acknowledgements.
	Small *admit.Gate
	// Bulk has the room that other requests can spare.
	Bulk *admit.Gate

	now      func() time.Duration
	unqueued time.Duration // what a commit takes by itself
	quickest time.Duration // commit, in the latest tick that had any
	sampled  bool          // in this tick
}

// NewLogs returns gates that are wide open.
func NewLogs(now func() time.Duration) *Logs {
	return &Logs{
		now:   now,
		Small: admit.NewGate(admit.Config{Now: now, Limit: mostBytes, Least: leastBytes, Target: targetQueue, Grace: grace}),
		Bulk:  admit.NewGate(admit.Config{Now: now, Limit: mostBytes}),
	}
}

// Tick takes what a commit needs for its syncs and trips, and the part of its time that the node can spare.
func (l *Logs) Tick(unqueued time.Duration, spare float64) {
	// On a busy node syncs queue too, so the lowest figures count most.
	l.unqueued = cmp.Or(l.unqueued, unqueued)
	l.unqueued, l.sampled = min(unqueued, l.unqueued+(unqueued-l.unqueued)/unqueuedTicks), false
	l.Bulk.SetLimit(max(int64(spare*spare*mostBytes), leastBytes)) // a little room already keeps the node busy
	l.Small.Expire()
}

// Committed takes note of how long a write was in its log, and reports whether it was a small one that queued there.
func (l *Logs) Committed(class admit.Class, took time.Duration) (delayed bool) {
	if !l.sampled || took < l.quickest {
		l.quickest, l.sampled = took, true
	}
	if class == admit.Bulk {
		return false
	}
	queued := max(took-l.unqueued, 0)
	l.Small.Observe(queued)
	return queued > targetQueue
}

// A Log is one shard's way into Logs. While the shard is stuck it has a gate
// of its own instead, so that it holds no room which others could use.
type Log struct {
	shared *Logs
	own    *admit.Gate // nil until it is first stuck
	stuck  bool
}

// NewLog returns that of a shard that is well.
func (l *Logs) NewLog() *Log { return &Log{shared: l} }

// Gate returns the one that a write must pass now.
func (l *Log) Gate(class admit.Class) *admit.Gate {
	switch {
	case l.stuck:
		return l.own
	case class == admit.Bulk:
		return l.shared.Bulk
	}
	return l.shared.Small
}

// Stuck reports what the last Tick found.
func (l *Log) Stuck() bool { return l.stuck }

// Tick takes how long the shard's oldest entry has waited. If it reports
// that the shard has become stuck, the writes in its log must give up their tickets.
func (l *Log) Tick(oldest time.Duration) (becameStuck bool) {
	was := l.stuck
	if l.stuck = oldest > stuckAfter+stuckTimes*l.shared.quickest; l.own != nil {
		l.own.Expire()
	} else if l.stuck {
		l.own = admit.NewGate(admit.Config{Now: l.shared.now, Limit: stuckBytes, BulkShare: 0.5})
	}
	return l.stuck && !was
}
