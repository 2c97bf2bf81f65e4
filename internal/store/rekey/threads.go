package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A thread's lifetime is a namespace, but a re-key maps a namespace together with a key. The log stores a
// put under the OriginOfLifetime, which alone would give one namespace several lifetimes, or several one.
//
// So each lifetime has at most one name, whatever the keys, and no two have the same. It follows the
// steps that carry lifetimes, and stays where it is through the others. A record is in its thread if
// a put of it with that name would join that lifetime. Leaders let no other record come about.

// OriginOfLifetime returns that of the lifetime which a put shares with a namespace. Logged entries rest on it.
func (h *History) OriginOfLifetime(record memory.Name, with memory.Namespace) memory.Namespace {
	record.Namespace = with
	return h.Origin(record).Namespace
}

// Threads names the lifetimes. While a migration of rows is under way, it answers for both of its outcomes.
type Threads struct {
	settled  layout
	underWay *layout // once that has been committed
}

// A layout is a history in which nothing is open and nothing was rolled back.
type layout struct {
	History
	carriers []step // without their keys
}

// Threads returns those of the present.
func (h *History) Threads() *Threads {
	if h == nil || h.threads == nil {
		return noThreads
	}
	return h.threads
}

var noThreads = new(Threads)

// With adds a migration that has yet to be active.
func (t *Threads) With(m *Mapping) *Threads {
	if m.owners {
		return t
	}
	next := Threads{settled: t.settled}
	next.settled.rows, next.settled.carriers = slices.Clip(next.settled.rows), slices.Clip(next.settled.carriers)
	next.add(step{Mapping: m, ownerStage: len(t.settled.owners.steps)})
	return &next
}

func (t *Threads) add(s step) {
	switch {
	case s.owners:
		t.settled.owners.steps = append(t.settled.owners.steps, s)
	case s.committed():
		t.settled = t.settled.after(s)
	case !s.rolledBack():
		t.underWay = new(t.settled.after(s))
	}
}

func (l layout) after(s step) layout {
	s.state = wire.NewNames
	if l.carries(s.Mapping) {
		keyless := s
		keyless.Mapping = &Mapping{from: s.from.withoutKey(), to: s.to.withoutKey()}
		l.carriers = append(l.carriers, keyless)
	}
	l.rows = append(l.rows, s)
	return l
}

// carries reports whether a migration gives each namespace one new name of its own, and takes all of it:
// any key, or any that an earlier one has made.
func (l *layout) carries(m *Mapping) bool {
	takes := func(key string) bool { return m.from.key == nil || m.from.key.match(key, new(bindings)) }
	from, to := m.from.withoutKey(), m.to.withoutKey()
	return m.namespaces && from.uses() == to.uses() &&
		(takes(anyText) || slices.ContainsFunc(l.rows, func(s step) bool { return takes(s.to.example().Key) }))
}

func (p pattern) withoutKey() pattern {
	p.key = nil
	return p
}

// Of returns the name of a lifetime in the layout of a record's live name, and whether the record is in that thread.
func (t *Threads) Of(record memory.Name, origin memory.Namespace) (_ memory.Namespace, in bool) {
	if t.underWay == nil {
		return t.settled.threadOf(record, origin)
	}
	before, after := record, record
	side, twin, ok := t.underWay.rowsOf(record.Owner).pair(len(t.underWay.rows)-1, record)
	if ok && side == Old {
		after = twin
	} else if ok {
		before = twin
	}
	thread, inBefore := t.settled.threadOf(before, origin)
	renamed, inAfter := t.underWay.threadOf(after, origin)
	if side == New {
		thread = renamed
	}
	return thread, inBefore && inAfter
}

func (l *layout) threadOf(record memory.Name, origin memory.Namespace) (_ memory.Namespace, in bool) {
	if !l.renamesRows() {
		return origin, origin.Covers(record.Namespace)
	}
	carriers := chain{l.carriers, l.rowsOf(record.Owner).owners}
	thread, named := carriers.follow(anyKeyIn(record.Owner, origin), 0, len(l.carriers))
	return thread.Namespace, named && thread.Namespace.Covers(record.Namespace) && l.OriginOfLifetime(record, thread.Namespace) == origin
}
