package client

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An Error has a Code, and a Message that names the cause and the way out. The
// message may quote the caller's names, so think before you log it. With
// ErrOverloaded, its Scope and RetryAfter may say whose share is full, and for how long.
//
// Every error from a Client's methods wraps an *Error. One that a context
// caused wraps the context's error too.
type Error = memory.Error

// A Code is the kind of an Error, and a target for errors.Is.
type Code = memory.Code

// A write that fails with ErrOutcomeUnknown may have been applied. With any
// other code, this call did not apply it.
const (
	ErrInvalidRequest   = memory.InvalidRequest
	ErrExpiryRequired   = memory.ExpiryRequired
	ErrTooLarge         = memory.TooLarge
	ErrUnauthenticated  = memory.Unauthenticated
	ErrForbidden        = memory.Forbidden
	ErrBelowFloor       = memory.BelowFloor
	ErrNotFound         = memory.NotFound
	ErrRevisionMismatch = memory.RevisionMismatch
	ErrStaleEpoch       = memory.StaleEpoch
	ErrNameRetired      = memory.NameRetired
	ErrRollbackRefused  = memory.RollbackRefused
	ErrRecentlyErased   = memory.RecentlyErased
	ErrCursorLost       = memory.CursorLost
	ErrOwnerClosed      = memory.OwnerClosed
	ErrNeedsFloor       = memory.NeedsFloor
	ErrConflict         = memory.Conflict
	ErrOverloaded       = memory.Overloaded
	ErrUnavailable      = memory.Unavailable
	ErrOutcomeUnknown   = memory.OutcomeUnknown
	ErrNotRepeatable    = memory.NotRepeatable // only in an OperationResult
	ErrReplyTooLarge    = wire.ReplyTooLarge   // only with MaxReplyBytes
)

// CodeOf returns the code in err, or "" if it has none.
func CodeOf(err error) Code { return memory.CodeOf(err) }
