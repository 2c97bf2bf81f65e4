package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A retired name may go back to its own records, and to no others. Most migrations
// that break this rule show it in their patterns (Reuses). The rest take a few names
// that merely look like their own, and only the rows can tell whether a record had
// one of those (Takes). Store version 2 had no such rule, so a history may have
// broken it already (Ambiguous).

// Reuses returns the migration whose retired names m would give to other records.
// The history must have none open, and m must not be sealed.
func (h *History) Reuses(m *Mapping) (migration string, reuses bool) {
	if h == nil {
		return "", false
	}
	if m.owners {
		return chain{steps: append(slices.Clip(h.owners.steps), step{Mapping: m})}.reuses(len(h.owners.steps), m.to.example().Owner)
	}
	// A pattern that selects owners has an example of its own.
	owners := []string{m.to.example().Owner}
	for _, s := range h.rows {
		owners = append(owners, s.to.example().Owner)
	}
	slices.Sort(owners)
	for _, owner := range slices.Compact(owners) {
		owner, _ = h.ResolveOwner(owner)
		rows := h.rowsOf(owner)
		if rows.owners == nil {
			rows.owners = []string{owner}
		}
		rows.steps = append(slices.Clip(rows.steps), step{Mapping: m, ownerStage: len(h.owners.steps)})
		if migration, reuses = rows.reuses(len(h.rows), owner); reuses {
			break
		}
	}
	return migration, reuses
}

// reuses returns the earlier migration whose retired names step i plainly takes:
// all of them, or some in a namespace that has been retired as a whole. Of the
// owners that are sealed, it knows only the given one by name.
func (c chain) reuses(i int, owner string) (migration string, _ bool) {
	next := c.steps[i]
	given, tried := next.to.example(), map[memory.Name]bool{}
	for _, s := range slices.Backward(c.steps[:i]) {
		pattern, _ := s.sides()
		retired := pattern.example()
		if pattern.excludes(&next.to) || tried[retired] {
			continue
		}
		tried[retired] = s.namespaces
		if pattern.sealed() && pattern.owner.seal.matches(owner) {
			retired.Owner = owner
		}
		if c.takes(i, retired) {
			return s.name, true
		}
		current, status := c.resolve(retired, i)
		returning, _, _ := c.pair(i, current)
		if !s.namespaces || !next.namespaces || status != Retired || retired.Namespace.Covers(current.Namespace) || returning == Old {
			continue
		}
		for _, ns := range []memory.Namespace{retired.Namespace, given.Namespace} {
			for _, key := range []string{retired.Key, given.Key} {
				var b bindings
				if n := (memory.Name{Owner: retired.Owner, Namespace: ns, Key: key}); pattern.match(c.asOf(i, n), &b) && c.takes(i, n) {
					return s.name, true
				}
			}
		}
	}
	return "", false
}

// takes reports whether step i gives a retired name to another line than its own.
func (c chain) takes(i int, n memory.Name) bool {
	side, twin, _ := c.pair(i, n)
	if side != New {
		return false
	}
	// Where keys have been changed, only some keys of a live namespace are live.
	successor, status := c.resolve(twin, i)
	if status == Gone || status == Retired && (c.steps[i].owners || successor.Namespace != twin.Namespace || twin.Namespace == n.Namespace) {
		return false
	}
	current, status := c.resolve(n, i)
	stays, _, _ := c.pair(i, current) // or the step's check finds no record there
	return status == Retired && current != successor && stays != New
}

// Takes reports whether m would give another record a retired name of the one
// with a live name. The history must have no migration open.
func (h *History) Takes(m *Mapping, live memory.Name) bool {
	var c chain
	switch {
	case m.owners && h.renamesOwners():
		c, live = h.owners, wholeOwner(live.Owner)
	case !m.owners && h.renamesRows():
		c = h.rowsOf(live.Owner)
	}
	if !slices.ContainsFunc(c.steps, func(s step) bool { return s.mayLoseTo(m) }) {
		return false
	}
	name := live
	for i := range slices.Backward(c.steps) {
		side, alias, paired := c.pair(i, name)
		if !paired {
			continue
		}
		if is, successor, ok := m.pair(alias); is == New && ok && successor != live && c.live(successor, len(c.steps)) && !c.claimedAfter(i, alias) {
			return true
		}
		if side == New {
			name = alias
		}
	}
	return false
}

