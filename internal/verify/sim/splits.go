package sim

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	shardSplit      Case = "shards split"
	splitInRekey    Case = "shards split during a re-key"
	splitReplayed   Case = "splits applied again by a node that had forgotten"
	splitFollowed   Case = "calls sent on to a child that the map lacked"
	parentProbed    Case = "parents that refused a read just after their child's election"
	splitApplied    turn = "a split is applied"
	mostSplitOrders      = 6
)

// A birth is a split that some node has applied.
type birth struct {
	parent, child wire.GroupID
	at            uint32
	appliedBy     []*machine
}

// orderSplits splits shards next to their owners, all through the storm. A split
// is no fault, and excuses nothing.
func (w *world) orderSplits() {
	for range mostSplitOrders {
		if w.sleep(w.between(0, 2*w.SplitEvery)); w.now >= w.calmAt {
			return
		}
		if !w.founded() {
			continue
		}
		owner := w.records.Process("", 1).ReadBack(w.releases, w.IntN(w.Workload.Owners)).Owner
		at := w.operator.Map().Hasher.Owner(owner).Point() - pick(w.dice, 0, math.MaxUint32, w.Uint32N(1<<24))
		var reply wire.Reply
		w.operator.await(func(wake func()) *session.Call {
			return w.operator.Control(&wire.Call{Verb: wire.SplitShard, At: at}, &reply, wake)
		})
	}
}

func (w *world) birthOf(child wire.GroupID) *birth {
	if i := slices.IndexFunc(w.births, func(b *birth) bool { return b.child == child }); i >= 0 {
		return w.births[i]
	}
	return nil
}

// split takes a node's word that it has applied one.
func (w *world) split(m *machine, attrs []slog.Attr) {
	child := attrs[1].Value.Any().(wire.GroupID)
	b := w.birthOf(child)
	if b == nil {
		b = &birth{parent: attrs[0].Value.Any().(wire.GroupID), child: child, at: uint32(attrs[2].Value.Uint64())}
		w.births = append(w.births, b)
		if w.count(shardSplit); w.openRekey != "" {
			w.count(splitInRekey)
		}
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.starved > 0 }) {
			w.count(splitBesideLaggard)
		}
	}
	if slices.Contains(b.appliedBy, m) {
		w.count(splitReplayed)
	}
	b.appliedBy = append(b.appliedBy, m)
	w.spring(splitApplied, m, w.anyMachine())
}

// childElected checks that no replica of the parent still serves the child's places.
func (w *world) childElected(child wire.GroupID) {
	b := w.birthOf(child)
	if b == nil {
		return
	}
	first := memory.Hash{byte(b.at >> 24), byte(b.at >> 16), byte(b.at >> 8), byte(b.at)}
	req := wire.Request{Shard: b.parent, Validity: time.Nanosecond, Ops: []wire.Op{{Kind: wire.ListOwners, Limit: 1, Cursor: first[:]}}}
	for _, m := range w.machines {
		w.probe(m, math.MaxUint32, req, func(resp *wire.Response) {
			if resp.Err == nil {
				w.fail("%s served shard %d's places in its parent after that shard had won term", m.name, child)
			} else if resp.Err.Code == wire.Misrouted {
				w.count(parentProbed)
			}
		})
	}
}

// knowsEverySplit reports whether the operator's map shows all children, so that
// it can tell which replicas a node should have.
func (w *world) knowsEverySplit() bool {
	lacks := func(b *birth) bool { return w.operator.Map().Group(b.child) == nil }
	if slices.ContainsFunc(w.births, lacks) {
		w.operator.await(w.operator.FetchMap)
		return false
	}
	return true
}
