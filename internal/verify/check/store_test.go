package check_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// A store is a plain in-memory Lethe that can be given one flaw.
type store struct {
	flaw        flaw
	owners      map[string]*owner // by root
	outcomes    map[string]outcome
	floor       memory.Version
	tellsErases bool   // its store floor lets a get ask for the last one
	walks       []walk // by cursor
	renames     []wire.Rename
	names       *rekey.History
	policies    map[memory.Namespace]policy
	now         memory.Time
}

type owner struct {
	epoch, revision uint64
	rows            []memory.Record // oldest first, under their old names until a commit
	quarantine      []memory.Record // as they were when the open migration began
}

type policy struct {
	limit   time.Duration
	commits int
	earlier []int // that it follows
}

type outcome struct {
	results []check.Result
	err     error
}

func (o *owner) clone() *owner {
	return &owner{o.epoch, o.revision, slices.Clone(o.rows), o.quarantine}
}

func (s *store) owner(name string) *owner {
	root := s.names.Root(name)
	if s.owners[root] == nil {
		s.owners[root] = &owner{}
	}
	return s.owners[root]
}

// do applies a call. A repeat refuses its reads.
func (s *store) do(call *workload.Call, version memory.Version) ([]check.Result, error) {
	writes := (&wire.Request{Ops: call.Ops}).Writes()
	if version < s.floor && (writes && s.flaw != fenceSkipsWrites || !writes && s.flaw != fenceSkipsReads) {
		return nil, memory.BelowFloor
	}
	if s.flaw == refusesAll || s.flaw == refusesReads && !writes {
		return nil, memory.Unavailable
	}
	if s.needsFloor(call) {
		return nil, memory.NeedsFloor
	}
	o := s.owner(call.Owner)
	s.expire(o)
	results := make([]check.Result, len(call.Ops))
	for i, op := range call.Ops {
		if err := s.admit(call.Owner, op, version); err != nil {
			return nil, err
		}
		if !op.Kind.Writes() {
			results[i] = s.read(o, call.Owner, op, version)
		}
	}
	first, repeated := s.outcomes[call.ID]
	if !repeated || s.flaw == repeatsApplyAgain {
		before := o.clone()
		first = outcome{results: make([]check.Result, len(call.Ops))}
		for i := 0; i < len(call.Ops) && first.err == nil; i++ {
			first.results[i], first.err = s.write(o, before.epoch, call.Owner, call.Ops[i], version)
		}
		if first.err != nil && s.flaw != halfBatches {
			*o = *before
		}
		if call.ID != "" {
			s.outcomes[call.ID] = first
		}
	}
	s.complete(results, call.Ops, first.results, repeated)
	return results, first.err
}

func (s *store) needsFloor(call *workload.Call) bool {
	asks := call.Ops[0].ErasedWithin > 0
	if s.flaw == wantsItsFloor {
		return asks || call.Guarded || slices.ContainsFunc(call.Ops, func(op wire.Op) bool { return op.Order != nil })
	}
	return asks && !s.tellsErases && s.flaw != servesTooSoon
}

// complete adds the results of a call's writes to those of its reads.
func (s *store) complete(results []check.Result, ops []wire.Op, written []check.Result, repeated bool) {
	for i, op := range ops {
		if op.Kind.Writes() {
			results[i] = written[i]
		} else if repeated && s.flaw != repeatsReadAgain {
			results[i] = check.Result{Err: memory.NotRepeatable}
		}
	}
}

