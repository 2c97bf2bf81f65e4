package rekey_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// The alphabets are small, so that migrations keep meeting each other's names.
var (
	ownerNames = rapid.SampledFrom([]string{"x", "y", "z", "p:x", "p:y", "q:x", "p:q:x", "q:p:x", "p:p:x"})
	labels     = rapid.SampledFrom([]string{"a", "b", "c"})
	namespaces = rapid.Map(rapid.SliceOfN(labels, 0, 3), func(l []string) memory.Namespace { return memory.NewNamespace(l...) })
	keys       = rapid.SampledFrom([]string{"k", "a", "m:k", "n:k", "m:n:k", "n:m:k", "m:", "a.k", "b.m:k"})
	names      = rapid.Custom(func(t *rapid.T) memory.Name {
		return memory.Name{Owner: ownerNames.Draw(t, "owner"), Namespace: namespaces.Draw(t, "namespace"), Key: keys.Draw(t, "key")}
	})

	ownerMigrations = rapid.Custom(func(t *rapid.T) string {
		patterns := rapid.SampledFrom(rapid.SampledFrom([][]string{{"{u}", "p:{u}", "q:{u}"}, {"x", "y", "z", "p:x"}}).Draw(t, "family"))
		return patterns.Draw(t, "from") + " _ _ -> " + patterns.Draw(t, "to") + " _ _"
	})
	rowMigrations = rapid.Custom(func(t *rapid.T) string {
		patterns := rapid.SampledFrom(rapid.SampledFrom([][]string{
			{"a _", "b _", "c _", "a/b _", "b/c _", "- _"},
			{"_ {k}", "_ m:{k}", "_ n:{k}"},
			{"a {k}", "a m:{k}", "b {k}", "b n:{k}", "c/a m:{k}", "c/{k} k"},
			{"a/{l} {k}", "b {l}.{k}", "{l}/c {k}", "c/{l} m:{k}"},
		}).Draw(t, "family"))
		owners := rapid.SampledFrom([]string{"_", "_", "_", "x", "p:{u}"})
		return owners.Draw(t, "owners") + " " + patterns.Draw(t, "from") + " -> _ " + patterns.Draw(t, "to")
	})
	migrations = rapid.OneOf(ownerMigrations, rowMigrations, rowMigrations).Filter(func(text string) bool {
		_, err := rekey.Compile(migration(text))
		return err == nil
	})
)

// The model follows real records through migrations and notes each name that
// they are given. It never works a name out backwards, as History does.
type model struct {
	*rapid.T
	renames []wire.Rename
	history *rekey.History
	records []*record
	probes  []memory.Name
}

type record struct {
	live    []memory.Name // two while a migration is open: old, new
	owners  []string      // every name of its owner that has not been claimed
	rows    []memory.Name // likewise within the owner; Owner is empty
	root    string
	founder bool // it is older than every migration
}

func rowOf(n memory.Name) memory.Name { return under("", n) }

func under(owner string, n memory.Name) memory.Name {
	n.Owner = owner
	return n
}

func (r *record) note(n memory.Name) {
	if !slices.Contains(r.owners, n.Owner) {
		r.owners = append(r.owners, n.Owner)
	}
	if !slices.Contains(r.rows, rowOf(n)) {
		r.rows = append(r.rows, rowOf(n))
	}
}

func isLive(h *rekey.History, n memory.Name) bool {
	_, status := h.Resolve(n)
	return status == rekey.Live
}

// write makes records as a shard would let it, and as a user would: under a
// name, or the one that its refusal gives.
func (m *model) write(count int) {
	for _, n := range rapid.SliceOfN(names, count, count).Draw(m.T, "writes") {
		m.probes = append(m.probes, n)
		n, status := m.history.Resolve(n)
		if status == rekey.Gone || slices.ContainsFunc(m.records, func(r *record) bool { return slices.Contains(r.live, n) }) {
			continue
		}
		r := &record{live: []memory.Name{n}, root: m.history.Root(n.Owner), founder: len(m.renames) == 0}
		if m.history.Open() != nil {
			switch side, twin, ok := (naiveMapping{m.renames[len(m.renames)-1].Migration}).pair(n); {
			case side == rekey.Neither:
			case !ok:
				continue
			case side == rekey.Old:
				r.live = []memory.Name{n, twin}
			default:
				r.live = []memory.Name{twin, n}
			}
		}
		for _, n := range r.live {
			r.note(n)
		}
		m.records = append(m.records, r)
	}
}

// open erases the records that collide, as an operator would, and starts the migration.
func (m *model) open(spec wire.Migration) {
	naive, before := naiveMapping{spec}, m.history
	m.records = slices.DeleteFunc(m.records, func(r *record) bool {
		side, _, ok := naive.pair(r.live[0])
		return side == rekey.New || side == rekey.Old && !ok
	})
	for _, r := range m.records {
		if spec.To.Owner != nil {
			r.owners = slices.DeleteFunc(r.owners, func(owner string) bool {
				side, twin, ok := naive.pair(under(owner, r.live[0]))
				_, status := before.ResolveOwner(twin.Owner)
				return side == rekey.New && ok && status == rekey.Live
			})
		} else {
			r.rows = slices.DeleteFunc(r.rows, func(row memory.Name) bool {
				side, twin, ok := naive.pair(under(r.live[0].Owner, row))
				return side == rekey.New && ok && (isLive(before, twin) || twin.Namespace != row.Namespace)
			})
		}
		if _, twin, ok := naive.pair(r.live[0]); ok {
			r.live = append(r.live, twin)
			r.note(twin)
			m.probes = append(m.probes, twin)
		}
	}
	m.renames = append(m.renames, wire.Rename{Migration: spec})
	m.enter(wire.BothNames)
}

