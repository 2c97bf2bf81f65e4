package shard_test

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// The model is the store at its most naive. It does everything at once: an erase
// or a deadline deletes, and a migration renames every record in one step. So it
// has no barrier, epochs on rows, indexes, quarantine or batches. What names
// mean it takes from package rekey, which is held to a model of its own.
type model struct {
	now           memory.Time
	records       map[memory.Name]memory.Record // in the new layout while a migration is open
	counters      map[string]counters           // by root
	policies      []wire.Policy
	bindings      []wire.Binding
	renames       []wire.Rename
	history       *rekey.History
	closed        *rekey.Mapping  // the migration being prepared
	derivedCounts map[erasure]int // how many derived records went with each
	pasts         map[written]past

	fence      memory.Version
	asVersion2 bool // the request is logged below store version 3
}

type counters struct{ epoch, revision uint64 }

// An answer is a response in a form that can be compared.
type answer struct {
	Code    memory.Code
	Epoch   uint64
	Results []result
}

type result struct {
	Records         []memory.Record
	More            bool
	Revision, Epoch uint64
	ExpiresAt       memory.Time
	Failed          memory.Code // a read beside writes
}

func inOrder(all []memory.Record) []memory.Record {
	for i := range all { // the model does not know these hints
		all[i].Derived, all[i].First = false, 0
	}
	for i := range all {
		all[i].Ancestors, all[i].ForExport = sorted(all[i].Ancestors), nil // the tests of imports hold that to account
	}
	return all
}

func answerOf(resp *wire.Response) answer {
	if resp.Err != nil {
		return answer{Code: resp.Err.Code}
	}
	a := answer{Epoch: resp.Epoch}
	for _, r := range resp.Results {
		got := result{inOrder(records(r)), r.Cursor != nil, r.Revision, r.Epoch, r.ExpiresAt, ""}
		if r.Err != nil {
			got.Failed = r.Err.Code
		}
		a.Results = append(a.Results, got)
	}
	return a
}

func within(h *rekey.History, r memory.Record, ns memory.Namespace) bool {
	return slices.ContainsFunc(h.Aliases(r.Name), func(n memory.Name) bool { return ns.Covers(n.Namespace) })
}

func (m *model) deadline(r memory.Record) memory.Time {
	for _, p := range m.policies {
		if m.caps(p, r) {
			r.ExpiresAt = min(r.ExpiresAt, max(r.UpdatedAt, m.pasts[writtenOf(r)].renewedAt).Add(time.Duration(p.MaxTTLSeconds)*time.Second))
		}
	}
	return r.ExpiresAt
}

func (m *model) delete(dead func(memory.Record) bool) {
	maps.DeleteFunc(m.records, func(_ memory.Name, r memory.Record) bool { return dead(r) })
}

func (m *model) expire() { m.delete(func(r memory.Record) bool { return m.deadline(r) <= m.now }) }

// inLayout returns the record on one side of a migration, if it has that side.
func inLayout(mapping *rekey.Mapping, r memory.Record, side rekey.Side) (_ memory.Record, ok bool) {
	if mapping == nil || mapping.Side(r.Name) == rekey.Neither {
		return r, true
	}
	other := r
	if other.Name, ok = mapping.Twin(r.Name); ok {
		other.Value, ok = mapping.Value(r.Value, mapping.Side(other.Name))
	}
	if mapping.Side(r.Name) == side {
		return r, ok
	}
	return other, ok
}

// setNames opens, commits or rolls back a migration.
func (m *model) setNames(migration wire.Migration, state wire.RenameState) {
	if state != wire.BothNames {
		m.renames = m.renames[:len(m.renames)-1]
	}
	mapping, _ := rekey.Compile(migration)
	side, moved := rekey.New, map[memory.Name]memory.Record{}
	if state == wire.OldNames {
		side = rekey.Old
	}
	for _, r := range m.records {
		r.Ancestors = ancestorsIn(mapping, r, side)
		r, _ = inLayout(mapping, r, side)
		moved[r.Name] = r
	}
	m.renames = append(m.renames, wire.Rename{Migration: migration, State: state, Vetted: m.fence >= memory.MendedVersion})
	m.records, m.history, m.closed = moved, must(rekey.NewHistory(m.renames)), nil
	m.expire()
}

// collisions are the records that keep a migration from starting.
func (m *model) collisions(mapping *rekey.Mapping) []memory.Record {
	return slices.DeleteFunc(m.sorted(), func(r memory.Record) bool {
		_, maps := inLayout(mapping, r, rekey.New)
		return maps && mapping.Side(r.Name) != rekey.New && !stranded(mapping, r) && !m.takes(mapping, r)
	})
}

func (m *model) sorted() []memory.Record {
	return slices.SortedFunc(maps.Values(m.records), func(a, b memory.Record) int {
		return cmp.Or(cmp.Compare(b.Revision, a.Revision), cmp.Compare(a.Owner, b.Owner))
	})
}