func (s *store) admit(owner string, op wire.Op, version memory.Version) error {
	name := memory.Name{Owner: owner, Namespace: op.Namespace, Key: op.Key}
	_, status := s.names.Resolve(name)
	if op.Key == "" {
		_, status = s.names.ResolveOwner(owner)
	}
	for _, source := range op.Sources {
		_, of := s.names.Resolve(source.Of(owner))
		status = max(status, of)
	}
	switch {
	case status != rekey.Live && !op.Kind.Erases() && s.flaw != servesRetiredNames:
		return memory.NameRetired
	case op.Kind == wire.Put && op.Lifetime == memory.Lifetime{} && s.flaw != needsNoExpiry:
		return memory.ExpiryRequired
	case op.Kind == wire.EraseNamespace && s.inDoubt(name, version):
		return memory.Conflict
	}
	if open := s.names.Open(); open != nil && op.Kind == wire.Put && open.Side(name) == rekey.New {
		if _, ok := open.Value(op.Value, rekey.Old); !ok {
			return memory.Conflict
		}
	}
	return nil
}

func (s *store) deadline(row memory.Record) memory.Time {
	deadline := row.ExpiresAt
	for ns, p := range s.policies {
		if cover := s.names.Cover(ns, p.commits, p.earlier); cover.Has(row.Name) {
			deadline = min(deadline, row.UpdatedAt.Add(p.limit))
		}
	}
	return deadline
}

func (s *store) isExpired(row memory.Record) bool {
	switch s.flaw {
	case expiresAll:
		return true
	case expiresEarly:
		return s.deadline(row) <= s.now.Add(1500*time.Millisecond)
	case expiresLate:
		return s.deadline(row) <= s.now.Add(-3*time.Second)
	case ignoresPolicies:
		return row.ExpiresAt <= s.now
	default:
		return s.deadline(row) <= s.now
	}
}

func (s *store) expire(o *owner) {
	o.rows = slices.DeleteFunc(o.rows, func(row memory.Record) bool {
		hiddenOnly := s.flaw == timeGoesBack || s.flaw == looseningRevives && row.ExpiresAt > s.now
		return s.isExpired(row) && !hiddenOnly
	})
}

// flip returns a record under its other name.
func (s *store) flip(row memory.Record, to rekey.Side) (memory.Record, bool) {
	open := s.names.Open()
	if open == nil || open.Side(row.Name) == to || open.Side(row.Name) == rekey.Neither {
		return row, false
	}
	row.Name, _ = open.Twin(row.Name)
	if value, ok := open.Value(row.Value, to); ok && s.flaw != oneValueLayout {
		row.Value = value
	}
	return row, true
}

// scan returns what a read can show, newest first.
func (s *store) scan(o *owner, owner string, op wire.Op, version memory.Version) []memory.Record {
	fits := func(r memory.Record) bool {
		if op.Kind == wire.Get {
			return r.Name == memory.Name{Owner: owner, Namespace: op.Namespace, Key: op.Key}
		}
		return r.Owner == owner && op.Namespace.Covers(r.Namespace) && op.Prefix.Covers(r.Namespace)
	}
	rows := o.rows
	if s.flaw == searchSkipsBarrier && op.Kind == wire.Search || s.flaw == listingSkipsBarrier && op.Kind == wire.ListNamespaces {
		rows = append(slices.Clone(o.quarantine), rows...)
	}
	var found []memory.Record
	for _, row := range slices.Backward(rows) {
		if twin, ok := s.flip(row, rekey.New); ok && fits(twin) {
			if !fits(row) || version >= s.renames[len(s.renames)-1].Version {
				row = twin
			} else if s.flaw == listsBothNames {
				found = append(found, twin)
			}
		}
		literal := bytes.Trim(op.Filter, "{}")
		if fits(row) && !s.isExpired(row) && (bytes.Contains(row.Value, literal) || s.flaw == ignoresFilters) {
			found = append(found, row)
		}
	}
	return found
}

