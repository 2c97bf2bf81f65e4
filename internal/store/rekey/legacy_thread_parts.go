package rekey

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Store version 5 may have left some records of a thread in other lifetimes, with other deadlines. Nothing says
// which of those is meant until the thread is written again. So each such part stays apart, and moves with every write.

// spareMark makes up the last label of an origin that Spares has made. It is not UTF-8, so no namespace has it.
const spareMark = "\xfd"

// maxDisplacements bounds each walk through the re-keys.
const maxDisplacements = 256

// maxSpares bounds those of a thread, since each costs its writes a lookup.
const maxSpares = 8

// Spares returns the origins of the parts for a thread's records that had other threads' lifetimes. Each re-key with a key
// pattern may have lent it one. Those that were rolled back count too, so that no spare is ever taken away.
func (t Threads) Spares(home memory.Namespace) (spares []memory.Namespace) {
	for _, s := range t.history.all {
		if s.from.key != nil && len(spares) < maxSpares {
			spares = append(spares, memory.NewNamespace(append(home.Labels(), strings.Repeat(spareMark, len(spares)+1))...))
		}
	}
	return spares
}

// IsSpare reports whether an origin is one of some thread's Spares.
func IsSpare(origin memory.Namespace) bool {
	return slices.ContainsFunc(origin.Labels(), func(label string) bool { return strings.HasPrefix(label, spareMark) })
}

// Parts returns the origins of the other lifetimes that a record's thread may have. None of them is any thread's own.
func (t Threads) Parts(record memory.Name, origin memory.Namespace) []memory.Namespace {
	if !t.whole || !t.WentByKeys() {
		return nil
	}
	thread, in := t.Of(record, origin)
	if !in {
		return nil
	}
	l := t.settled
	if side, _, _ := t.outcomes(record); side == New {
		l = t.underWay
	}
	parts := append(l.displaced(record.Owner, thread), t.Spares(origin)...)
	if l.splits {
		if keyed := l.keyedOrigin(record, thread); l.dissolved(record.Owner, keyed, thread) {
			parts = append(parts, keyed)
		}
	}
	return parts
}

// isInUnmergedPart reports whether a record is in a part of its thread, and has come through no re-key that merges lifetimes.
func (t Threads) isInUnmergedPart(record memory.Name, origin memory.Namespace) bool {
	if _, home, ok := t.namedBy(record, origin); !ok || !slices.Contains(t.Parts(record, home), origin) {
		return false
	}
	rows := t.history.rowsOf(record.Owner)
	for i, s := range slices.Backward(rows.steps) {
		side, twin, _ := rows.pair(i, record)
		if side != Neither && labelsKeys(s.from, s.to) {
			return false
		} else if side == New {
			record = twin
		}
	}
	return true
}

// Borrowed returns the origins of the lifetimes that store version 5 may have given a thread's records, and that are
// neither its own nor among its Parts. They may be other threads'.
func (t Threads) Borrowed(record memory.Name, origin memory.Namespace) (borrowed []memory.Namespace) {
	parts := t.Parts(record, origin)
	if len(parts) == 0 {
		return nil
	}
	thread, _ := t.Of(record, origin)
	borrowed = append(cmp.Or(t.underWay, t.settled).across(record.Owner, thread, New), t.history.keyedOrigin(record, thread))
	return slices.DeleteFunc(borrowed, func(keyed memory.Namespace) bool { return keyed == origin || slices.Contains(parts, keyed) })
}

// Lent reports whether store version 5 may have given a lifetime to the records of several threads.
func (t Threads) Lent(owner string, origin memory.Namespace) bool {
	return t.WentByKeys() && len(cmp.Or(t.underWay, t.settled).across(owner, origin, Old)) > 1
}

// across returns where any keys of a namespace may be at the other end of all re-keys, if it is given at this one.
func (l *layout) across(owner string, ns memory.Namespace, end Side) (places []memory.Namespace) {
	rows, steps, names := l.rowsOf(owner), slices.All(l.rows), []memory.Name{AnyKeyIn(owner, ns)}
	if end == New {
		steps = slices.Backward(l.rows)
	}
	for i, s := range steps {
		near := &s.from
		if end == New {
			near = &s.to
		}
		for j, n := range names {
			if side, twin, ok := rows.pair(i, n); side == end && ok {
				names[j] = twin
			} else if near.key != nil && len(names) < maxDisplacements {
				n.Key = near.example().Key
				if side, twin, ok := rows.pair(i, n); side == end && ok && twin.Namespace != n.Namespace {
					names = append(names, twin)
				}
			}
		}
	}
	for _, n := range names {
		if !slices.Contains(places, n.Namespace) {
			places = append(places, n.Namespace)
		}
	}
	return places
}

// displaced returns the lifetimes that lost their name to one which a re-key carried in beside their records.
func (l *layout) displaced(owner string, thread memory.Namespace) (origins []memory.Namespace) {
	carriers, names, met := l.carriersOf(owner), []memory.Name{AnyKeyIn(owner, thread)}, 0
	var earlier []memory.Name // where the thread's records may have been before the step
	for i, carrier := range slices.Backward(l.carriers) {
		for _, n := range names {
			side, twin, ok := carriers.pair(i, n)
			if side == New && ok && !carrier.takesSomeKeys {
				earlier = append(earlier, twin)
			}
			switch {
			case side == Neither, side == Old && carrier.takesSomeKeys:
				earlier = append(earlier, n)
			case side == New && carrier.givesSomeKeys && met < maxDisplacements:
				earlier, met = append(earlier, n), met+1
				origin := l.originAt(i, owner, n.Namespace)
				if _, stage := beginning(origin); stage == 0 { // store version 5 began no other
					origins = append(origins, origin)
				}
			}
		}
		names, earlier = earlier, names[:0]
	}
	return origins
}

// dissolved reports whether all records of a lifetime have gone into a thread, and left it behind under a retired name.
func (l *layout) dissolved(owner string, origin, thread memory.Namespace) bool {
	left, named := l.carriersOf(owner).follow(AnyKeyIn(owner, origin), 0, len(l.carriers))
	now, live := l.Current(owner, AnyKeyIn(owner, origin).Source())
	return named && !l.rowsOf(owner).live(left, len(l.rows)) && live && now.Namespace == thread
}
