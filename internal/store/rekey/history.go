package rekey

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Status says whether a name is in use.
type Status int

// The statuses.
const (
	Live    Status = iota // in use, as both names of an open migration are
	Retired               // out of use; its record goes by another name
	Gone                  // out of use, and no record that had it can still live
	InDoubt               // of a namespace: shown to be neither Live nor Retired
)

// A History is the migrations that have been active. It is immutable, and a nil
// or zero History is empty.
//
// A name is resolved in two parts: first the owner, through the renames of
// owners alone, then the row within that owner. So any name of an owner goes
// with any name of its rows, and no name leads out of its owner's place.
type History struct {
	owners  chain
	rows    []step
	all     []step // of both kinds, in order
	open    *Mapping
	threads Threads
	// lasting leaves out the migrations that were rolled back. It is nil if none was.
	lasting *History
}

// NewHistory compiles renames, oldest first. Only the last may be open.
func NewHistory(renames []wire.Rename) (*History, error) {
	h := &History{threads: Threads{settled: noLayout}}
	for i, rename := range renames {
		mapping, err := Compile(rename.Migration)
		if err != nil {
			return nil, fmt.Errorf("migration %d of the history: %w", i+1, err)
		}
		s := step{Mapping: mapping, name: rename.Name, state: rename.State, version: rename.Version, vetted: rename.Vetted, ownerStage: len(h.owners.steps)}
		s.keepsClosings = rename.KeepsClosings
		switch {
		case rename.State == wire.BothNames && i == len(renames)-1:
			h.open = mapping
		case !s.committed() && !s.rolledBack():
			return nil, fmt.Errorf("migration %d of %d in the history cannot be in state %q", i+1, len(renames), rename.State)
		}
		h.threads = h.threads.after(s)
		if h.all = append(h.all, s); mapping.owners {
			h.owners.steps = extend(h.owners.steps, s)
		} else {
			h.rows = extend(h.rows, s)
		}
	}
	if lasting := slices.DeleteFunc(slices.Clone(renames), func(r wire.Rename) bool { return r.State == wire.OldNames }); len(lasting) < len(renames) {
		var err error
		if h.lasting, err = NewHistory(lasting); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// Lasting returns the history as if no migration that was rolled back had ever begun.
func (h *History) Lasting() *History {
	if h == nil || h.lasting == nil {
		return h
	}
	return h.lasting
}

// Open returns the migration whose old and new names are both live, or nil.
func (h *History) Open() *Mapping {
	if h == nil {
		return nil
	}
	return h.open
}

func (h *History) renamesOwners() bool { return h != nil && len(h.owners.steps) > 0 }
func (h *History) renamesRows() bool   { return h != nil && len(h.rows) > 0 }

// ResolveOwner returns a live name of the owner that a name reaches. The name
// comes back unchanged unless it is Retired.
func (h *History) ResolveOwner(owner string) (current string, status Status) {
	if !h.renamesOwners() {
		return owner, Live
	}
	n, status := h.owners.resolve(wholeOwner(owner), len(h.owners.steps))
	if status == Gone {
		return owner, Gone
	}
	return n.Owner, status
}

// Root returns the name that an owner had before any rename; its hash is the
// owner's place. Names share a root only if they reach the same owner.
func (h *History) Root(owner string) string {
	if !h.renamesOwners() {
		return owner
	}
	now := len(h.owners.steps)
	root, live := h.owners.origin(wholeOwner(owner), now)
	if live {
		return root.Owner
	}
	root, status := h.owners.resolve(wholeOwner(owner), now)
	if status == Retired {
		root, _ = h.owners.origin(root, now)
	}
	return root.Owner
}

// rowsOf returns the chain that a live owner's rows have been through.
func (h *History) rowsOf(owner string) chain {
	rows := chain{steps: h.rows}
	if !h.renamesOwners() {
		return rows
	}
	rows.owners = make([]string, len(h.owners.steps)+1)
	for i := len(h.owners.steps); ; i-- {
		if rows.owners[i] = owner; i == 0 {
			return rows
		}
		if side, twin, _ := h.owners.pair(i-1, wholeOwner(owner)); side == New {
			owner = twin.Owner
		}
	}
}

// Resolve returns a live name of the record that a name reaches. The name comes
// back unchanged unless it is Retired.
//
// Every name that a record has had reaches it, and no other record, until a
// later migration claims that name.
func (h *History) Resolve(n memory.Name) (current memory.Name, status Status) {
	current = n
	current.Owner, status = h.ResolveOwner(n.Owner)
	if status == Gone || !h.renamesRows() {
		return current, status
	}
	current, rowStatus := h.rowsOf(current.Owner).resolve(current, len(h.rows))
	if rowStatus == Gone {
		return n, Gone
	}
	return current, max(status, rowStatus)
}

// Aliases returns the names of the record stored under a name, live or retired
// but not claimed since: that name, the row's other names within that owner,
// and then that row under the owner's other names. Any of these owners with any
// of these rows reaches the record too.
func (h *History) Aliases(stored memory.Name) []memory.Name {
	aliases := []memory.Name{stored}
	if h.renamesRows() {
		aliases = h.rowsOf(stored.Owner).appendAliases(aliases, stored)
	}
	if h.renamesOwners() {
		aliases = h.owners.appendAliases(aliases, stored)
	}
	return aliases
}
