package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// FormerRoots returns the roots that an owner's name has led to in the past, and
// no longer does. What was done under the name then lies at their places.
func (h *History) FormerRoots(owner string) (roots []string) {
	if !h.renamesOwners() {
		return nil
	}
	note := func(n memory.Name, stage int) {
		if root, live := h.owners.origin(n, stage); live && !slices.Contains(roots, root.Owner) {
			roots = append(roots, root.Owner)
		}
	}
	for i := range h.owners.steps {
		side, twin, _ := h.owners.pair(i, wholeOwner(owner))
		if side != Neither {
			note(wholeOwner(owner), i)
		}
		if side == New {
			note(twin, i)
		}
	}
	current := h.Root(owner)
	return slices.DeleteFunc(roots, func(root string) bool { return root == current })
}

// FormerPlaces returns the places of the FormerRoots.
func (h *History) FormerPlaces(placer memory.Hasher, owner string) (places []memory.Hash) {
	for _, root := range h.FormerRoots(owner) {
		places = append(places, placer.Owner(root))
	}
	return places
}

// HolderOf returns a live name of the owner that has a root, if one has.
func (h *History) HolderOf(root string) (owner string, live bool) {
	holder, live := h.owners.follow(wholeOwner(root), 0, len(h.owners.steps))
	return holder.Owner, live
}

// FormerNamespaces returns those outside a namespace from which re-keys have brought a live owner's names into it, whatever
// their keys. A label that may be any has a text that no pattern spells out.
func (h *History) FormerNamespaces(owner string, ns memory.Namespace) []memory.Namespace {
	if !h.renamesRows() {
		return nil
	}
	rows, known := h.rowsOf(owner), []memory.Namespace{ns}
	for i := range slices.Backward(h.rows) {
		for _, later := range known {
			name, arrives := rows.newNameIn(i, AnyKeyIn(owner, later))
			_, twin, _ := rows.pair(i, name)
			fromOutside := arrives && !later.Covers(twin.Namespace)
			if fromOutside && !slices.Contains(known, twin.Namespace) && len(known) < maxOrigins {
				known = append(known, twin.Namespace)
			}
		}
	}
	return known[1:]
}

// GivenBy returns the rename of owners, counted from 1, that last gave an owner this name. It is zero if none has.
func (h *History) GivenBy(owner string) (rename int, keepsClosings bool) {
	if h.renamesOwners() {
		for i, s := range slices.Backward(h.owners.steps) {
			if side, _, _ := h.owners.pair(i, wholeOwner(owner)); side == New {
				return i + 1, s.keepsClosings
			}
		}
	}
	return 0, false
}

// GivenOnlyAsBy reports whether a rename gave an owner this name, and every later one that
// gave it chose the same owner, as a repeat or an undoing does.
func (h *History) GivenOnlyAsBy(owner string, rename int) bool {
	var first memory.Name
	for i := rename - 1; i < len(h.owners.steps); i++ {
		side, twin, _ := h.owners.pair(i, wholeOwner(owner))
		if side != New && i >= rename {
			continue
		}
		root, live := h.owners.origin(twin, i)
		if i < rename {
			first = root
		}
		if side != New || !live || root != first {
			return false
		}
	}
	return rename <= len(h.owners.steps)
}

// AbandonedPlaces returns the FormerPlaces of a live name to which no name leads any more. So their closings are final.
func (h *History) AbandonedPlaces(placer memory.Hasher, owner string) (places []memory.Hash) {
	if _, status := h.ResolveOwner(owner); status != Live {
		return nil
	}
	for _, root := range h.FormerRoots(owner) {
		if _, isHeld := h.HolderOf(root); !isHeld {
			places = append(places, placer.Owner(root))
		}
	}
	return places
}
