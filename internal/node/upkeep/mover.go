package upkeep

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	leastBatch = 64 // rows
	// A batch that its pace spreads over more time than this would be a needless burst.
	batchSpans = 100 * time.Millisecond
	// So many rows are inspected for each that the pace lets move.
	inspectedPerRow = 32
	// A migration is ending on a node once at most one replica in so many has work left.
	endingPart = 6
)

type mover struct {
	rota
	dueAt      time.Duration // the next batch, by the migration's pace
	took       time.Duration // the last one
	inspecting bool
	ahead      map[wire.GroupID]shard.Lookahead // of each shard's last inspection

	// As of the last tick:
	leaders     []wire.NodeID // one for each shard here that has work left
	portion     float64       // the shards that the node leads, over those that it would if all led alike
	portionLeft float64       // the same, among those that have work left
}

// Rekeying reports whether a migration has work left in some shard here.
func (k *Keeper) Rekeying() bool { return len(k.mover.leaders) > 0 }

// RekeyEnding reports whether it has ended in nearly all, as it does while a very large owner is left.
func (k *Keeper) RekeyEnding() bool {
	return k.Rekeying() && len(k.mover.leaders)*endingPart <= len(k.replicas)
}

// Allowance is what the node tells a leader. That goes by its shards here, and is enough for one that it may yet get.
func (k *Keeper) Allowance(leader wire.NodeID, now time.Duration) admit.Allowance {
	its, all := k.mover.ledBy(leader), max(len(k.mover.leaders), 1)
	return k.cfg.Pacer.Allowance(k.rekeyCores()*float64(its)/float64(all), now)
}

// ledBy counts a leader's shards here that have work left, and returns at least one.
func (m *mover) ledBy(leader wire.NodeID) (shards int) {
	for _, id := range m.leaders {
		if id == leader {
			shards++
		}
	}
	return max(shards, 1)
}

// rekeyCores is what a node at leisure gives a re-key: half of its cores beyond two, and at least one.
func (k *Keeper) rekeyCores() float64 { return max(float64(k.cfg.Cores-2)/2, 1) }

func (k *Keeper) shareOutRekey(now time.Duration) {
	m := &k.mover
	m.leaders = m.leaders[:0]
	replicas := k.awake
	if slices.ContainsFunc(replicas, (*Replica).migrating) {
		replicas = k.replicas // only then does the portion count
	}
	var led, due, dueLeft float64
	for r := range shardsAmong(replicas) {
		leader, chance := r.group.Replica().Leader(now), 1/float64(len(r.group.Replica().Voters))
		if due += chance; leader == k.cfg.ID {
			led++
		}
		if r.shard.State().Migrating() {
			m.leaders, dueLeft = append(m.leaders, leader), dueLeft+chance
		}
	}
	m.portion, m.portionLeft = led/max(due, 1), 1
	if dueLeft > 0 {
		m.portionLeft = float64(m.ledBy(k.cfg.ID)) / dueLeft
	}
	k.cfg.Pacer.Allows(k.cfg.ID, k.Allowance(k.cfg.ID, now))
}

func (r *Replica) migrating() bool { return r.shard != nil && r.shard.State().Migrating() }

// moveRows works on the open migration, as fast as its pace and every voter allow.
func (k *Keeper) moveRows(now time.Duration) {
	m, order := &k.mover, k.node.Migration()
	if order == nil || order.Paused || m.inspecting || now < m.dueAt {
		return
	}
	rate, soonest := k.pace(order, now), sched.Never
	m.next(k, now, func(r *Replica) bool {
		switch allowedAt := k.cfg.Pacer.AllowedAt(r.group.Replica().Voters); {
		case !r.shard.State().Migrating():
		case r.shard.State().Inspects() && (!r.atDeadRow || !m.ahead[r.id].Clears(r.shard.State())):
			r.inspect(rate*inspectedPerRow, now)
			return true
		case order.Phase == wire.Move && r.shard.Space().AnyLacksSpace(), order.Phase == wire.Restore && r.shard.Space().AnyOverBudget():
		case now < allowedAt:
			soonest = min(soonest, allowedAt)
		case order.Phase == wire.Move, order.Phase == wire.Restore:
			return r.logBatch(leastBatch, rate, now)
		default: // these passes only look at rows
			return r.logBatch(leastBatch*barrier.LooksPerRow, rate*barrier.LooksPerRow, now)
		}
		return false
	})
	if soonest < m.lookAt {
		m.lookAt = soonest
		sched.Wake(k.cfg.Loop, soonest)
	}
}

// pace returns the rows a second that the node may move, or a negative number if there is no limit.
func (k *Keeper) pace(order *wire.MigrationOrder, now time.Duration) int {
	// Where leaders have gathered, the node has the pace of those that have given them up too.
	portion := max(k.mover.portion, 1)
	if order.RowsPerSecond == 0 {
		// By default it also has the pace of those that have ended, so the last shard's voters work as all did before.
		return k.cfg.Pacer.RekeyPace(max(portion, k.mover.portionLeft), now)
	}
	return int(float64(order.RowsPerSecond) * portion)
}

// logBatch takes the least number of rows, and a rate that is negative if there is none.
func (r *Replica) logBatch(rows, rate int, now time.Duration) bool {
	k, m, voters := r.keeper, &r.keeper.mover, r.group.Replica().Voters
	least := rows
	if k.cfg.Pacer.Drag(now, voters...) == 0 {
		rows = k.cfg.Pacer.RekeyRows(least, voters, m.ledBy(k.cfg.ID))
	}
	if rate > 0 {
		rows = min(rows, max(least, int(float64(rate)*max(m.took, batchSpans).Seconds())), max(rate, barrier.RowsBeforeProof+1))
	}
	batch := []*wire.Entry{r.shard.State().NextMigrate(rows)}
	logged := k.cfg.Pacer.Admits(voters, now) && m.log(r, admit.Unhurried, rows, batch, now, func(result *shard.Outcome) {
		if m.took = k.cfg.Loop.Now() - now; result != nil {
			m.charge(result.Rows-rows, rate)
		}
		sched.Wake(k.cfg.Loop, m.dueAt)
	})
	if logged {
		r.atDeadRow = false
		k.cfg.Pacer.Charge(voters, rows, now)
		m.begin(now)
		m.charge(rows, rate)
		sched.Wake(k.cfg.Loop, max(m.dueAt, k.cfg.Pacer.AllowedAt([]wire.NodeID{k.cfg.ID})))
	}
	return logged
}

// begin lets the next batch begin early if this one began late, though not by much.
func (m *mover) begin(now time.Duration) { m.dueAt = max(m.dueAt, now-moment) }

// charge keeps a migration to its pace, if it has one.
func (m *mover) charge(rows, rate int) {
	if rate > 0 {
		m.dueAt += time.Duration(rows) * time.Second / time.Duration(rate)
	}
}
