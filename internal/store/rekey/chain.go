package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A chain is the migrations of one kind, of owners or of rows, oldest first.
// Stage i is the time between steps i-1 and i.
//
// Every name begins a line at stage 0. A step that commits gives the lines at its
// old names their new ones, and any step ends the lines that it finds at its new
// names, having checked that no record is there. So lines never join, and a name
// is live exactly while a line is at it.
type chain struct {
	steps []step
	// owners are the names that the rows' owner has had at each stage of the
	// chain of owners. Without them, a name's own Owner holds throughout.
	owners []string
}

type step struct {
	*Mapping
	name       string
	state      wire.RenameState
	version    memory.Version
	vetted     bool
	ownerStage int
	rivals     []int // the later steps that might claim a name which this one retired

	keepsClosings bool
}

// extend appends a step. Finding rivals here keeps the search for a record's
// aliases, which reads may need for every row, from being quadratic.
func extend(steps []step, next step) []step {
	for i, s := range steps {
		if s.mayLoseTo(next.Mapping) {
			steps[i].rivals = append(steps[i].rivals, len(steps))
		}
	}
	return append(steps, next)
}

func (s step) committed() bool  { return s.state == wire.NewNames }
func (s step) rolledBack() bool { return s.state == wire.OldNames }

// sides returns the pattern that the step has retired, and the one that it has kept.
func (s step) sides() (retired, successor *pattern) {
	if s.rolledBack() {
		return &s.to, &s.from
	}
	return &s.from, &s.to
}

// mayLoseTo reports whether a later migration might claim a name that the step retired.
func (s step) mayLoseTo(later *Mapping) bool {
	retired, _ := s.sides()
	return !retired.excludes(&later.to) && (!s.owners || !retired.owner.excludes(later.to.owner))
}

// asOf returns n with the name that its owner had during step i.
func (c chain) asOf(i int, n memory.Name) memory.Name {
	if c.owners != nil {
		n.Owner = c.owners[c.steps[i].ownerStage]
	}
	return n
}

// pair returns what step i makes of n. A new name without a twin is no record's,
// so the step leaves it alone.
func (c chain) pair(i int, n memory.Name) (side Side, twin memory.Name, ok bool) {
	side, twin, ok = c.steps[i].pair(c.asOf(i, n))
	if c.owners != nil {
		twin.Owner = n.Owner
	}
	if side == New && !ok {
		side = Neither
	}
	return side, twin, ok
}

// origin returns where the line began that is at n at a stage, if one is.
func (c chain) origin(n memory.Name, stage int) (origin memory.Name, live bool) {
	for i := stage - 1; i >= 0; i-- {
		switch side, twin, _ := c.pair(i, n); {
		case side == New && c.steps[i].rolledBack(), side == Old && c.steps[i].committed():
			return n, false
		case side == New:
			n = twin
		}
	}
	return n, true
}

// live reports whether a line is at n at a stage.
func (c chain) live(n memory.Name, stage int) bool {
	_, live := c.origin(n, stage)
	return live
}

// follow returns where the line that is at n at one stage is at a later one, if
// it has not ended.
func (c chain) follow(n memory.Name, from, to int) (current memory.Name, live bool) {
	for i := from; i < to; i++ {
		side, twin, ok := c.pair(i, n)
		moves := side == Old && c.steps[i].committed()
		if side == New || moves && !ok {
			return n, false
		}
		if moves {
			n = twin
		}
	}
	return n, true
}

// claims reports whether step i takes its new name n from the line that had it
// last. It does if it gives n to another line. It also does if it takes over
// n's namespace, where an erase must from then on mean only the newcomers.
func (c chain) claims(i int, n, twin memory.Name) bool {
	return c.live(twin, i) || twin.Namespace != n.Namespace
}

// resolve returns a live name of the line that n reaches at a stage. If it is
// Gone, the name returned is the origin of the line that ended.
func (c chain) resolve(n memory.Name, stage int) (memory.Name, Status) {
	if c.live(n, stage) {
		return n, Live
	}
	origin, had, mixedAt := c.lastHolder(n, stage)
	if had {
		if current, live := c.follow(origin, 0, stage); live {
			return current, Retired
		}
	}
	if mixedAt >= 0 {
		// No record that lives has had n. But n is the new form of a retired name,
		// like an old key in a new namespace, and so means what that name meant.
		_, twin, _ := c.pair(mixedAt, n)
		meant, status := c.resolve(twin, mixedAt)
		if side, _, _ := c.pair(mixedAt, meant); status == Retired && side == Old {
			if current, live := c.follow(meant, mixedAt, stage); live {
				return current, Retired
			}
		}
	}
	return origin, Gone
}

// lastHolder returns the origin of the last line to have had n, unless a step
// has claimed n since. mixedAt is the last step since then that made n the new
// form of a retired name, or -1.
func (c chain) lastHolder(n memory.Name, stage int) (origin memory.Name, had bool, mixedAt int) {
	mixedAt = -1
	for i := stage - 1; i >= 0; i-- {
		side, twin, _ := c.pair(i, n)
		if side != New {
			continue
		}
		if origin, live := c.origin(twin, i); live {
			return origin, true, mixedAt
		}
		if mixedAt = max(mixedAt, i); c.claims(i, n, twin) {
			return n, false, mixedAt
		}
	}
	return n, true, mixedAt
}

// appendAliases appends the other names of the line at n that no step has
// claimed since, newest first.
func (c chain) appendAliases(aliases []memory.Name, n memory.Name) []memory.Name {
	for i := range slices.Backward(c.steps) {
		side, twin, ok := c.pair(i, n)
		if !ok {
			continue
		}
		if !slices.Contains(aliases, twin) && !c.claimedAfter(i, twin) {
			aliases = append(aliases, twin)
		}
		if side == New {
			n = twin
		}
	}
	return aliases
}

func (c chain) claimedAfter(step int, n memory.Name) bool {
	for _, i := range c.steps[step].rivals {
		if side, twin, _ := c.pair(i, n); side == New && c.claims(i, n, twin) {
			return true
		}
	}
	return false
}
