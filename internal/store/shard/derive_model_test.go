package shard_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestDerivedRowsMatchModel(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	matchModel(t, *seeds/2, memory.DerivedVersion, "ancestor", "derivedCount", "derivedCount counted later", "collision", "commit", "rollback", "split", "not_found")
}

// The model keeps a record's ancestors by their names, and renames them with the records.

// An erasure names one erase.
type erasure struct {
	root  string
	epoch uint64
}

func ancestorsIn(mapping *rekey.Mapping, r memory.Record, side rekey.Side) (ancestors []memory.Source) {
	for _, ancestor := range r.Ancestors {
		name := ancestor.Of(r.Owner)
		if mapping != nil && mapping.Side(name) != rekey.Neither && mapping.Side(name) != side {
			name, _ = mapping.Twin(name)
		}
		ancestors = append(ancestors, name.Source())
	}
	return sorted(ancestors)
}

func sorted(sources []memory.Source) []memory.Source {
	slices.SortFunc(sources, memory.Source.Compare)
	return slices.Compact(sources)
}

func hasAncestor(r memory.Record, fits func(memory.Name) bool) bool {
	return slices.ContainsFunc(r.Ancestors, func(s memory.Source) bool { return fits(s.Of(r.Owner)) })
}

func stranded(mapping *rekey.Mapping, r memory.Record) bool {
	return mapping != nil && hasAncestor(r, func(name memory.Name) bool { return mapping.Side(name) == rekey.New })
}

func (m *model) trace(op wire.Op, name memory.Name) (ancestors []memory.Source, _ memory.Code) {
	for i, source := range slices.Concat(op.Sources, op.Ancestors) {
		if _, status := m.history.Resolve(source.Of(name.Owner)); status != rekey.Live {
			return nil, memory.NameRetired
		}
		key := m.key(source.Of(name.Owner))
		if ancestors = append(ancestors, key.Source()); i < len(op.Sources) {
			if _, exists := m.records[key]; !exists {
				return nil, memory.NotFound
			}
			ancestors = append(ancestors, m.records[key].Ancestors...)
		}
	}
	ancestors = slices.DeleteFunc(ancestors, func(s memory.Source) bool { return s == m.key(name).Source() })
	return sorted(append([]memory.Source(nil), ancestors...)), ""
}

// eraseWhere deletes the records whose name fits, and returns how many more went with them.
func (m *model) eraseWhere(fits func(memory.Name) bool) (derivedCount int) {
	m.delete(func(r memory.Record) bool { return fits(r.Name) })
	before := len(m.records)
	m.delete(func(r memory.Record) bool { return hasAncestor(r, fits) })
	return before - len(m.records)
}

// shownAncestors is what a read says of a record, given the name that it shows.
func (m *model) shownAncestors(op wire.Op, shown memory.Name, version memory.Version) []memory.Source {
	open, side := m.history.Open(), rekey.New
	if open != nil && (open.Side(shown) == rekey.Old || open.Side(shown) == rekey.Neither && version < m.renames[len(m.renames)-1].Version) {
		side = rekey.Old
	}
	if op.Kind != wire.Get && !op.WithEmbeddings {
		return nil
	}
	return ancestorsIn(open, m.records[m.key(shown)], side)
}

// derive gives some puts sources, mostly live ones, and a few ancestors of any name.
func (w *world) derive(owner string, op *wire.Op) {
	if w.store < memory.DerivedVersion || op.Kind != wire.Put || w.oneIn(3) {
		return
	}
	own := slices.DeleteFunc(w.sorted(), func(r memory.Record) bool { return w.history.Root(r.Owner) != w.history.Root(owner) })
	for range 1 + w.IntN(2) {
		switch {
		case w.oneIn(20):
			op.Ancestors = append(op.Ancestors, w.aim().Source())
		case len(own) == 0 || w.oneIn(20):
			op.Sources = append(op.Sources, w.aim().Source())
		default:
			op.Sources = append(op.Sources, pick(w.dice, own).Source())
		}
	}
}

// fanOut derives more records from one than an erase deletes in its own entry.
func (w *world) fanOut() {
	if w.store < memory.DerivedVersion || len(w.records) == 0 {
		return
	}
	source := pick(w.dice, w.sorted())
	var ops []wire.Op
	for i := range 70 {
		ops = append(ops, deriving(fmt.Sprint("fan/", i), source.Source()))
	}
	w.send(source.Owner, ops...)
	if w.oneIn(2) {
		w.send(source.Owner, wire.Op{Kind: wire.EraseKey, Namespace: source.Namespace, Key: source.Key})
	}
}

// compareDerivedCounts checks the counts that are final. With forget it gives up on the
// others, since a change of policy blurs which of their records had expired.
func (w *world) compareDerivedCounts(forget bool) {
	for _, e := range slices.Collect(maps.Keys(w.derivedCounts)) {
		place := hasher.Owner(e.root)
		w.bench.now = w.now
		report := derivedCount(w.shards[w.indexOf(place)], &w.bench, place, e.epoch)
		switch {
		case report.Uncounted && forget:
			delete(w.derivedCounts, e)
		case report.Uncounted:
			w.seen["derivedCount counted later"]++
		case report.Derived != uint64(w.derivedCounts[e]):
			w.Fatalf("the erase of epoch %d counts %d derived records, want %d", e.epoch, report.Derived, w.derivedCounts[e])
		default:
			w.seen["derivedCount"] += w.derivedCounts[e]
			delete(w.derivedCounts, e)
		}
	}
}