// key is where the record of a live name is kept.
func (m *model) key(name memory.Name) memory.Name {
	if open := m.history.Open(); open != nil && open.Side(name) == rekey.Old {
		if twin, ok := open.Twin(name); ok {
			return twin
		}
	}
	return name
}

// get returns the record of a live name, as that name shows it.
func (m *model) get(name memory.Name) (memory.Record, bool) {
	r, ok := m.records[m.key(name)]
	if ok && r.Name != name {
		r, _ = inLayout(m.history.Open(), r, rekey.Old)
	}
	return r, ok
}

// heldBack reports whether a request must wait for a migration to be prepared.
func (m *model) heldBack(req *wire.Request) bool {
	return m.closed != nil && slices.ContainsFunc(req.Ops, func(op wire.Op) bool {
		name := memory.Name{Owner: req.Owner, Namespace: op.Namespace, Key: op.Key}
		return op.Kind.Writes() && (m.closed.OwnerSide(req.Owner) == rekey.New || op.Key != "" && m.closed.Side(name) == rekey.New)
	})
}

func (m *model) do(req *wire.Request) answer {
	if m.heldBack(req) {
		return answer{Code: memory.Unavailable}
	}
	root := m.history.Root(req.Owner)
	m.asVersion2 = req.Writes() && m.fence < memory.StrictVersion
	c, before := m.counters[root], maps.Clone(m.records)
	a := answer{Epoch: c.epoch, Results: make([]result, len(req.Ops))}
	derivedCounts := map[erasure]int{}
	for _, writes := range []bool{false, true} {
		for i, op := range req.Ops {
			name := memory.Name{Owner: req.Owner, Namespace: op.Namespace, Key: op.Key}
			switch {
			case op.Kind.Writes() != writes:
			case op.Kind.Erases() && m.isAmbiguous(op.Kind, name, req.Lease.Versions.App):
				a.Code = memory.Conflict
			case op.Kind.Erases():
				c.epoch++
				derivedCounts[erasure{root, c.epoch}] = m.erase(op.Kind, name, req.Lease.Versions.App)
				a.Results[i] = result{Epoch: c.epoch, ExpiresAt: m.now}
			case writes:
				c.revision++
				a.Results[i], a.Code = m.put(op, name, a.Epoch, c)
			default:
				a.Results[i], a.Code = m.read(op, name, req.Lease.Versions.App)
				_, owner := m.history.ResolveOwner(req.Owner)
				emptied := a.Code == memory.NameRetired && op.Kind != wire.Get && owner == rekey.Live && !m.asVersion2
				if (a.Code == memory.InvalidRequest || emptied) && req.Writes() { // for what it found, so after the writes
					a.Results[i], a.Code = result{Failed: a.Code}, ""
				}
			}
			if a.Code != "" {
				m.records = before
				return answer{Code: a.Code}
			}
		}
	}
	m.counters[root] = c
	maps.Copy(m.derivedCounts, derivedCounts)
	return a
}

func (m *model) erase(kind wire.OpKind, name memory.Name, version memory.Version) (derivedCount int) {
	if kind == wire.EraseKey {
		if current, status := m.history.Resolve(name); status != rekey.Gone {
			return m.eraseWhere(func(n memory.Name) bool { return n == m.key(current) })
		}
	} else if owner, status := m.history.ResolveOwner(name.Owner); status != rekey.Gone {
		owner = m.key(memory.Name{Owner: owner, Key: "any"}).Owner
		covers := m.meant(owner, name.Namespace, version)
		return m.eraseWhere(func(n memory.Name) bool { return n.Owner == owner && covers(n) })
	}
	return 0
}

func (m *model) put(op wire.Op, name memory.Name, epochBefore uint64, c counters) (result, memory.Code) {
	_, status := m.history.Resolve(name)
	old, exists := m.get(name)
	r := memory.Record{Name: name, Value: op.Value, Embedding: op.Embedding, Unindexed: op.Unindexed}
	var untraced memory.Code
	if r.Ancestors, untraced = m.trace(op, name); op.Kind == wire.Touch {
		r = old
	}
	r.Revision, r.CreatedAt, r.UpdatedAt, r.ExpiresAt = c.revision, cmp.Or(old.CreatedAt, m.now), m.now, op.Lifetime.DeadlineAt(m.now)
	_, movable := inLayout(m.closed, r, rekey.New)
	r, stored := inLayout(m.history.Open(), r, rekey.New)
	switch {
	case status != rekey.Live:
		return result{}, memory.NameRetired
	case r.ExpiresAt <= m.now:
		return result{}, memory.InvalidRequest
	case op.IfEpoch != nil && epochBefore > *op.IfEpoch:
		return result{}, memory.StaleEpoch
	case untraced != "":
		return result{}, untraced
	case op.Kind == wire.Touch && !exists:
		return result{}, memory.NotFound
	case op.IfRevision != nil && *op.IfRevision != old.Revision:
		return result{}, memory.RevisionMismatch
	case !movable || !stored || stranded(m.closed, r) || m.takes(m.closed, r):
		return result{}, memory.Conflict
	}
	m.records[r.Name] = r
	m.notePut(r, old)
	return result{Revision: r.Revision, Epoch: c.epoch, ExpiresAt: m.deadline(r)}, ""
}