func (s *store) read(o *owner, owner string, op wire.Op, version memory.Version) check.Result {
	result, found := check.Result{Epoch: o.epoch}, s.scan(o, owner, op, version)
	switch op.Kind {
	case wire.ListNamespaces:
		for _, row := range found {
			result.Namespaces = append(result.Namespaces, row.Namespace)
		}
		slices.SortFunc(result.Namespaces, func(a, b memory.Namespace) int { return slices.Compare(a.Labels(), b.Labels()) })
		result.Namespaces, found = slices.Compact(result.Namespaces), nil
	case wire.Search:
		found = slices.DeleteFunc(found, func(r memory.Record) bool { return r.Unindexed || len(r.Embedding) == 0 })
		if s.flaw == searchesOnlyNewest {
			found = found[:min(len(found), op.Limit)]
		}
		slices.SortFunc(found, func(a, b memory.Record) int {
			return cmp.Compare(cosine(op.Embedding, b.Embedding), cosine(op.Embedding, a.Embedding))
		})
		found = found[:min(len(found), op.Limit)]
	case wire.List:
		if s.flaw == listsOldestFirst {
			slices.Reverse(found)
		}
		if s.flaw == listsSkipOne && len(found) > 3 {
			found = slices.Delete(found, 2, 3)
		}
		found, result.Cursor = s.page(o, found, op)
	default:
	}
	for _, row := range found {
		result.Rows = append(result.Rows, check.RowOf(row.Name, row.Value, row.Revision, s.deadline(row)))
	}
	return result
}

// A walk is what is still to come of a list.
type walk struct {
	top, below uint64
	owed       []memory.Source
}

// page shows last the records that were rewritten before their turn.
func (s *store) page(o *owner, all []memory.Record, op wire.Op) (page []memory.Record, cursor []byte) {
	if op.Order != nil {
		return s.pageByKey(all, op)
	}
	w := walk{top: o.revision, below: math.MaxUint64}
	if op.Cursor != nil {
		w = s.walks[binary.BigEndian.Uint64(op.Cursor)]
	}
	var rewritten []memory.Record
	for _, row := range all {
		if row.Revision < w.below {
			page = append(page, row)
		} else if row.Revision > w.top && slices.Contains(w.owed, s.names.Origin(row.Name)) && s.flaw != walksSkipRewrites {
			rewritten = append(rewritten, row)
		}
	}
	if page = append(page, rewritten...); len(page) <= op.Limit {
		return page, nil
	}
	if w.below, w.owed = page[op.Limit-1].Revision, nil; w.below > w.top {
		w.below = 0
	}
	for _, row := range page[op.Limit:] {
		w.owed = append(w.owed, s.names.Origin(row.Name))
	}
	s.walks = append(s.walks, w)
	return page[:op.Limit], binary.BigEndian.AppendUint64(nil, uint64(len(s.walks)-1))
}

func (s *store) pageByKey(all []memory.Record, op wire.Op) (page []memory.Record, cursor []byte) {
	page = slices.DeleteFunc(all, func(r memory.Record) bool { return !op.Order.Has(r.Key) })
	if len(page) > op.Limit {
		if cursor = []byte("more"); s.flaw == sortsOnlyNewest {
			page = page[:op.Limit]
		}
	}
	slices.SortFunc(page, func(a, b memory.Record) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), slices.Compare(a.Namespace.Labels(), b.Namespace.Labels()))
	})
	if op.Order.Descending {
		slices.Reverse(page)
	}
	return page[:min(len(page), op.Limit)], cursor
}

func cosine(a, b memory.Vector) float64 {
	a, b = a.Floats(), b.Floats()
	var dot, squares float64
	for i := range a.Dimensions() {
		dot, squares = dot+float64(a.At(i)*b.At(i)), squares+float64(b.At(i)*b.At(i))
	}
	return dot / math.Sqrt(squares)
}