func (m *model) close(state wire.RenameState) {
	for _, r := range m.records {
		if state == wire.NewNames {
			r.live = r.live[len(r.live)-1:]
		}
		r.live = r.live[:1]
	}
	m.enter(state)
}

func (m *model) enter(state wire.RenameState) {
	m.renames[len(m.renames)-1].State = state
	before := m.history
	m.history = newHistory(m, m.renames)
	naive := naiveMapping{m.renames[len(m.renames)-1].Migration}
	for _, n := range m.probes {
		if side, _, _ := naive.pair(n); side == rekey.Neither && isLive(before, n) != isLive(m.history, n) {
			m.Fatalf("a migration that %v does not fit changed whether it is live", n)
		}
	}
}

func (m *model) checkRecord(r *record) {
	for _, owner := range r.owners {
		for _, row := range r.rows {
			n := under(owner, row)
			current, status := m.history.Resolve(n)
			if !slices.Contains(r.live, current) || (status == rekey.Live) != slices.Contains(r.live, n) {
				m.Fatalf("%v is a name of %v, but reaches %v with status %d", n, r.live, current, status)
			}
		}
		if root := m.history.Root(owner); root != r.root {
			m.Fatalf("%v was placed by %q, but is sought by %q under owner %q", r.live, r.root, root, owner)
		}
	}
	for _, stored := range r.live {
		m.checkAliases(r, stored)
	}
}

func (m *model) checkAliases(r *record, stored memory.Name) {
	aliases := m.history.Aliases(stored)
	var had []memory.Name
	for _, row := range r.rows {
		had = append(had, under(stored.Owner, row))
	}
	for _, owner := range r.owners {
		had = append(had, under(owner, stored))
	}
	for _, n := range had {
		if !slices.Contains(aliases, n) {
			m.Fatalf("the aliases %v lack %v", aliases, n)
		}
	}
	for i, alias := range aliases {
		current, _ := m.history.Resolve(alias)
		if !slices.Contains(r.live, current) || r.founder && !slices.Contains(had, alias) || slices.Index(aliases, alias) != i || aliases[0] != stored {
			m.Fatalf("%v does not belong at %d of the aliases %v", alias, i, aliases)
		}
		for prefix := range alias.Namespace.Prefixes() {
			for _, withRetired := range []bool{true, !slices.Contains(r.live, alias)} {
				reach := m.history.Reach(prefix, withRetired)
				if !slices.ContainsFunc(reach, func(ns memory.Namespace) bool { return ns.Covers(stored.Namespace) }) {
					m.Fatalf("%v reaches only %v, but a row of it is stored as %v", prefix, reach, stored)
				}
			}
		}
	}
}

func (m *model) checkProbes() {
	// A client knows only the renames of owners.
	client := newHistory(m, slices.DeleteFunc(slices.Clone(m.renames), func(r wire.Rename) bool { return r.To.Owner == nil }))
	byRoot := map[string]memory.Name{}
	for _, n := range m.probes {
		current, status := m.history.Resolve(n)
		root := m.history.Root(n.Owner)
		if (current != n) != (status == rekey.Retired) || status == rekey.Retired && !isLive(m.history, current) {
			m.Fatalf("%v reaches %v with status %d", n, current, status)
		}
		if m.history.Root(current.Owner) != root || client.Root(n.Owner) != root {
			m.Fatalf("%v, which reaches %v, has more than one place", n, current)
		}
		if moved, retired := m.history.RetiredNamespace(current.Owner, n.Namespace, 1); retired && m.history.Meaning(current.Owner, n.Namespace, 1).Status != rekey.InDoubt &&
			(isLive(m.history, under(current.Owner, n)) || moved != n.Namespace && n.Namespace.Covers(moved)) {
			m.Fatalf("the namespace of %v has not been retired to %v", n, moved)
		}

		owner, status := m.history.ResolveOwner(n.Owner)
		whole := memory.Name{Owner: owner, Key: "k"}
		if status == rekey.Gone {
			whole = memory.Name{} // no live owner may share its place
		}
		if other, ok := byRoot[root]; ok && !slices.Contains(client.Aliases(other), whole) {
			m.Fatalf("the owners %q and %q share the root %q", other.Owner, n.Owner, root)
		}
		byRoot[root] = whole
	}
}

func (m *model) check() {
	for _, r := range m.records {
		m.checkRecord(r)
	}
	m.checkProbes()
}

func TestHistoryAgreesWithModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{T: t}
		m.write(30)
		for _, text := range rapid.SliceOfN(migrations, 3, 12).Draw(t, "migrations") {
			m.open(migration(text))
			m.write(5)
			m.check()
			m.close(rapid.SampledFrom([]wire.RenameState{wire.NewNames, wire.NewNames, wire.OldNames}).Draw(t, "end"))
			m.write(5)
			m.check()
		}
	})
}
