package node

import (
	"cmp"
	"maps"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/apply"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/node/gates"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/store/horizon"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A shardGroup is one shard on this node.
type shardGroup struct {
	*group
	gate *gates.Log

	reads *read.Shard
	state *shard.State // the loop's; what reads see may be a job ahead

	applier *apply.Shard
	writes  *write.Shard

	ledTerm        uint64        // whose replies it has yet to bequeath, or zero
	rulesChangedAt time.Duration // when a fence or policy was last applied
	ordering       bool          // each of these two has an entry in the log
	advancingTime  bool
	needTime       []func(advanced bool) // reads that wait for the next TimeEntry

	evidence   *evidence.Shipper
	largeReads shard.LargeReads
	repairing  repairing

	restoreSeen  atomic.Pointer[restoreSeen]
	repairsBegun atomic.Uint64 // as the backup target shows, if this replica has missed one
}

func (n *Node) openShard(id wire.GroupID, roster wire.Roster, diskCurrent bool) error {
	s := new(shardGroup)
	s.reads, s.gate = n.reads.NewShard(), n.admission.logs.NewLog()
	s.evidence = evidence.NewShipper(s, n.loop, n.cfg.ID, n.cfg.Logger, &n.lookout)
	s.writes = n.writes.NewShard(s, s, s.reads, s.evidence)
	s.applier = n.appliers.NewShard(id, s)
	s.group = n.newGroup(id, s)
	if err := s.start(roster, diskCurrent); err != nil {
		return err
	}
	shards := maps.Clone(*n.shards.Load())
	shards[id] = s
	n.shards.Store(&shards)
	return nil
}

// discard ends a batch that has failed. A read error comes first, as the cause.
func discard(b kv.Batch, err error) error {
	return cmp.Or(b.Discard(), err)
}

func (s *shardGroup) load(r kv.Reader) error {
	next, err := shard.Load(r, s.id, s.node.cfg.StoreVersion)
	return s.adopt(next, func() error { return err })
}

// clear leaves the shard unfounded, for any read that was confirmed long ago.
func (s *shardGroup) clear(b kv.Batch) error {
	defer s.evidence.Settle()
	return s.adopt(shard.Unfounded(s.id, s.node.cfg.StoreVersion), b.Commit)
}

// adopt takes on the next state, together with the writes that commit makes.
func (s *shardGroup) adopt(next *shard.State, commit func() error) error {
	if err := s.reads.Commit(next, commit); err != nil {
		return err
	}
	s.adopted(next)
	return s.node.markFloor(next.StoreFence()) // a shard's log may bring it before a view does
}

func (s *shardGroup) adopted(next *shard.State) {
	s.state = next
	s.evidence.Adopted(next)
	s.upkeep.Adopted(next)
	s.noteRestore()
}

func (s *shardGroup) snapshot() kv.Snapshot {
	if !s.state.Founded() {
		return s.node.keys.Snapshot() // it has no range yet, and no rows
	}
	return packed.Logical(s.node.store.SnapshotToScrub(s.state.Range()), s.state.Time())
}

func (s *shardGroup) spans(r kv.Reader) []kv.Span { return s.state.Spans(r) }

func (s *shardGroup) lead(now time.Duration) {
	s.writes.Review()
	if s.state.Repairing() {
		s.catchUp(now)
		return
	}
	s.followOrders(now)
	s.followSplit(now)
	s.evidence.Ship(now)
}

// followOrders logs whatever the control group has ordered and the shard lacks.
func (s *shardGroup) followOrders(now time.Duration) {
	if s.ordering || !s.replica.Ready() {
		return
	}
	var e *wire.Entry
	if view := s.node.view.Load(); s.state.Founded() {
		e = s.state.NextOrder(&view.Orders)
	} else if places, ok := view.Map.FoundingRange(s.id); ok {
		e = wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: places, Hasher: view.Map.Hasher, Fences: view.Orders.Fences, Replicas: s.replica.Members()})
	}
	s.chore(e, now, &s.ordering, func(*applied) { s.node.loop.At(now, s.followOrders) })
}

// advanceTime calls done once the logged time has reached present, or cannot.
func (s *shardGroup) advanceTime(present memory.Time, now time.Duration, done func(advanced bool)) {
	if s.state.Time() >= present {
		done(true)
		return
	}
	if !s.advancingTime && !s.chore(&wire.Entry{Kind: wire.TimeEntry}, now, &s.advancingTime, s.timeAdvanced) {
		done(false)
		return
	}
	s.needTime = append(s.needTime, done)
}

func (s *shardGroup) timeAdvanced(result *applied) {
	waiting := s.needTime
	s.needTime = nil
	for _, done := range waiting {
		done(result != nil)
	}
}

// report returns what the shard's log holds, once no reply from before its
// fences and policies can still be handed on.
func (s *shardGroup) report(now time.Duration) (wire.ShardReport, bool) {
	_, tookOver := s.replica.Tenure()
	if !s.replica.Ready() || !s.state.Founded() || now < horizon.Beyond(max(tookOver, s.rulesChangedAt)) {
		return wire.ShardReport{}, false
	}
	report := s.state.Report()
	report.Index = s.replica.Log().Applied()
	return report, true
}
