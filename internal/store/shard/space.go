package shard

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// This file tells a leader what a request will do to the disks, before it is logged.

const (
	// A derived row has a key for each of its ancestors, and for each namespace above one.
	ancestorKeyBytes = 48
	maxAncestorKeys  = memory.MaxAncestors * (memory.MaxLabels + 1)
)

// Uncarried returns about the most that a request's puts may store beyond its own size. It reads
// no rows, since the entries that wait ahead of the request may change them.
func Uncarried(req *wire.Request) int {
	guarded := req.Guard != nil && slices.ContainsFunc(req.Guard.Reads, func(read wire.Read) bool { return read.Derived })
	var puts, names, keys int
	for i := range req.Ops {
		op := &req.Ops[i]
		if op.Kind != wire.Put {
			continue
		}
		if puts++; guarded || op.KeepSources || len(op.Sources) > 0 {
			names, keys = names+memory.MaxAncestorBytes, keys+maxAncestorKeys
		}
		keys += len(op.Ancestors) * (memory.MaxLabels + 1)
	}
	owners := max(puts-1, 0) * len(req.Owner) // each row has that name
	return min(owners+names+min(keys, maxWorkKeys)*ancestorKeyBytes, maxWorkBytes)
}

// TouchedAncestors returns the bytes that a request's touches will store again for their rows' ancestors.
func (s *State) TouchedAncestors(r packed.Reader, req *wire.Request) (bytes int) {
	var rows barrier.Reading
	defer rows.End()
	o := rows.Begin(r, s.rules.Barrier(), s.time, 0, s.Place(req.Owner))
	for i := 0; i < len(req.Ops) && bytes < maxWorkBytes; i++ {
		if op := &req.Ops[i]; op.Kind == wire.Touch {
			if live, alive := o.Alive(req.NameOf(op)); alive {
				bytes += lineageBytes(live)
			}
		}
	}
	return bytes
}

// RenewedAncestors is the same for a renewal's next entry.
func (s *State) RenewedAncestors(r packed.Reader, renewal *Renewal) (bytes int) {
	var rows barrier.Reading
	defer rows.End()
	o := rows.Begin(r, s.rules.Barrier(), s.time, 0, renewal.resp.Place)
	for _, revision := range renewal.waiting[:min(len(renewal.waiting), renewRows)] {
		if row := o.Row(revision); row != nil {
			if live, fate := o.Judge(row); fate == barrier.Alive {
				bytes += lineageBytes(live)
			}
		}
	}
	return bytes
}

func lineageBytes(live barrier.Live) int {
	if !live.Derived() {
		return 0
	}
	lineage, keys := live.Lineage(), 0
	for _, ancestor := range lineage.Ancestors {
		for range ancestor.Namespace.Prefixes() {
			keys++
		}
	}
	return len(lineage.Encode()) + (len(lineage.Ancestors)+keys)*ancestorKeyBytes
}

// OnlyGrows reports whether a request without puts would take room and free none: it only checks,
// or it has an erase that finds no record, whose evidence stays all the same. The reader goes with the State.
func (s *State) OnlyGrows(r packed.Reader, req *wire.Request) bool {
	var rows barrier.Reading
	defer rows.End()
	o, changes := rows.Begin(r, s.rules.Barrier(), s.time, 0, s.Place(req.Owner)), false
	for i := range req.Ops {
		op := &req.Ops[i]
		if op.Kind.Erases() && !s.mayFind(o, op.Kind, req.NameOf(op)) {
			return true
		}
		changes = changes || op.Kind.Erases() || op.Kind == wire.Touch
	}
	return !changes
}

func (s *State) mayFind(o *barrier.Owner, erase wire.OpKind, name memory.Name) bool {
	descends := func(of memory.Source) bool { return hasAny(o.Descendants(of, barrier.Newest)) } // a source may be long gone
	switch erase {
	case wire.EraseKey:
		current, status := s.names().Resolve(name)
		return status != rekey.Gone && (o.Find(current) != nil || descends(s.names().Origin(current)))
	case wire.EraseNamespace:
		return hasAny(o.Rows(s.names().Reach(name.Namespace, true), barrier.Newest)) || descends(memory.Source{Namespace: name.Namespace})
	}
	return hasAny(o.Rows(barrier.Anywhere, barrier.Newest))
}

func hasAny(rows iter.Seq[*barrier.Row]) bool {
	for range rows {
		return true
	}
	return false
}
