package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// Rows in one batch of a migration. Small batches keep writes from queueing
// behind them.
const (
	pacedBatch       = 64
	unthrottledBatch = 256
)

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
	if rate > 0 {
		batch = min(batch, rate)
	}

	n.mover.next(n, now, func(s *shardGroup) bool {
		return n.mover.start(s, s.state.NextMigrate(batch), now, func(result *applied) { n.batchMoved(result, rate, now) })
	})
}

// batchMoved sets the time of the next batch. A paced migration keeps to its
// rate, and also rests for twice as long as its batch took. A batch takes longer
// the busier the replicas are, so the migration gives way to other traffic.
func (n *Node) batchMoved(result *applied, rate int, began time.Duration) {
	if result == nil || rate < 0 {
		return
	}
	m, now := &n.mover, n.host.Elapsed()
	// A batch that began late lets the next begin early.
	onSchedule := max(m.nextAt, began-TickEvery) + time.Duration(result.Rows)*time.Second/time.Duration(rate)
	m.nextAt = max(onSchedule, now+min(2*(now-began), time.Second))
	n.timers.wake(m.nextAt)
}
