package rekey

import (
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A census finds the names that are in use in a namespace. It remembers what each
// step brings, or a history of moves to and fro would take exponential time.
//
// It reasons from examples, and is sometimes wrong. Yet it decides how entries of store
// versions 3 and 4 apply, so its answers must not change.
type census struct {
	chain
	brought map[arrivalAt][]memory.Name
	work    *int // left to spend; once it is negative, no answer counts
	// A partial census follows no retired name back. It is quick, and each tenant that it finds is one.
	partial bool
}

type arrivalAt struct {
	step int
	ns   memory.Namespace
	name memory.Name
}

// noRelease is a version at which no migration was rolled back.
const noRelease = ^memory.Version(0)

func newCensus(c chain) census {
	return census{c, map[arrivalAt][]memory.Name{}, new(math.MaxInt), false}
}

// tenants returns the most general names that are in use in or below a namespace.
// If there is none, it returns the step that retired the last, and that name.
func (c census) tenants(anyKey memory.Name, caller memory.Version) (tenants []memory.Name, step int, last memory.Name) {
	ns, tenants := anyKey.Namespace, []memory.Name{anyKey}
	for i, s := range c.steps {
		if *c.work -= 1 + len(tenants); *c.work < 0 {
			return nil, 0, last
		}
		var stay []memory.Name
		keep := func(n memory.Name) {
			if ns.Covers(n.Namespace) && !slices.Contains(stay, n) {
				stay = append(stay, n)
			}
		}
		earlier := len(tenants)
		arrival, arrives := c.newNameIn(i, anyKey)
		if arrives {
			tenants = append(tenants, c.arrivals(i, ns, arrival)...)
		}
		for j, n := range tenants {
			switch side, twin, ok := c.pair(i, n); {
			case side == Old && s.committed() && ok:
				keep(twin)
			case side == New && arrives && j < earlier: // its line ends, and the arrivals take over
			case side != New || !s.rolledBack():
				keep(n)
			}
		}
		if arrives && s.rolledBack() && caller == s.version && arrival.Namespace == ns {
			// Other keys may be in use here, but the release that was rolled back means its own.
			if _, twin, _ := c.pair(i, arrival); !ns.Covers(twin.Namespace) {
				stay = nil
			}
		}
		if len(stay) == 0 && len(tenants) > 0 {
			step, last = i, tenants[len(tenants)-1]
		}
		tenants = stay
	}
	return tenants, step, last
}

// arrivals returns the most general live names that step i brings into a namespace,
// given the most general that fits its pattern. If that is the new form of a retired
// name, they are the new forms of whatever is still in use where it comes from.
func (c census) arrivals(i int, ns memory.Namespace, general memory.Name) (names []memory.Name) {
	at := arrivalAt{i, ns, general}
	if names, known := c.brought[at]; known {
		return names
	}
	defer func() { c.brought[at] = names }()
	_, source, _ := c.pair(i, general)
	if c.live(source, i) {
		return []memory.Name{general}
	}
	if c.partial {
		return nil
	}
	before := c
	before.steps = c.steps[:i]
	around := memory.Name{Owner: source.Owner, Namespace: knownPart(source.Namespace), Key: anyText}
	for _, from := range []memory.Name{source, around} {
		tenants, _, _ := before.tenants(from, noRelease)
		for _, n := range tenants {
			if side, twin, ok := c.pair(i, n); side == Old && ok && ns.Covers(twin.Namespace) && !slices.Contains(names, twin) {
				names = append(names, twin)
			}
		}
	}
	return names
}

// A Version4Meaning is what an erase of a namespace is aimed at: the records that a read
// of it showed in an era.
type Version4Meaning struct {
	Era Era // the present, or the last in which a Retired namespace was live
	// Retired says that no name in the namespace is live, as far as the caller knows.
	Retired bool
	// Mixed says that its own records have left, while others may have come.
	Mixed bool
	// Reused says that it was retired from different records at different times.
	Reused bool
	// Withdrawn are the eras that a live namespace means to releases whose migrations
	// into it were rolled back.
	Withdrawn []Era
}

// MeaningInVersion4 returns what one of a live owner's namespaces means to a caller at an
// app version, as the entries of store versions 3 and 4 apply.
func (h *History) MeaningInVersion4(owner string, ns memory.Namespace, caller memory.Version) Version4Meaning {
	present := Version4Meaning{Era: h.Era()}
	if !h.renamesRows() {
		return present
	}
	rows, anyKey := newCensus(h.rowsOf(owner)), memory.Name{Owner: owner, Namespace: ns, Key: anyText}
	tenants, step, last := rows.tenants(anyKey, caller)
	if len(tenants) == 0 {
		return Version4Meaning{Era: openEra(step), Retired: true, Reused: rows.ambiguous(last)}
	}
	here := func(n memory.Name) bool { return n.Namespace == ns && rows.live(n, len(h.rows)) }
	elsewhere := func(held holder) bool { return !ns.Covers(held.current.Namespace) }
	present.Mixed = !slices.ContainsFunc(tenants, here) && slices.ContainsFunc(rows.holders(anyKey), elsewhere)
	for i, s := range h.rows {
		if !s.rolledBack() || s.version == caller {
			continue
		}
		if _, arrives := rows.newNameIn(i, anyKey); arrives {
			if theirs, step, _ := rows.tenants(anyKey, s.version); len(theirs) == 0 && step == i {
				present.Withdrawn = append(present.Withdrawn, openEra(i))
			}
		}
	}
	return present
}
