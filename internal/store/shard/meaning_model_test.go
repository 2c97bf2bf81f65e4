package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// These histories reuse names at store version 2, and go on at version 3 with its
// erases still pending and its policies in force.
func TestAnUpgradedShardMatchesModel(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	seen := map[string]int{}
	for seed := range uint64(*seeds / 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := newWorld(t, seed, memory.DerivedVersion, seen)
			for round := range 8 {
				w.populate()
				w.live(40)
				if round == 4 {
					w.store, w.fence, w.bench.storeVersion, w.orders.Fences.Store = memory.StrictVersion, memory.StrictVersion, memory.StrictVersion, memory.StrictVersion
					w.recent = nil // their senders are below the floor
					w.obey()
					w.compare()
				}
				w.release()
			}
			w.eraseEverything()
		})
	}
}

// bind gives most policies of store version 3 a meaning, from any commit so far.
func (w *world) bind(policies []wire.Policy) (bindings []wire.Binding) {
	commits := len(slices.DeleteFunc(slices.Clone(w.renames), func(r wire.Rename) bool { return r.State != wire.NewNames }))
	for _, p := range policies {
		if w.fence >= memory.StrictVersion && !w.oneIn(4) {
			bindings = append(bindings, wire.Binding{Namespace: p.Namespace, Commits: w.IntN(commits + 1)})
		}
	}
	return bindings
}

func (m *model) caps(p wire.Policy, r memory.Record) bool {
	if binding := (&wire.Policies{Bindings: m.bindings}).BindingOf(p.Namespace); binding != nil {
		cover := m.history.CoverInVersion4(p.Namespace, binding.Commits, m.history.RetirementsByCensus(p.Namespace, binding.Commits))
		return cover.Has(r.Name)
	}
	return within(m.history.Lasting(), r, p.Namespace)
}

// meant returns a test of whether an erase of a live owner's namespace covers a name.
func (m *model) meant(owner string, ns memory.Namespace, version memory.Version) func(memory.Name) bool {
	if m.fence < memory.StrictVersion || ns.IsRoot() {
		return func(n memory.Name) bool { return within(m.history, memory.Record{Name: n}, ns) }
	}
	inVersion4 := m.history.MeaningInVersion4(owner, ns, version)
	retired, era := inVersion4.Retired, inVersion4.Era
	if m.fence >= memory.PlainVersion {
		meaning := m.history.Meaning(owner, ns, version)
		retired, era = meaning.Status == rekey.Retired && !m.showsAny(owner, ns), meaning.Era
	}
	if retired {
		return func(n memory.Name) bool { return m.history.Shows(era, ns, n) }
	}
	return func(n memory.Name) bool { return m.shows(ns, n) }
}

// shows reports whether a read of a namespace would show a record with that name.
func (m *model) shows(ns memory.Namespace, n memory.Name) bool {
	old, _ := inLayout(m.history.Open(), memory.Record{Name: n}, rekey.Old)
	return ns.Covers(n.Namespace) || ns.Covers(old.Namespace)
}

func (m *model) showsAny(owner string, ns memory.Namespace) bool {
	return slices.ContainsFunc(m.sorted(), func(r memory.Record) bool { return r.Owner == owner && m.shows(ns, r.Name) })
}

// isRefused reports whether a leader at store floor 5 doubts what an erase means. The model does not
// know that rule, which TestErasesAndPoliciesMeanWhatTheDocsSay holds to account.
func (w *world) isRefused(req *wire.Request) bool {
	if w.fence < memory.PlainVersion || !req.Erases() {
		return false
	}
	p, _ := w.shardOf(req.Owner).proof(w.now, req)
	return p != nil && p.Refusal != nil
}

func (m *model) isAmbiguous(kind wire.OpKind, name memory.Name, version memory.Version) bool {
	owner, status := m.history.ResolveOwner(name.Owner)
	switch {
	case m.fence != memory.StrictVersion: // see isRefused
		return false
	case m.history.AmbiguousOwner(name.Owner):
		return true
	case status == rekey.Gone || kind == wire.EraseOwner:
		return false
	case kind == wire.EraseKey:
		return m.history.Ambiguous(name.Source().Of(owner))
	}
	stored := m.key(memory.Name{Owner: owner, Key: "any"}).Owner
	shown := m.showsAny(stored, name.Namespace)
	meaning := m.history.MeaningInVersion4(owner, name.Namespace, version)
	// The releases that were rolled back may mean other records by it.
	otherwise := slices.ContainsFunc(m.renames, func(r wire.Rename) bool {
		covers := m.meant(owner, name.Namespace, r.Version)
		return slices.ContainsFunc(m.sorted(), func(r memory.Record) bool { return r.Owner == stored && covers(r.Name) })
	})
	return meaning.Reused || meaning.Retired && shown || (meaning.Mixed || !meaning.Retired && otherwise) && !shown
}

// takes reports whether a migration would give away a retired name of a record or an ancestor.
func (m *model) takes(mapping *rekey.Mapping, r memory.Record) bool {
	taken := func(n memory.Name) bool { return m.history.Takes(mapping, n) }
	return mapping != nil && m.fence >= memory.StrictVersion && (taken(r.Name) || hasAncestor(r, taken))
}