func (m *model) read(op wire.Op, name memory.Name, version memory.Version) (res result, _ memory.Code) {
	_, status := m.history.ResolveOwner(name.Owner)
	if op.Kind == wire.Get {
		_, status = m.history.Resolve(name)
	}
	if status != rekey.Live {
		return res, memory.NameRetired
	}
	switch op.Kind {
	case wire.Get:
		if r, ok := m.get(name); ok {
			res.Records = []memory.Record{r}
		}
	case wire.List:
		all := m.selected(op, name, version)
		res.Records, res.More = page(all, op), len(all) > op.Offset+op.Limit
	case wire.Search:
		all := m.selected(op, name, version)
		found := ranked(all, op)
		misfit := func(r memory.Record) bool {
			return r.Embedding != nil && !r.Unindexed && len(r.Embedding) != len(op.Embedding)
		}
		if op.Embedding != nil && slices.ContainsFunc(all, misfit) {
			return res, memory.InvalidRequest
		}
		res.Records = page(found, op)
	default:
		name.Namespace = op.Prefix
		all := namespacesOf(m.selected(op, name, version))
		if _, retired := m.history.RetiredNamespace(name.Owner, op.Prefix, version); retired && op.Offset > 0 && !m.asVersion2 && len(all) == 0 {
			return res, memory.NameRetired
		}
		res.Records, res.More = page(all, op), len(all) >= op.Offset+op.Limit // each full page has a cursor
		return res, ""
	}
	for i := range res.Records {
		r := &res.Records[i]
		r.Ancestors = m.shownAncestors(op, r.Name, version)
		if r.ExpiresAt = m.deadline(m.records[m.key(r.Name)]); !op.WithEmbeddings {
			r.Embedding = nil
		}
	}
	isRetired := m.history.RetiredNamespace
	if m.asVersion2 {
		isRetired = m.history.RetiredNamespaceInVersion2
	}
	if _, retired := isRetired(name.Owner, name.Namespace, version); retired && op.Kind != wire.Get && (op.Offset == 0 || !m.asVersion2) && len(m.selected(op, name, version)) == 0 {
		return res, memory.NameRetired
	}
	return res, ""
}

func (m *model) selected(op wire.Op, scope memory.Name, version memory.Version) (found []memory.Record) {
	filter, _ := search.ParseFilter(op.Filter)
	for _, r := range m.sorted() {
		old, _ := inLayout(m.history.Open(), r, rekey.Old)
		layouts := []memory.Record{r, old}
		if m.history.Open() != nil && version < m.renames[len(m.renames)-1].Version {
			slices.Reverse(layouts)
		}
		i := slices.IndexFunc(layouts, func(r memory.Record) bool { return r.Owner == scope.Owner && scope.Namespace.Covers(r.Namespace) })
		if i >= 0 && filter.Match(layouts[i].Value) {
			found = append(found, layouts[i])
		}
	}
	return found
}

func ranked(all []memory.Record, op wire.Op) (found []memory.Record) {
	nearest, values := search.NewNearest(op.Embedding, len(all)), map[uint64][]byte{}
	for _, r := range all {
		if !r.Unindexed {
			nearest.Offer(r.Revision, r.Embedding)
			values[r.Revision] = r.Value
		}
	}
	hits := nearest.Best()
	if byText := new(search.Scale).Text(op.Query, maps.All(values), len(all)); op.Embedding == nil {
		hits = byText
	} else if op.Query != "" {
		hits = new(search.Scale).Fuse(byText, hits, len(all))
	}
	for _, hit := range hits {
		r := all[slices.IndexFunc(all, func(r memory.Record) bool { return r.Revision == hit.ID })]
		r.Score = hit.Score
		found = append(found, r)
	}
	return found
}

func namespacesOf(all []memory.Record) []memory.Record {
	for i, r := range all {
		all[i] = memory.Record{Name: memory.Name{Namespace: r.Namespace}}
	}
	slices.SortFunc(all, func(a, b memory.Record) int { return slices.Compare(a.Namespace.Labels(), b.Namespace.Labels()) })
	return slices.CompactFunc(all, func(a, b memory.Record) bool { return a.Namespace == b.Namespace })
}

func page(all []memory.Record, op wire.Op) []memory.Record {
	return append([]memory.Record(nil), all[min(op.Offset, len(all)):min(op.Offset+op.Limit, len(all))]...)
}
