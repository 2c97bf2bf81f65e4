package upkeep

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard"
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

	inspecting bool
}

// moveRows works on the open migration, as fast as its pace and the pacer both allow.
func (k *Keeper) moveRows(now time.Duration) {
	m, order := &k.mover, k.node.Migration()
	if order == nil || order.Paused || m.inspecting || now < m.dueAt {
		return
	}
	usual, rate := pacedBatch, cmp.Or(order.RowsPerSecond, wire.DefaultRowsPerSecond)
	if order.Phase != wire.Move && order.Phase != wire.Restore {
		// These passes only look at rows.
		usual *= barrier.LooksPerRow
		rate *= barrier.LooksPerRow
	} else if rate < 0 {
		usual = unthrottledBatch
	}
	m.next(k, now, func(r *Replica) bool {
		if r.shard.State().Inspects() && !r.atDeadRow {
			r.inspect(rate, now)
			return true
		}
		if order.Phase == wire.Move && r.shard.AnyLacksSpace() { // it leaves a copy of each row in quarantine
			return false
		}
		if order.Phase == wire.Restore && r.shard.AnyIsCramped() {
			return false
		}
		rows := usual
		if k.cfg.Pacer.Drag(now, r.group.Replica().Voters...) == 0 {
			rows = k.cfg.Pacer.Rows(admit.Rekey, admit.Unhurried, usual, now)
		}
		if rate > 0 { // it grows only as far as the pace needs
			rows = min(rows, max(usual, int(float64(rate)*m.took.Seconds())), rate)
		}
		e := r.shard.State().NextMigrate(rows)
		logged := e != nil && k.cfg.Pacer.Admits(r.group.Replica().Voters, now) && m.log(r, admit.Unhurried, rows, []*wire.Entry{e}, now, func(result *shard.Outcome) {
			if m.took = k.cfg.Loop.Now() - now; result != nil {
				m.charge(result.Rows-rows, rate)
				sched.Wake(k.cfg.Loop, m.dueAt)
			}
		})
		if logged {
			r.atDeadRow = false
			m.begin(now)
			m.charge(rows, rate)
			sched.Wake(k.cfg.Loop, m.dueAt)
		}
		return logged
	})
}

// begin lets the next batch begin early if this one began late, though not by much.
func (m *mover) begin(now time.Duration) { m.dueAt = max(m.dueAt, now-moment) }

// charge keeps a migration to its pace, if it has one.
func (m *mover) charge(rows, rate int) {
	if rate > 0 {
		m.dueAt += time.Duration(rows) * time.Second / time.Duration(rate)
	}
}
