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

// RetiredNamespace reports whether a namespace is not live for a caller, and where its keys have gone.
// That is the namespace itself if it cannot tell.
func (h *History) RetiredNamespace(owner string, ns memory.Namespace, caller memory.Version) (current memory.Namespace, retired bool) {
	owner, status := h.ResolveOwner(owner)
	m := h.Meaning(owner, ns, caller)
	if status == Gone || m.Status == Live || m.Status == InDoubt && h.rowsOf(owner).live(AnyKeyIn(owner, ns), len(h.rows)) {
		return ns, false
	}
	return h.successor(owner, ns, m), true
}

func (h *History) successor(owner string, ns memory.Namespace, m Meaning) memory.Namespace {
	rows, key := h.rowsOf(owner), AnyKeyIn(owner, ns)
	if m.Withdrawn {
		key, _ = rows.newNameIn(int(m.Era/2), key)
	}
	current, _ := rows.resolve(key, len(h.rows))
	for _, held := range append(rows.holders(key), holder{current: current}) {
		if to := knownPart(held.current.Namespace); !ns.Covers(to) && rows.live(held.current, len(h.rows)) {
			return to
		}
	}
	return ns
}