func (s *store) write(o *owner, epoch uint64, owner string, op wire.Op, version memory.Version) (check.Result, error) {
	asked := memory.Name{Owner: owner, Namespace: op.Namespace, Key: op.Key}
	row, _ := s.flip(memory.Record{Name: asked, Value: op.Value, Embedding: op.Embedding, Unindexed: op.Unindexed}, rekey.Old)
	if op.Kind.Erases() {
		s.erase(o, asked, op.Kind, version)
	}
	if !op.Kind.Writes() || op.Kind.Erases() {
		return check.Result{Epoch: o.epoch}, nil
	}
	var old memory.Record
	if i := slices.IndexFunc(o.rows, func(r memory.Record) bool { return r.Name == row.Name }); i >= 0 {
		old = o.rows[i]
	}
	var whole bool
	switch row.Ancestors, whole = s.trace(o, owner, op.Sources); {
	case !whole:
		return check.Result{}, memory.NotFound
	case op.IfEpoch != nil && (epoch > *op.IfEpoch && s.flaw != ignoresIfEpoch || s.flaw == failsConditions):
		return check.Result{}, memory.StaleEpoch
	case op.IfRevision != nil && (old.Revision != *op.IfRevision && s.flaw != ignoresIfRevision || s.flaw == failsConditions):
		return check.Result{}, memory.RevisionMismatch
	case op.Kind == wire.Touch && old.Revision == 0:
		return check.Result{}, memory.NotFound
	case op.Kind == wire.Touch:
		if row = old; s.flaw == touchDropsSources {
			row.Ancestors = nil
		}
	}
	if s.flaw == putKeepsSources {
		row.Ancestors = slices.Concat(row.Ancestors, old.Ancestors)
	}
	o.revision++
	row.Revision, row.UpdatedAt, row.ExpiresAt = o.revision, s.now, cmp.Or(op.Lifetime.DeadlineAt(s.now), memory.UntilErased)
	result := check.Result{Epoch: o.epoch, Revision: row.Revision, ExpiresAt: check.Time(s.deadline(row))}
	if s.flaw == dropsDeadlines || s.flaw == touchKeepsDeadline && op.Kind == wire.Touch {
		row.ExpiresAt = cmp.Or(old.ExpiresAt, memory.UntilErased)
	}
	o.rows = append(slices.DeleteFunc(o.rows, func(r memory.Record) bool { return r.Name == row.Name }), row)
	return result, nil
}

func (s *store) meaning(asked memory.Name, version memory.Version) rekey.Meaning {
	owner, _ := s.names.ResolveOwner(asked.Owner)
	return s.names.Meaning(owner, asked.Namespace, version)
}

// inDoubt is also true of an empty namespace that a rollback has taken records out of.
func (s *store) inDoubt(asked memory.Name, version memory.Version) bool {
	m := s.meaning(asked, version)
	owner, _ := s.names.ResolveOwner(asked.Owner)
	empty := len(s.scan(s.owner(owner), owner, wire.Op{Kind: wire.List, Namespace: asked.Namespace}, version)) == 0
	return m.Status == rekey.InDoubt || m.Status == rekey.Live && empty && len(s.names.FormerEras(owner, asked.Namespace, m, version)) > 0
}

func (s *store) erase(o *owner, asked memory.Name, kind wire.OpKind, version memory.Version) {
	o.epoch++
	if kind == wire.EraseOwner && s.flaw == eraseResetsRevisions {
		o.revision = 0
	}
	current, status := s.names.Resolve(asked)
	covers := func(row memory.Record) bool {
		twin, _ := s.flip(row, rekey.New)
		switch {
		case s.flaw == eraseSkipsOtherName && asked.Namespace != row.Namespace && twin.Name != row.Name,
			s.flaw == eraseSkipsRetiredNames && kind == wire.EraseKey && status != rekey.Live,
			s.flaw == eraseSkipsChildren && kind == wire.EraseNamespace && !slices.ContainsFunc(s.names.Aliases(row.Name),
				func(n memory.Name) bool { return n.Namespace == asked.Namespace }):
			return false
		case kind == wire.EraseKey && s.flaw == eraseReachesTooFar:
			return row.Key == current.Key
		case kind == wire.EraseKey:
			return status != rekey.Gone && (row.Name == current || twin.Name == current)
		}
		return kind == wire.EraseOwner || s.names.Shows(s.meaning(asked, version).Era, asked.Namespace, row.Name)
	}
	o.rows = slices.DeleteFunc(o.rows, func(row memory.Record) bool {
		return covers(row) || slices.ContainsFunc(row.Ancestors, func(origin memory.Source) bool {
			name, _ := s.names.Current(row.Owner, origin)
			return covers(memory.Record{Name: name}) && (kind == wire.EraseKey || s.flaw != onlyKeysSpread)
		})
	})
}

