package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
)

// No purge covers an erase until its shard has been swept clean once. Writers can have many
// batches in the log, so a shard that falls behind leaves the node's turns, and sweeps in
// rounds of many batches, without a rest. If that is not enough, it takes no puts until it is clean.
const (
	// Shares of Config.PurgeWithin.
	hurriesAfter = 32
	refusesAfter = 16 // of hurrying

	// A write may wait behind one round, whose rows may be colder than the last.
	roundWork    = 100 * time.Millisecond
	maxRoundRows = 16 << 10
)

var errUnswept = memory.Errorf(memory.Overloaded,
	"this shard takes no puts until it has deleted its expired and erased records, which come faster than it can; try again shortly")

// sweepLag is how long ago the leader last knew that no dead row was left.
func (s *shardGroup) sweepLag(now time.Duration) time.Duration {
	return min(s.node.clock.Present(now).Sub(s.state.Swept()), now-s.cleanAt)
}

func (s *shardGroup) outrunsSweeper(now time.Duration) bool {
	return s.hurriedAt != 0 && now-s.hurriedAt > s.node.purgeShare(refusesAfter)
}

// leftWork reports whether a sweep that was logged at a time has applied, and more are needed.
func (s *shardGroup) leftWork(result *applied, logged memory.Time) bool {
	return result != nil && s.state.Swept() < logged && !s.state.Closed()
}

// hurryIfBehind follows a sweep that has left work.
func (s *shardGroup) hurryIfBehind(last *applied, now time.Duration) {
	if s.hurriedAt == 0 && s.sweepLag(now) > s.node.purgeShare(hurriesAfter) {
		s.hurriedAt = now
		s.sweepRound(last, now)
	}
}

// sweepRound logs as many batches like the last as make a round, once that has finished applying.
func (s *shardGroup) sweepRound(last *applied, now time.Duration) {
	rows := min(max(last.Rows, shard.SweepRows), maxGrowth*shard.SweepRows)
	batches := min(1+int(roundWork/max(last.took, 1)), maxRoundRows/rows)
	s.node.loop.At(now, func(now time.Duration) {
		waiting := 0
		for range batches {
			e := shard.Sweep(rows)
			if s.reviewWaits() || !s.chore(e, now, new(bool), func(result *applied) {
				if waiting--; waiting > 0 {
					return
				}
				if s.leftWork(result, e.Time) {
					s.sweepRound(result, s.node.host.Elapsed())
				} else {
					s.hurriedAt = 0
				}
			}) {
				break
			}
			waiting++
		}
		if waiting == 0 {
			s.hurriedAt = 0
		}
	})
}
