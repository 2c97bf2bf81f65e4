package rekey

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A thread's lifetime is a namespace, but a re-key maps a namespace together with a key. So lifetimes
// have a history of their own: each follows the steps that carry lifetimes, and stays where it is
// through the others. Every namespace thus has one lifetime, whatever the keys, and no two have the same.
//
// A lifetime's origin is its name before all steps. Where a step has carried one away, the namespace
// may still take other keys, and a new one begins there. Its origin has a last label with that stage.
//
// A record is in its thread if a put of it with that name would join that lifetime. No other record
// comes about, but earlier releases have left some.

// stageMark begins that label. It is not UTF-8, so no namespace has it.
const stageMark = "\xfe"

// Threads names the lifetimes. While a migration of rows is under way, it answers for both of its outcomes.
type Threads struct {
	history  *History
	settled  *layout
	underWay *layout // once that has been committed
	whole    bool    // from store floor 6
}

// A layout is a history in which nothing is open and nothing was rolled back.
type layout struct {
	History
	carriers []step // without their keys
	merges   bool   // keyedOrigin gives several namespaces one lifetime
	splits   bool   // it gives one namespace a lifetime for each value of a label that has gone into the keys
}

// Threads returns those of the present. Unless whole, they are those of store version 5.
func (h *History) Threads(whole bool) Threads {
	t := Threads{settled: noLayout}
	if h != nil && h.threads.settled != nil {
		t = h.threads
	}
	t.history, t.whole = h, whole
	return t
}

var noLayout = new(layout)

// With adds a migration that has yet to be active.
func (t Threads) With(m *Mapping) Threads {
	if m.owners {
		return t
	}
	settled := *t.settled
	settled.rows, settled.carriers = slices.Clip(settled.rows), slices.Clip(settled.carriers)
	t.underWay = settled.after(step{Mapping: m, ownerStage: len(settled.owners.steps)})
	return t
}

func (t Threads) after(s step) Threads {
	switch {
	case s.owners:
		t.settled = new(*t.settled)
		t.settled.owners.steps = append(t.settled.owners.steps, s)
	case s.committed():
		t.settled = t.settled.after(s)
	case !s.rolledBack():
		t.underWay = t.settled.after(s)
	}
	return t
}

func (l *layout) after(s step) *layout {
	next := *l
	s.state = wire.NewNames
	if l.carries(s.Mapping) {
		keyless := s
		keyless.Mapping = &Mapping{from: s.from.withoutKey(), to: s.to.withoutKey()}
		keyless.takesSomeKeys, keyless.givesSomeKeys = !s.from.fitsKey(anyText), !s.to.fitsKey(anyText)
		next.carriers = append(next.carriers, keyless)
	}
	next.rows = append(next.rows, s)
	next.merges = l.merges || labelsKeys(s.from, s.to)
	next.splits = l.splits || labelsKeys(s.to, s.from)
	return &next
}

// labelsKeys reports whether a part of the one pattern's key is in a label of the other.
func labelsKeys(one, other pattern) bool {
	from, to := new(one.withoutKey()).uses(), new(other.withoutKey()).uses()
	for v := range to {
		if to[v] && !from[v] {
			return true
		}
	}
	return false
}

// carries reports whether a migration gives each namespace one new name of its own, and takes all of it:
// any key, or any that an earlier one has made.
func (l *layout) carries(m *Mapping) bool {
	from, to := m.from.withoutKey(), m.to.withoutKey()
	return m.namespaces && from.uses() == to.uses() &&
		(m.from.fitsKey(anyText) || slices.ContainsFunc(l.rows, func(s step) bool { return m.from.fitsKey(s.to.example().Key) }))
}

func (p *pattern) fitsKey(key string) bool { return p.key == nil || p.key.match(key, new(bindings)) }

func (p pattern) withoutKey() pattern {
	p.key = nil
	return p
}

// Origin returns that of the lifetime which a put under a live name shares with a namespace.
func (t Threads) Origin(record memory.Name, with memory.Namespace) memory.Namespace {
	if !t.whole {
		return t.history.keyedOrigin(record, with)
	}
	if side, _, _ := t.outcomes(record); side == New {
		return t.underWay.originOf(record.Owner, with)
	}
	return t.settled.originOf(record.Owner, with)
}

// keyedOrigin is Origin in store version 5, on which logged entries rest. It can give one namespace
// several lifetimes, or several one, so leaders log only the puts for which it is right.
func (h *History) keyedOrigin(record memory.Name, with memory.Namespace) memory.Namespace {
	record.Namespace = with
	return h.Origin(record).Namespace
}

// Of returns the name of a lifetime in the layout of a record's live name, and whether the record is in that thread.
func (t Threads) Of(record memory.Name, origin memory.Namespace) (_ memory.Namespace, in bool) {
	side, before, after := t.outcomes(record)
	thread, inBefore := t.settled.threadOf(before, origin, t.whole)
	if t.underWay == nil {
		return thread, inBefore
	}
	renamed, inAfter := t.underWay.threadOf(after, origin, t.whole)
	if side == New {
		thread = renamed
	}
	return thread, inBefore && inAfter
}

// Successor returns the name that a re-key gave the lifetime of a namespace, if that holds the record too.
func (t Threads) Successor(record memory.Name, with memory.Namespace) (_ memory.Namespace, ok bool) {
	l := cmp.Or(t.underWay, t.settled)
	return l.successor(record, l.originOf(record.Owner, with))
}