// trace returns the origins of some sources and their ancestors, and whether all are live.
func (s *store) trace(o *owner, owner string, sources []memory.Source) (ancestors []memory.Source, whole bool) {
	for _, source := range sources {
		stored, _ := s.flip(memory.Record{Name: source.Of(owner)}, rekey.Old)
		i := slices.IndexFunc(o.rows, func(r memory.Record) bool { return r.Name == stored.Name })
		if i < 0 && s.flaw != takesDeadSources || s.flaw == losesSources {
			return nil, false
		}
		if ancestors = append(ancestors, s.names.Origin(stored.Name)); i >= 0 && s.flaw != notTransitive {
			ancestors = append(ancestors, o.rows[i].Ancestors...)
		}
	}
	slices.SortFunc(ancestors, memory.Source.Compare)
	return slices.Compact(ancestors), true
}

// setPolicy reports false for a namespace that is in doubt.
func (s *store) setPolicy(p wire.Policy) bool {
	ended := slices.DeleteFunc(slices.Clone(s.renames), func(r wire.Rename) bool { return r.State == wire.BothNames })
	past, err := rekey.NewHistory(ended)
	if err != nil {
		panic(err)
	}
	follows, ok := past.Follows(p.Namespace)
	if ok {
		s.policies[p.Namespace] = policy{time.Duration(p.MaxTTLSeconds) * time.Second, len(past.Lasting().Past()), follows[0]}
	}
	return ok
}

func (s *store) setNames() {
	var err error
	if s.names, err = rekey.NewHistory(s.renames); err != nil {
		panic(err)
	}
}

// open activates a migration, unless it collides or reuses a name.
func (s *store) open(m wire.Migration) bool {
	mapping, err := rekey.Compile(m)
	if err != nil {
		panic(err)
	}
	_, reuses := s.names.Reuses(mapping)
	if _, revives := s.names.Revives(mapping); reuses || revives {
		return false
	}
	for _, o := range s.owners {
		s.expire(o)
		if slices.ContainsFunc(o.rows, func(r memory.Record) bool { return mapping.Side(r.Name) == rekey.New || s.names.Takes(mapping, r.Name) }) {
			return false
		}
		o.quarantine = slices.Clone(o.rows)
	}
	s.renames = append(s.renames, wire.Rename{Migration: m, State: wire.BothNames})
	s.setNames()
	return true
}

func (s *store) close(state wire.RenameState) {
	for _, o := range s.owners {
		s.expire(o)
		if state == wire.OldNames {
			s.spoilRollback(o)
			continue
		}
		for i := range o.rows {
			o.rows[i], _ = s.flip(o.rows[i], rekey.New)
		}
	}
	s.renames[len(s.renames)-1].State = state
	s.setNames()
}

func (s *store) spoilRollback(o *owner) {
	for _, old := range o.quarantine {
		i := slices.IndexFunc(o.rows, func(r memory.Record) bool { return r.Name == old.Name })
		switch _, moved := s.flip(old, rekey.New); {
		case !moved:
		case i < 0 && s.flaw == rollbackRestoresErased:
			o.rows = append(o.rows, old)
		case i >= 0 && s.flaw == rollbackRestoresOld:
			o.rows[i] = old
		case i >= 0 && s.flaw == rollbackDropsNew && o.rows[i].Revision != old.Revision:
			o.rows = slices.Delete(o.rows, i, i+1)
		}
	}
	slices.SortFunc(o.rows, func(a, b memory.Record) int { return cmp.Compare(a.Revision, b.Revision) })
}

func (s *store) copyOwners() map[string]*owner {
	owners := maps.Clone(s.owners)
	for name, o := range owners {
		owners[name] = o.clone()
	}
	return owners
}
