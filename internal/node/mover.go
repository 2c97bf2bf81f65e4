package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// Rows in one batch of a migration. Small batches keep writes from queueing
// behind them.
const (
	pacedBatch       = 64
	unthrottledBatch = 256
	growthStep       = 0.25 // of the usual size
)

type mover struct {
	roundRobin
	// Of the last batch:
	phase  wire.Phase
	growth float64
}

// moveRows paces the open migration.
func (n *Node) moveRows(now time.Duration) {
	view := n.view.Load()
	if view == nil || view.Orders.Migration == nil || view.Orders.Migration.Paused {
		return
	}
	order := view.Orders.Migration
	batch, rate := pacedBatch, cmp.Or(order.RowsPerSecond, wire.DefaultRowsPerSecond)
	if order.Phase != wire.Move && order.Phase != wire.Restore {
		// These passes only look at rows.
		batch *= barrier.LooksPerRow
		rate *= barrier.LooksPerRow
	} else if rate < 0 {
		batch = unthrottledBatch
	}
	usual := batch
	if batch = n.mover.share.batch(usual); rate > 0 {
		// It grows only as far as the pace needs.
		batch = min(batch, max(usual, int(float64(rate)*n.mover.share.took.Seconds())), rate)
	}

	n.mover.next(n, now, func(s *shardGroup) bool {
		if order.Phase == wire.Move && s.anyLacksSpace() { // it leaves a copy of each row in quarantine
			return false
		}
		if order.Phase == wire.Restore && s.anyIsCramped() {
			return false
		}
		// A batch grows slowly, so that a follower can say that it lags before it gets one that stops it for long.
		growth := n.mover.growth + growthStep
		if s.drag(now) > 0 || n.mover.phase != order.Phase {
			growth = 1
		}
		rows := min(batch, int(growth*float64(usual)))
		e := s.state.NextMigrate(rows)
		return e != nil && n.mover.admits(s, now) && s.chore(e, now, &n.mover.busy, func(result *applied) {
			n.mover.growth, n.mover.phase = float64(rows)/float64(usual), order.Phase
			n.batchMoved(result, rate, now)
		})
	})
}

// batchMoved sets the time of the next batch. A paced migration keeps to its
// rate, and gives way to other traffic for up to twice as long as its batch took.
func (n *Node) batchMoved(result *applied, rate int, began time.Duration) {
	m, now := &n.mover, n.host.Elapsed()
	rest := m.share.restAfter(result, now-began, 2)
	if result == nil || rate < 0 {
		return
	}
	// A batch that began late lets the next begin early.
	onSchedule := max(m.nextAt, began-TickEvery) + time.Duration(result.Rows)*time.Second/time.Duration(rate)
	m.nextAt = max(onSchedule, now+rest)
	sched.Wake(n.loop, m.nextAt)
}
