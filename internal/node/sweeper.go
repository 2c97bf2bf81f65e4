package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// sweepEvery is how often a shard's leader looks for dead rows while it finds none.
const sweepEvery = 400 * time.Millisecond

// No purge covers an erase until its shard has been swept clean once. So a sweep
// is late once the shard has not been clean for this share of Config.PurgeWithin.
const sweepsWithin = 32

// sweepLag is how long ago the leader last knew that no dead row was left.
func (s *shardGroup) sweepLag(now time.Duration) time.Duration {
	return min(s.node.clock.Present(now).Sub(s.state.Swept()), now-s.cleanAt)
}

// sweepRows deletes dead rows in batches.
func (n *Node) sweepRows(now time.Duration) {
	n.sweeper.next(n, now, func(s *shardGroup) bool {
		if s.reviewWaits() {
			return false
		}
		urgency := admit.UrgencyOf(s.sweepLag(now), n.purgeShare(sweepsWithin))
		batch, rows := s.nextSweep(n.pacer.Rows(admit.Sweep, urgency, shard.SweepRows, now), now)
		return batch != nil && n.sweeper.log(s, urgency, rows, batch, now, func(result *applied) {
			if result == nil || result.Rows == 0 { // which earns no rest, and may have changed nothing
				s.sweepAt = max(s.sweepAt, now+TickEvery)
			}
			if s.sweptDeadRun {
				s.deadRun = wire.RowRef{}
				if result != nil {
					s.deadRun = result.DeadRun
				}
			}
		})
	})
}

// nextSweep takes turns between a run of dead rows that a read has met, whose own turn may be
// minutes away, and the rows that are due. Only those may fill more than one entry.
func (s *shardGroup) nextSweep(allowed int, now time.Duration) (batch []*wire.Entry, rows int) {
	n, hasDeadRun := s.node, s.deadRun.Revision != 0
	if rows = min(allowed, admit.MaxGrowth*shard.SweepRows); now >= s.sweepAt && (s.sweptDeadRun || !hasDeadRun) {
		due := false
		n.stop(n.read(func(r kv.Reader) error {
			due = s.state.NextSweep(r, n.clock.Present(now), rows) != nil
			return nil
		}))
		switch {
		case s.mayConvert(now) && n.pacer.Admits(s.replica.Voters, now):
			batch = append(batch, shard.Convert(rows))
		case due || n.clock.Present(now).Sub(s.state.Swept()) > s.logsCleanEvery(): // or only to log that nothing is left
			batch = append(batch, shard.Sweep(rows))
		default:
			s.cleanAt, s.sweepAt = now, now+sweepEvery
		}
		for due && len(batch) < allowed/rows {
			batch = append(batch, shard.Sweep(rows))
		}
	}
	if s.sweptDeadRun = batch == nil && hasDeadRun; s.sweptDeadRun {
		batch = append(batch, shard.SweepDeadRun(s.deadRun, rows))
	}
	return batch, len(batch) * rows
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
