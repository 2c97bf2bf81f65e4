package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// maxReach is the number of prefixes beyond which scanning all of an owner's
// rows is the better plan.
const maxReach = 32

// Reach returns prefixes, none covering another, under which a row may be stored
// while one of its live names lies in ns; withRetired counts retired names too.
// They may hold other rows as well, and the root stands for anywhere.
func (h *History) Reach(ns memory.Namespace, withRetired bool) []memory.Namespace {
	reach := []memory.Namespace{ns}
	if !h.renamesRows() {
		return reach
	}
	steps := h.rows
	if !withRetired {
		if steps = steps[len(steps)-1:]; steps[0].Mapping != h.open {
			return reach
		}
	}
	for _, s := range steps {
		if !s.namespaces {
			continue
		}
		for _, prefix := range slices.Clone(reach) {
			if !s.rolledBack() {
				reach = withImage(reach, prefix, &s.from, &s.to)
			}
			if !s.committed() {
				reach = withImage(reach, prefix, &s.to, &s.from)
			}
		}
		if len(reach) > maxReach {
			return []memory.Namespace{{}}
		}
	}
	return reach
}

// maxOrigins is the number of prefixes beyond which Origins gives up.
const maxOrigins = 256

// Origins returns prefixes, none covering another, under which lies the Origin of every
// record that a namespace has ever shown. They may hold others as well, and the root
// stands for anywhere.
func (h *History) Origins(ns memory.Namespace) []memory.Namespace {
	origins := []memory.Namespace{ns}
	if !h.renamesRows() {
		return origins
	}
	for _, s := range slices.Backward(h.rows) {
		if !s.namespaces {
			continue
		}
		for _, prefix := range slices.Clone(origins) {
			origins = withImage(origins, prefix, &s.to, &s.from)
		}
		if len(origins) > maxOrigins {
			return []memory.Namespace{{}}
		}
	}
	return origins
}

// withImage widens reach by what becomes of the names under a prefix when they
// go from one pattern to the other.
func withImage(reach []memory.Namespace, prefix memory.Namespace, source, target *pattern) []memory.Namespace {
	var b bindings
	if _, overlaps := source.matchLabels(prefix, &b); !overlaps {
		return reach
	}
	image := target.renderLabels(prefix, source, &b)
	if slices.ContainsFunc(reach, func(ns memory.Namespace) bool { return ns.Covers(image) }) {
		return reach
	}
	return append(slices.DeleteFunc(reach, image.Covers), image)
}

// RetiredNamespace reports whether every key that a caller at this version can
// expect directly in ns is retired and has moved out of ns, and if so where to.
// It reports false when in doubt of that, and if it finds a live name below ns.
func (h *History) RetiredNamespace(owner string, ns memory.Namespace, caller memory.Version) (current memory.Namespace, retired bool) {
	return h.retiredNamespace(owner, ns, caller, true)
}

// RetiredNamespaceInVersion2 takes a namespace for live once a later step's new names have
// covered it, though none may have come, and overlooks the names below it. That decides how
// batches of store version 2 apply.
func (h *History) RetiredNamespaceInVersion2(owner string, ns memory.Namespace, caller memory.Version) (current memory.Namespace, retired bool) {
	return h.retiredNamespace(owner, ns, caller, false)
}

func (h *History) retiredNamespace(owner string, ns memory.Namespace, caller memory.Version, proves bool) (current memory.Namespace, retired bool) {
	if !h.renamesRows() {
		return ns, false
	}
	owner, status := h.ResolveOwner(owner)
	rows := h.rowsOf(owner)
	anyKey := memory.Name{Owner: owner, Namespace: ns, Key: anyText}
	expected, until, vacated := rows.vacated(anyKey, caller)
	if status == Gone || !vacated || until < len(h.rows) && (!proves || !rows.deserted(anyKey)) {
		return ns, false
	}
	moved, status := rows.resolve(expected, until)
	moved, live := rows.follow(moved, until, len(h.rows))
	if current = knownPart(moved.Namespace); status != Retired || !live || ns.Covers(current) {
		return ns, false
	}
	// A name below it keeps a namespace live, except for the release whose keys were rolled back.
	if proves && expected == anyKey && newProof(rows, owner).liveAt(ns, len(h.rows)) {
		return ns, false
	}
	return current, true
}

// vacated reports whether a step has retired every key that the caller expects in a namespace.
// It returns the most general such name, and the stage until which no step can have brought any in.
func (c chain) vacated(anyKey memory.Name, caller memory.Version) (expected memory.Name, until int, _ bool) {
	until = len(c.steps)
	for i, s := range slices.Backward(c.steps) {
		if !s.namespaces {
			continue
		}
		var b bindings
		inNew := s.to.matchScope(c.asOf(i, anyKey), &b)
		if inNew && !s.rolledBack() {
			until = i
			continue
		}
		if expected = anyKey; inNew && caller == s.version && s.to.key != nil {
			// Other keys may be in use there, but the release that was rolled back
			// looks for its own, and must not be told that there are none.
			for v := range variable(maxVariables) {
				b.bind(v, anyText)
			}
			expected.Key = s.to.key.render(&b)
		}
		if side, _, _ := c.pair(i, expected); side == Old && s.committed() || side == New && s.rolledBack() {
			return expected, until, true
		}
	}
	return anyKey, until, false
}

// deserted reports whether no key in a namespace is live. It follows the namespace back through
// the steps that leave keys alone. Where one that changes them may have brought some in, it is in doubt.
func (c chain) deserted(anyKey memory.Name) bool {
	for i, s := range slices.Backward(c.steps) {
		side, twin, _ := c.pair(i, anyKey)
		switch {
		case !s.namespaces:
		case s.to.key != nil && s.to.matchScope(c.asOf(i, anyKey), new(bindings)):
			if !s.rolledBack() {
				return false
			}
		case side == Old && s.committed(), side == New && s.rolledBack():
			return true
		case side == New:
			anyKey = twin
		}
	}
	return false
}
