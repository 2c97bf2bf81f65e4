package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// sweepEvery is how often a shard's leader looks for dead rows while it finds none.
const sweepEvery = 400 * time.Millisecond

// sweepRows deletes dead rows in batches. It rests for up to as long as each batch
// took, so a mass expiry gives way to other traffic.
func (n *Node) sweepRows(now time.Duration) {
	n.reads.TidySketches(now)
	if !n.sweeper.busy && now >= n.sweeper.nextAt {
		n.measureRoom(now)
	}
	n.sweeper.next(n, now, func(s *shardGroup) bool {
		if s.reviewWaits() {
			return false
		}
		e := s.nextSweep(now)
		return s.chore(e, now, &n.sweeper.busy, func(result *applied) {
			finished := n.host.Elapsed()
			n.sweeper.nextAt = finished + n.sweeper.share.restAfter(result, finished-now, 1)
			sched.Wake(n.loop, n.sweeper.nextAt)
			if s.sweptDeadRun {
				s.deadRun = wire.RowRef{}
				if result != nil {
					s.deadRun = result.DeadRun
				}
			} else if s.leftWork(result, e.Time) {
				s.hurryIfBehind(result, finished)
			}
		})
	})
}

// nextSweep takes turns between a run of dead rows that a read has met, whose own turn may be
// minutes away, and the rows that are due.
func (s *shardGroup) nextSweep(now time.Duration) (e *wire.Entry) {
	hasDeadRun, rows := s.deadRun.Revision != 0, s.node.sweeper.share.batch(shard.SweepRows)
	if now >= s.sweepAt && (s.sweptDeadRun || !hasDeadRun) {
		s.node.stop(s.node.read(func(r kv.Reader) error {
			e = s.state.NextSweep(r, s.node.clock.Present(now), rows)
			return nil
		}))
		switch {
		case s.mayConvert(now) && s.node.sweeper.admits(s, now):
			e = shard.Convert(rows)
		case e == nil && s.node.clock.Present(now).Sub(s.state.Swept()) > s.logsCleanEvery():
			e = shard.Sweep(rows) // only to log that nothing is left
		case e == nil:
			s.cleanAt, s.sweepAt = now, now+sweepEvery
		}
	}
	if s.sweptDeadRun = e == nil && hasDeadRun; s.sweptDeadRun {
		return shard.SweepDeadRun(s.deadRun, rows)
	}
	return e
}

// logsCleanEvery is short while a replica needs room, since rows lapse only by the logged time.
func (s *shardGroup) logsCleanEvery() time.Duration {
	if s.anyLacksSpace() {
		return min(s.node.purgeShare(sweepsEvery), fullPassRest/2)
	}
	return s.node.purgeShare(sweepsEvery)
}

// noteDeadRun keeps to one run of dead rows at a time. Reads will meet the others again.
func (s *shardGroup) noteDeadRun(deadRun wire.RowRef) {
	if s.deadRun.Revision == 0 {
		s.deadRun = deadRun
	}
}
