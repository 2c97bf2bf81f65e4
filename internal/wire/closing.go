package wire

import "github.com/lanternway/lethe/internal/base/memory"

// Saves reports whether a closed owner refuses the request.
func (r *Request) Saves() bool {
	return r.has(func(op *Op) bool { return op.Kind == Put || op.Kind == Touch })
}

func (op *Op) checkClosing() *memory.Error {
	switch {
	case op.CloseFor < 0:
		return memory.Errorf(memory.InvalidRequest, "close_for must be positive; to end a closing, reopen the owner")
	case op.CloseFor > 0 && op.Kind != EraseOwner:
		return memory.Errorf(memory.InvalidRequest, "close_for needs an erase of the whole owner")
	}
	return nil
}

// ClosedUntil is when the closing ends that an EraseOwner has left its owner with, or zero.
func (r *Result) ClosedUntil() memory.Time { return memory.Time(r.Revision) }

// SetClosedUntil uses the Revision, which an erase lacks.
func (r *Result) SetClosedUntil(end memory.Time) { r.Revision = uint64(end) }
