package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A guard stops work that has read before an erase. It cannot stop a job that was queued before the erase
// and starts after it, since that looks like a user who has come back. So an owner's erase closes the owner,
// and only a reopening says that the older work has ended.

var errOwnerClosed = memory.Errorf(memory.OwnerClosed, "an erase has closed this owner, so nothing is saved for them; "+
	"if they have come back, call reopen_owner (`lethe reopen`); "+
	`to erase an owner who goes on, use clear_owner ("close": false, or --keep-open) in place of erase_owner`)

// closeIfAsked follows the note of an owner's erase. A clearing leaves the owner as it is, open or closed.
func (w *writing) closeIfAsked(op *wire.Op) (facts wire.EraseFacts) {
	if op.Closes() && w.StoreFence() >= memory.ClosedOwners {
		w.owner.Close()
		w.notes.Closing()
	}
	if w.owner.Closed() {
		facts = wire.LeftClosed
	}
	return facts
}

func (w *writing) reopen() *memory.Error {
	if err := w.rules.CheckOwner(w.req.Owner); err != nil {
		return err
	}
	givenBy := w.nameInDoubt()
	if w.owner.Reopen(); givenBy != 0 {
		w.owner.OpenName(givenBy)
	}
	w.notes.Reopening(w.owner.OpenNames()) // even if it was open, since the target may not know that yet
	return nil
}

// closesOtherwise reports whether one of a request and its remembered namesake closes, and the other only clears.
// They have one fingerprint, so that a retry may go through a gateway of store version 6.
func closesOtherwise(req *wire.Request, remembered *wire.Response) bool {
	if req.Ops[0].Kind != wire.EraseOwner || len(remembered.Results) == 0 {
		return false
	}
	facts, reported := remembered.Results[0].EraseFacts()
	return reported && facts.Has(wire.AskedToClose) != req.Ops[0].Closes()
}
