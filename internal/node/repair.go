package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is a survivor's part in the repair of its shard. Package repair has the whole.

type repairing struct {
	move    wire.MoveID   // that orders it
	since   time.Duration // this process has known of that
	busy    bool
	retryAt time.Duration
	problem string

	missed     []backup.Note // while it catches up
	missedFor  uint64        // the count of that repair
	catchingUp bool          // an entry is in the log
}

// surveyShards calls done with what a repair would get from each replica. It changes nothing.
func (n *Node) surveyShards(ids []wire.GroupID, done func([]wire.Salvage)) {
	var found []wire.Salvage
	owed := 1
	answered := func() {
		if owed--; owed == 0 {
			done(found)
		}
	}
	for _, id := range ids {
		s := (*n.shards.Load())[id]
		if s == nil || n.view.Load() == nil {
			continue
		}
		owed++
		s.salvage((*backup.Watch).Missed, func(state *shard.State, missed *backup.Missed, err error) {
			salvage := wire.Salvage{Shard: id, Time: state.Time()}
			if state.Repairing() {
				salvage.Time = state.Repaired().LostAfter
			}
			if state.Founded() {
				salvage.Range = state.Range()
			}
			if err != nil {
				salvage.Refusal = err.Error()
			} else {
				salvage.Missed = len(missed.Notes)
			}
			found = append(found, salvage)
			answered()
		})
	}
	answered()
}

var errStillApplying = errors.New("the replica is still applying its log; try again")

// salvage reads what the replica has missed, and proves that it can take that on.
func (s *shardGroup) salvage(read func(*backup.Watch, backup.Bucket) (*backup.Missed, error), done func(*shard.State, *backup.Missed, error)) {
	n, state := s.node, s.state
	orders := &n.view.Load().Orders
	if err := state.CheckSalvage(orders); err != nil {
		done(state, nil, err)
		return
	}
	var missed *backup.Missed
	watch := state.Watch(state.Journal())
	n.atTarget(watch.Stream.Location, orders.Backup.Identity, func(b backup.Bucket) (err error) {
		missed, err = read(watch, b)
		return err
	}, func(err error, _ time.Duration) {
		switch in := s.snapshots.incoming; {
		case err != nil:
			err = fmt.Errorf("at the backup target: %w", err)
		case n.group(s.id) != s.group || s.state != state || s.replica.Applying() || in != nil && in.whole:
			err = errStillApplying
		default:
			err = state.CheckMissed(missed)
		}
		done(state, missed, err)
	})
}

// keepOwnTail keeps a repeated repair from losing puts. An old disk also learns that it is the only voter, but its tail was never its own.
func (s *shardGroup) keepOwnTail() {
	listed := s.listed
	if listed == nil || listed.Repairs == 0 {
		return
	}
	mapIsCurrent := s.replica.Version <= wire.After(wire.MoveID(listed.Changed))
	if mapIsCurrent && s.state.Repaired().Count == listed.Repairs {
		s.node.stop(s.replica.ApplyOwnTail())
	}
}

// followRepair founds the shard anew, if the map says that this replica is to.
func (s *shardGroup) followRepair(now time.Duration) {
	n, listed, r := s.node, s.listed, &s.repairing
	if listed == nil || !listed.UnderRepair() || listed.Move.Voters[0] != n.cfg.ID || s.replica.Version >= wire.After(listed.Move.ID) {
		return
	}
	if r.move != listed.Move.ID {
		r.move, r.since = listed.Move.ID, now
	}
	if r.busy || now < max(r.retryAt, r.since+shard.RepairWait) {
		return
	}
	r.busy = true
	reclaim := func(w *backup.Watch, b backup.Bucket) (*backup.Missed, error) { return w.Reclaim(b, listed.Repairs) }
	s.salvage(reclaim, func(state *shard.State, missed *backup.Missed, err error) {
		now := n.host.Elapsed()
		present := n.clock.Present(now)
		r.busy, r.retryAt = false, now+evidence.Retry
		switch {
		case err != nil:
			r.problem = err.Error()
		case state.Range() != listed.Range:
			r.problem = "the replica has split since it was chosen"
		case present == 0:
			r.problem = n.clock.Refusal().Message
		case s.move() != nil && s.move().ID == listed.Move.ID && s.replica.Version < wire.After(listed.Move.ID):
			e := shard.BeginRepair(listed.Repairs, n.cfg.ID, listed.Move.Repair.Holders, missed)
			e.Time, r.problem = present, ""
			n.cfg.Logger.Warn("repairs a shard from this replica alone", "group", s.id, "puts_lost_after", state.Time(), "missed_notes", len(missed.Notes))
			n.stop(s.refound(listed, e, now))
		}
	})
}

func (s *shardGroup) refound(listed *wire.Shard, e *wire.Entry, now time.Duration) error {
	s.touch()
	s.stopSending()
	s.node.transfers.receiver.Overtake(s.id, wire.RepairedAt(listed.Repairs).Index)
	s.dropIncoming()
	defer s.noteTerm(now)
	return s.replica.Refound(wire.After(listed.Move.ID), wire.RepairedAt(listed.Repairs), codec.Append(nil, e), now)
}

// catchUp is all that the leader of a shard under repair does.
func (s *shardGroup) catchUp(now time.Duration) {
	r := &s.repairing
	if !s.state.Repairing() {
		r.missed = nil
		return
	}
	if r.catchingUp || !s.replica.Ready() {
		return
	}
	if s.state.OwesFork() {
		s.evidence.Ship(now)
		return
	}
	if count := s.state.Repaired().Count; r.missedFor != count {
		r.missedFor = count
		s.node.stop(s.node.read(func(reader kv.Reader) (err error) {
			r.missed, err = s.state.MissedNotes(reader)
			return err
		}))
	}
	if s.node.err == nil {
		s.chore(s.state.NextCatchUp(r.missed), now, &r.catchingUp, func(*applied) { s.node.loop.At(now, s.catchUp) })
	}
}

// repairState is nil for a shard that has never needed one.
func (g *group) repairState() *wire.RepairState {
	s, isShard := g.machine.(*shardGroup)
	if !isShard {
		return nil
	}
	last := s.state.Repaired()
	state := wire.RepairState{Finished: last.Count, Problem: s.repairing.problem, Stranded: s.replica.Stranded()}
	if last.Count > 0 {
		state.Last = wire.Salvage{Shard: s.id, Range: s.state.Range(), Time: last.LostAfter, Missed: last.Missed}
	}
	if s.state.Repairing() {
		state.Finished--
	}
	if state == (wire.RepairState{}) {
		return nil
	}
	return &state
}

// catchesUp keeps a repair from being reported as over. By the end of that, its beginning is synced.
func (g *group) catchesUp() bool {
	s, isShard := g.machine.(*shardGroup)
	return isShard && s.state.Repairing()
}
