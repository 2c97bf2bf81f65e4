package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A closing lies at its owner's place, and holds no name. So a re-key of owners cannot find the closed names
// among those that it gives away, and each of them then leads to another place. The first write by such a name
// therefore brings word from the places that the name has left. If none is closed, the owner keeps that.

var errPastNeeded = memory.Errorf(wire.PastNeeded, "a migration has given this name to its owner, and it may have been closed before")

var errNameClosed = memory.Errorf(memory.OwnerClosed, "an erase closed this name before a migration gave it to another owner, so nothing is saved under it; "+
	"once all work for the erased owner has ended, call reopen_owner (`lethe reopen`)")

// nameInDoubt returns the rename that gave the request's owner its name, if that may be closed, and otherwise zero.
func (w *writing) nameInDoubt() int {
	givenBy, keepsClosings := w.names().GivenBy(w.req.Owner)
	if !keepsClosings || slices.Contains(w.owner.OpenNames(), givenBy) || w.names().AbandonedPlaces(w.rules.Hasher, w.req.Owner) == nil {
		return 0
	}
	if slices.ContainsFunc(w.owner.OpenNames(), func(earlier int) bool { return w.names().GivenOnlyAsBy(w.req.Owner, earlier) }) {
		return 0
	}
	return givenBy
}

// takePast comes before the request's operations.
func (w *writing) takePast() *memory.Error {
	switch givenBy := w.nameInDoubt(); {
	case givenBy == 0 || !w.req.Keeps():
	case w.req.Past.GivenBy != givenBy:
		return errPastNeeded
	case w.req.Past.Closed:
		w.nameClosed = true
	default:
		w.owner.OpenName(givenBy)
	}
	return nil
}

// reportClosing answers a Recall.
func (r *reading) reportClosing(result *wire.Result) {
	if r.StoreFence() >= memory.ClosedNames && r.owner.Closed() {
		result.SetEraseFacts(wire.LeftClosed)
	}
}
