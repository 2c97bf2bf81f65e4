// Package purge keeps a shard's account of whose files may still hold its dead rows.
//
// Bytes leave in three steps. The shard's sweeps delete dead rows, and log the
// time up to which none is left. Each node then trims its logs and rewrites its
// files, and so can claim that time. The shard's leader logs those claims here,
// and an erase is purged once every node that has held the shard is past it.
package purge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Holder is a node that has been given the shard's rows.
type Holder struct {
	Node wire.NodeID `json:"node"`
	Left memory.Time `json:"left,omitempty"` // when it ceased to be a replica
	// Nothing that was dead by Through is in its files, as it confirmed At.
	Through memory.Time `json:"through,omitempty"`
	At      memory.Time `json:"at,omitempty"`
	Vouched bool        `json:"vouched,omitempty"` // an operator did, who destroyed its disk
}

// A Ledger is the current holders, and the former ones that have not confirmed
// that they hold nothing. It is never changed in place.
type Ledger []Holder

// A node that had no replica at one moment may have been given one just after,
// so its word counts only from this long after it left. It covers clock error.
const leftFor = 3 * time.Second

// With returns the ledger of a shard whose replicas have become these.
func (l Ledger) With(replicas []wire.NodeID, now memory.Time) Ledger {
	next := slices.Clone(l)
	for i := range next {
		if h := &next[i]; slices.Contains(replicas, h.Node) {
			h.Left = 0
		} else if h.Left == 0 {
			h.Left = now
		}
	}
	for _, id := range replicas {
		if l.index(id) < 0 {
			// It can be sent whatever any holder still has, if only in a log.
			next = append(next, Holder{Node: id, Through: l.Through()})
		}
	}
	return next
}

func (l Ledger) index(id wire.NodeID) int {
	return slices.IndexFunc(l, func(h Holder) bool { return h.Node == id })
}

// Nodes returns the holders' ids.
func (l Ledger) Nodes() (ids []wire.NodeID) {
	for _, h := range l {
		ids = append(ids, h.Node)
	}
	return ids
}

// Through returns the time by which all that was dead has left every holder.
func (l Ledger) Through() memory.Time {
	if len(l) == 0 {
		return 0
	}
	return slices.MinFunc(l, func(a, b Holder) int { return cmp.Compare(a.Through, b.Through) }).Through
}

// Owes reports whether the ledger waits for this holder, given the shard's last erase.
func (h *Holder) Owes(lastErase memory.Time) bool { return h.Left != 0 || h.Through < lastErase }

// clears reports whether a claim shows that the holder has nothing left.
func (h *Holder) clears(claim *wire.PurgeClaim) bool {
	if h.Left == 0 {
		return claim.Destroyed && !h.Vouched
	}
	return claim.Destroyed || claim.Absent > h.Left.Add(leftFor)
}

// IsNews reports whether a claim is worth an entry.
func (l Ledger) IsNews(claim *wire.PurgeClaim, lastErase memory.Time) bool {
	i := l.index(claim.Node)
	return i >= 0 && (l[i].clears(claim) || l[i].Through < min(claim.Through, lastErase))
}

// Confirm returns the ledger with a claim that is news, and adds it to the
// shard's history. A former holder that is clear appears there a last time.
func (l Ledger) Confirm(b kv.Batch, shard wire.GroupID, claim *wire.PurgeClaim, now memory.Time) Ledger {
	next, i := l.Confirmed(claim, now), l.index(claim.Node)
	b.Set(layout.Purge(shard, now), wire.JSON(next))
	if l[i].clears(claim) && next[i].Left != 0 {
		next = slices.Delete(next, i, i+1)
	}
	return next
}

// Confirmed returns what Confirm adds to the history.
func (l Ledger) Confirmed(claim *wire.PurgeClaim, now memory.Time) Ledger {
	next, i := slices.Clone(l), l.index(claim.Node)
	h, clears := &next[i], l[i].clears(claim)
	if h.Through, h.At = claim.Through, now; clears {
		h.Through, h.Vouched = memory.LastTime, claim.Destroyed
	}
	return next
}

// HoldsFor reports whether a ledger can be true of a node's replica, which has swept up to a time. It is not of an old disk.
func (l Ledger) HoldsFor(node wire.NodeID, swept memory.Time) bool {
	i := l.index(node)
	return i >= 0 && l[i].Through <= swept
}

// Adopt is Confirm for a ledger that another replica has added to its history.
func (l Ledger) Adopt(b kv.Batch, shard wire.GroupID, at memory.Time) Ledger {
	b.Set(layout.Purge(shard, at), wire.JSON(l))
	return slices.DeleteFunc(slices.Clone(l), func(h Holder) bool { return h.Left != 0 && h.At == at && h.Through == memory.LastTime })
}

// maxHistory bounds a lookup behind a holder that never confirms. Past it, the
// others' times may be those of a later confirmation.
const maxHistory = 4096

// Report says how far the purge of what was erased at a logged time has come.
func (l Ledger) Report(r kv.Reader, shard wire.GroupID, erased memory.Time) (*wire.Purge, error) {
	report, steps := new(wire.Purge), 0
	for _, stored := range r.Scan(layout.PurgesFrom(shard, erased)) {
		var then Ledger
		if err := json.Unmarshal(stored, &then); err != nil {
			return nil, fmt.Errorf("the history of purges: %w", err)
		}
		if then.addTo(report, erased); report.At != 0 {
			return report, nil
		}
		if steps++; steps == maxHistory {
			break
		}
	}
	l.addTo(report, erased)
	return report, nil
}

// addTo gives a report each holder's first confirmation of the erase. A replica
// that was waited for before, and is no longer listed, has been cleared meanwhile.
// One that was cleared and has been given the shard again must confirm anew.
func (l Ledger) addTo(report *wire.Purge, erased memory.Time) {
	report.Replicas = slices.DeleteFunc(report.Replicas, func(known wire.ReplicaPurge) bool {
		i := l.index(known.Node)
		return known.At == 0 || i >= 0 && (l[i].Through < erased || known.Former && l[i].Left == 0)
	})
	var last memory.Time
	for _, h := range l {
		if last = max(last, h.At); slices.ContainsFunc(report.Replicas, func(known wire.ReplicaPurge) bool { return known.Node == h.Node }) {
			continue
		}
		replica := wire.ReplicaPurge{Node: h.Node, Former: h.Left != 0}
		if h.Through >= erased {
			replica.At, replica.Vouched = h.At, h.Vouched
		}
		report.Replicas = append(report.Replicas, replica)
	}
	slices.SortFunc(report.Replicas, func(a, b wire.ReplicaPurge) int { return cmp.Compare(a.Node, b.Node) })
	if l.Through() >= erased {
		report.At = last
	}
}
