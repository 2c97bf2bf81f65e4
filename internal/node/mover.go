package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// Rows in one batch of a migration. Small batches keep writes from queueing
// behind them.
const (
	pacedBatch       = 64
	unthrottledBatch = 256
)

type mover struct {
	rota
	dueAt time.Duration // the next batch, by the migration's pace
	took  time.Duration // the last one
}

// moveRows works on the open migration, as fast as its pace and the pacer both allow.
func (n *Node) moveRows(now time.Duration) {
	m, view := &n.mover, n.view.Load()
	if view == nil || view.Orders.Migration == nil || view.Orders.Migration.Paused || now < m.dueAt {
		return
	}
	order := view.Orders.Migration
	usual, rate := pacedBatch, cmp.Or(order.RowsPerSecond, wire.DefaultRowsPerSecond)
	if order.Phase != wire.Move && order.Phase != wire.Restore {
		// These passes only look at rows.
		usual *= barrier.LooksPerRow
		rate *= barrier.LooksPerRow
	} else if rate < 0 {
		usual = unthrottledBatch
	}
	m.next(n, now, func(s *shardGroup) bool {
		if order.Phase == wire.Move && s.anyLacksSpace() { // it leaves a copy of each row in quarantine
			return false
		}
		if order.Phase == wire.Restore && s.anyIsCramped() {
			return false
		}
		rows := usual
		if n.pacer.Drag(now, s.replica.Voters...) == 0 {
			rows = n.pacer.Rows(admit.Rekey, admit.Unhurried, usual, now)
		}
		if rate > 0 { // it grows only as far as the pace needs
			rows = min(rows, max(usual, int(float64(rate)*m.took.Seconds())), rate)
		}
		e := s.state.NextMigrate(rows)
		logged := e != nil && n.pacer.Admits(s.replica.Voters, now) && m.log(s, admit.Unhurried, rows, []*wire.Entry{e}, now, func(result *applied) {
			if m.took = n.loop.Now() - now; result != nil {
				m.charge(n.loop, result.Rows-rows, rate)
			}
		})
		if logged {
			m.dueAt = max(m.dueAt, now-TickEvery) // a batch that began late lets the next begin early
			m.charge(n.loop, rows, rate)
		}
		return logged
	})
}

// charge keeps a migration to its pace, if it has one.
func (m *mover) charge(loop sched.Loop, rows, rate int) {
	if rate > 0 && rows != 0 {
		m.dueAt += time.Duration(rows) * time.Second / time.Duration(rate)
		sched.Wake(loop, m.dueAt)
	}
}
