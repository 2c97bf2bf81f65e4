package shard

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// An erase may close its owner, which stops the job that was queued before it and starts after it.
// The deadline lies beside the epoch, so it holds under all of the owner's names, and goes where the epoch goes.

// checkClosed refuses a request that would save anything for a closed owner.
func (w *writing) checkClosed() *memory.Error {
	if end := w.owner.ClosedUntil(); end != 0 && w.req.Saves() {
		return memory.Errorf(memory.OwnerClosed, "an erase has closed the owner until %s; drop this write, or reopen the owner first", end)
	}
	return nil
}

// closeFor follows the note of an owner's erase. It never shortens a closing.
func (w *writing) closeFor(d time.Duration) {
	if end := min(w.time.Add(d), memory.LastTime); end > max(w.time, w.owner.ClosedUntil()) {
		w.owner.CloseUntil(end)
		w.notes.Closing(end)
	}
}

func (w *writing) reopen() *memory.Error {
	if err := w.rules.CheckOwner(w.req.Owner); err != nil {
		return err
	}
	w.owner.CloseUntil(0)
	w.notes.Reopening() // even if it was open, since the target may not know that yet
	return nil
}
