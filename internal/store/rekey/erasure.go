package rekey

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// This file has what a leader asks about an erase, besides its Meaning.

// FormerEras returns those after which a live owner's namespace was out of use, for everyone or for
// a release that was rolled back. An erase of it may be aimed at what it showed in them.
func (h *History) FormerEras(owner string, ns memory.Namespace, m Meaning, caller memory.Version) (eras []Era) {
	if !h.renamesRows() {
		return nil
	}
	p := newProof(h.rowsOf(owner), owner)
	withdrawals := p.withdrawals(ns)
	for _, i := range p.touching(ns) {
		withdrawn := slices.Contains(withdrawals, i) && (m.Status == Live || h.rows[i].version == caller)
		if openEra(i) != m.Era && (withdrawn || h.rows[i].takesOut(ns) && !p.liveAt(ns, i+1)) {
			eras = append(eras, openEra(i))
		}
	}
	return eras
}

// KeysLeft returns the eras after which a commit took keys right out of a live owner's namespace, and may have left it live.
func (h *History) KeysLeft(owner string, ns memory.Namespace) (eras []Era) {
	if !h.renamesRows() {
		return nil
	}
	rows := h.rowsOf(owner)
	for i, s := range h.rows {
		if s.committed() && s.from.key != nil && len(s.from.labels) <= len(ns.Labels()) && s.takesOut(ns) && rows.selects(i, owner) {
			eras = append(eras, openEra(i))
		}
	}
	return eras
}

// Outdated reports whether an owner's name is retired, and a namespace may have changed since it
// first was. The commit that has retired the namespace changes nothing in what it means.
func (h *History) Outdated(owner string, ns memory.Namespace, m Meaning) bool {
	current, status := h.ResolveOwner(owner)
	if status != Retired {
		return false
	}
	n, stage := wholeOwner(owner), 0
	for ; stage < len(h.owners.steps); stage++ {
		side, twin, _ := h.owners.pair(stage, n)
		if s := h.owners.steps[stage]; side == Old && s.committed() || side == New && s.rolledBack() && h.owners.live(twin, stage) {
			break
		}
	}
	return slices.ContainsFunc(newProof(h.rowsOf(current), current).touching(ns), func(i int) bool {
		return i >= h.rowsUpTo(stage) && (openEra(i) != m.Era || !h.rows[i].committed())
	})
}

// VouchesForKey reports whether the record that a row's name reaches is meant by it, for a live or
// retired owner. It may also mean the records with the other, live names.
func (h *History) VouchesForKey(n memory.Name) (others []memory.Name, ok bool) {
	if !h.renamesRows() {
		return nil, true
	}
	reached, status := h.Resolve(n)
	late := h.rowsBefore(n.Owner)
	n.Owner, _ = h.ResolveOwner(n.Owner)
	rows, givenLate := h.rowsOf(n.Owner), false
	for i := late; i < len(h.rows); i++ {
		side, _, _ := rows.pair(i, n)
		givenLate = givenLate || side == New
	}
	// The line that a step had given the name to by then may have ended, and so be no holder.
	if then, _, _ := rows.lastHolder(n, late); givenLate && status != Gone && then != n && then.Source() != h.Origin(reached) {
		return nil, false
	}
	origins := map[memory.Name]memory.Source{reached: h.Origin(reached)} // a record that went there and back is a holder each time
	for i, held := range rows.holders(n) {
		if _, known := origins[held.current]; !known {
			origins[held.current] = h.Origin(held.current)
		}
		switch other := status == Gone || origins[held.current] != origins[reached]; {
		case status != Gone && (i == 0 && (other || held.lostAt >= 0) || i > 0 && other && givenLate):
			return nil, false // it reaches another than the last to have had the name
		case other:
			others = append(others, held.current)
		}
	}
	return others, true
}

// SharedOwner reports whether an owner's name is out of use, and could have been that
// of two owners. Only a vetted migration is known to have shown that the first had no records.
func (h *History) SharedOwner(owner string) bool {
	current, status := h.ResolveOwner(owner)
	return status != Live && slices.ContainsFunc(h.owners.holders(wholeOwner(owner)), func(held holder) bool {
		return held.current.Owner != current && (held.lostAt < 0 || !h.owners.steps[held.lostAt].vetted)
	})
}

// rowsBefore returns how many migrations of rows had begun when an owner's name was last live.
func (h *History) rowsBefore(owner string) int {
	n, stage := wholeOwner(owner), len(h.owners.steps)
	for ; stage > 0 && !h.owners.live(n, stage); stage-- {
		if side, twin, _ := h.owners.pair(stage-1, n); side == New && h.owners.live(twin, stage-1) {
			stage--
			break
		}
	}
	return h.rowsUpTo(stage)
}

// rowsUpTo returns how many migrations of rows had begun by the end of a stage of owners.
func (h *History) rowsUpTo(stage int) int {
	if late := slices.IndexFunc(h.rows, func(s step) bool { return s.ownerStage > stage }); late >= 0 {
		return late
	}
	return len(h.rows)
}

// Blame names, for a refusal, the last few migrations that may have taken records out of a namespace, or into it.
func (h *History) Blame(ns memory.Namespace) string {
	const few = 4
	var names []string
	for _, s := range h.Past() {
		if s.touches(ns) {
			names = append(names, strconv.Quote(s.name))
		}
	}
	if names == nil {
		return "the migrations so far"
	}
	return "migration " + strings.Join(names[max(0, len(names)-few):], " and ")
}