// MayBeMerged reports whether an earlier release may have given several threads one lifetime by a re-key.
func (t Threads) MayBeMerged() bool { return cmp.Or(t.underWay, t.settled).merges }

// Foreign reports whether a record's lifetime may be another thread's: by such a re-key, or by an edited import.
// That of a thread which was only split, or has lost its name, is still its own.
func (t Threads) Foreign(record memory.Name, origin memory.Namespace) bool {
	_, in := t.Of(record, origin)
	return !in && !IsSpare(origin) && (t.MayBeMerged() && !t.isInUnmergedPart(record, origin) ||
		!origin.Covers(t.history.Origin(record).Namespace) && !origin.Covers(record.Namespace))
}

// WentByKeys reports whether store version 5 may have given a put another lifetime than that of its namespace.
func (t Threads) WentByKeys() bool {
	return slices.ContainsFunc(cmp.Or(t.underWay, t.settled).rows, func(s step) bool { return s.from.key != nil })
}

// Home is for a record whose put got such a lifetime. It returns the one that the same put gets from store floor 6.
// There is none if a re-key has brought the threads of many namespaces into its own, since those would be merged.
func (t Threads) Home(record memory.Name, origin memory.Namespace) (home memory.Namespace, ok bool) {
	with, home, ok := t.namedBy(record, origin)
	return home, ok && (IsSpare(origin) || !t.hasIDInKey(record, with, origin))
}

// namedBy returns the expires_with of such a put, and the origin that it has from store floor 6.
func (t Threads) namedBy(record memory.Name, origin memory.Namespace) (with, home memory.Namespace, ok bool) {
	if _, in := t.Of(record, origin); in || !t.WentByKeys() {
		return with, home, false
	}
	for _, with = range slices.AppendSeq([]memory.Namespace{{}}, record.Namespace.Prefixes()) {
		home = t.Origin(record, with)
		if _, in := t.Of(record, home); in && (slices.Contains(t.Spares(home), origin) || origin == t.history.keyedOrigin(record, with)) {
			return with, home, true
		}
	}
	return with, home, false
}

// hasIDInKey reports whether a put got its lifetime by the text of its key, and not just by a pattern which that fits.
func (t Threads) hasIDInKey(record memory.Name, with, origin memory.Namespace) bool {
	l := cmp.Or(t.underWay, t.settled)
	return l.splits && !slices.ContainsFunc(l.rows, func(s step) bool {
		record.Key = s.to.example().Key
		return t.history.keyedOrigin(record, with) == origin
	})
}

// outcomes returns a record's names after a rollback and after a commit.
func (t Threads) outcomes(record memory.Name) (_ Side, before, after memory.Name) {
	if t.underWay == nil {
		return Neither, record, record
	}
	switch side, twin, ok := t.underWay.rowsOf(record.Owner).pair(len(t.underWay.rows)-1, record); {
	case !ok:
		return side, record, record
	case side == Old:
		return side, record, twin
	default:
		return side, twin, record
	}
}

func (l *layout) carriersOf(owner string) chain { return chain{l.carriers, l.rowsOf(owner).owners} }

func (l *layout) originOf(owner string, thread memory.Namespace) memory.Namespace {
	return l.originAt(len(l.carriers), owner, thread)
}

// originAt takes the name that a lifetime had at a stage of the carriers.
func (l *layout) originAt(stage int, owner string, thread memory.Namespace) memory.Namespace {
	carriers, n := l.carriersOf(owner), AnyKeyIn(owner, thread)
	for i := range slices.Backward(l.carriers[:stage]) {
		switch side, twin, _ := carriers.pair(i, n); side {
		case Old:
			return memory.NewNamespace(append(n.Namespace.Labels(), stageMark+strconv.Itoa(i+1))...)
		case New:
			n = twin
		case Neither:
		}
	}
	return n.Namespace
}

// beginning returns the first name of a lifetime, and the stage of the carriers at which it began.
func beginning(origin memory.Namespace) (first memory.Namespace, stage int) {
	for label := range origin.All() {
		if number, marked := strings.CutPrefix(label, stageMark); marked {
			labels := origin.Labels()
			stage, _ = strconv.Atoi(number) // originOf wrote it
			return memory.NewNamespace(labels[:len(labels)-1]...), stage
		}
	}
	return origin, 0
}

// follow returns the name that a lifetime has come to from a stage on, and whether that holds the record.
func (l *layout) follow(record memory.Name, first memory.Namespace, stage int) (_ memory.Namespace, holds bool) {
	thread, named := l.carriersOf(record.Owner).follow(AnyKeyIn(record.Owner, first), stage, len(l.carriers))
	return thread.Namespace, named && stage <= len(l.carriers) && thread.Namespace.Covers(record.Namespace)
}

// successor follows the lifetime that was carried away from where another began.
func (l *layout) successor(record memory.Name, origin memory.Namespace) (_ memory.Namespace, holds bool) {
	first, stage := beginning(origin)
	if stage == 0 {
		return first, false
	}
	return l.follow(record, first, stage-1)
}

func (l *layout) threadOf(record memory.Name, origin memory.Namespace, whole bool) (_ memory.Namespace, in bool) {
	if !l.renamesRows() {
		return origin, origin.Covers(record.Namespace)
	}
	first, stage := beginning(origin)
	thread, holds := l.follow(record, first, stage)
	// After chats has gone to chats/v2, a put there that still names chats would leave its thread behind.
	_, outdated := l.successor(record, origin)
	return thread, holds && !outdated && (whole || l.keyedOrigin(record, thread) == origin)
}