// AmbiguousOwner reports whether an owner's name is out of use, and has belonged
// to an owner whom it does not reach.
func (h *History) AmbiguousOwner(owner string) bool {
	return h.renamesOwners() && h.owners.ambiguous(wholeOwner(owner))
}

// Ambiguous reports whether the name of a live owner's row is out of use, and has
// belonged to a record that it does not reach.
func (h *History) Ambiguous(n memory.Name) bool {
	return h.renamesRows() && h.rowsOf(n.Owner).ambiguous(n)
}

func (c chain) ambiguous(n memory.Name) bool {
	current, status := c.resolve(n, len(c.steps))
	if status == Live {
		return false
	}
	return slices.ContainsFunc(c.holders(n), func(held holder) bool {
		switch {
		case status == Retired && held.current == current:
			return false
		case held.lostAt < 0:
			return true
		}
		_, plainly := c.reuses(held.lostAt, n.Owner)
		return plainly
	})
}

// A holder is a line that has had a name, and has not ended.
type holder struct {
	current memory.Name
	lostAt  int // the step that gave the name to the next line, or -1
}

// holders returns those of a name, the latest first.
func (c chain) holders(n memory.Name) (holders []holder) {
	// These are of the line that had a name at a stage, if one had.
	name, stage, began := n, 0, true
	current, lives := c.follow(n, 0, len(c.steps))
	if lives {
		holders = append(holders, holder{current, -1})
	}
	for i := range c.steps {
		side, twin, _ := c.pair(i, n)
		if side != New {
			continue
		}
		// One that merely returns is not traced again.
		if was, live := (chain{c.steps[stage:], c.owners}).origin(twin, i-stage); !live || was != name {
			was, began = c.origin(twin, i)
			current, lives = c.follow(was, 0, len(c.steps))
		}
		if name, stage = twin, i; !began {
			continue
		}
		if last := len(holders) - 1; last >= 0 && holders[last].lostAt < 0 {
			holders[last].lostAt = i
		}
		if lives {
			holders = append(holders, holder{current, -1})
		}
	}
	slices.Reverse(holders)
	return holders
}

// Each re-key that nests keys below their own namespace doubles its areas. One that has manyAreas is far from empty.
const manyAreas = 32

// Revives returns the migration that emptied a namespace into which m may bring names,
// unless m repeats or undoes one. That keeps erases possible, and names without a twin out.
func (h *History) Revives(m *Mapping) (migration string, revives bool) {
	if !h.renamesRows() || !m.namespaces || slices.ContainsFunc(h.rows, m.reverses) {
		return "", false
	}
	next, tried := len(h.rows), map[memory.Name]bool{}
	for _, s := range slices.Backward(h.rows) {
		retired, _ := s.sides()
		if !s.namespaces || retired.excludes(&m.to) || retired.owner.excludes(m.to.owner) {
			continue
		}
		emptied, _ := retired.rows()
		emptied.key = stem{}
		about := emptied.generic(retired.example().Owner)
		if tried[about] {
			continue
		}
		tried[about] = true
		p := newProof(chain{steps: append(slices.Clip(h.rows), step{Mapping: m})}, about.Owner)
		p.unsure, p.roughFrom = func(i int) bool { return i == next }, manyAreas
		if p.mayLive(emptied, next) == nil && (p.arrivals(emptied, next) != nil || m.leadsInto(emptied, p.owner)) {
			return s.name, true
		}
	}
	return "", false
}

// reverses reports whether m undoes a step that was committed, or repeats one that was rolled back.
func (m *Mapping) reverses(s step) bool {
	retired, successor := s.sides()
	return m.to.example() == retired.example() && m.from.example() == successor.example()
}

// leadsInto reports whether m gives a name in an area to any outside it, live or not.
// One without a twin may be live where a proof sees none.
func (m *Mapping) leadsInto(a area, owner string) bool {
	p := newProof(chain{steps: []step{{Mapping: m}}}, owner)
	p.unsure, p.ignored = func(int) bool { return true }, &a
	return p.arrivals(a, 0) != nil
}
