package memory

import (
	"errors"
	"fmt"
	"time"
)

// A Code is the kind of a refusal. A write that fails with OutcomeUnknown may
// have been applied; with any other code it was not.
type Code string

// The codes of the public API.
const (
	InvalidRequest   Code = "invalid_request"
	ExpiryRequired   Code = "expiry_required"
	TooLarge         Code = "too_large"
	Unauthenticated  Code = "unauthenticated"
	Forbidden        Code = "forbidden"
	BelowFloor       Code = "below_floor"
	NotFound         Code = "not_found"
	RevisionMismatch Code = "revision_mismatch"
	StaleEpoch       Code = "stale_epoch"
	NameRetired      Code = "name_retired"
	RollbackRefused  Code = "rollback_refused"
	RecentlyErased   Code = "recently_erased"
	CursorLost       Code = "cursor_lost"
	OwnerClosed      Code = "owner_closed"
	NotRepeatable    Code = "not_repeatable" // only of one read in a batch
	NeedsFloor       Code = "needs_floor"
	Conflict         Code = "conflict"
	Overloaded       Code = "overloaded"
	Unavailable      Code = "unavailable"
	OutcomeUnknown   Code = "outcome_unknown"
)

// Error makes a Code a target for errors.Is.
func (c Code) Error() string { return string(c) }

// An Error is a refusal. Its message names the cause and the way out. It may
// quote the caller's own names, so it goes to that caller and never to a log.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`

	// A refusal for want of capacity may say whose share is full, and how soon it is worth trying again.
	Scope      Scope         `json:"scope,omitzero"`
	RetryAfter time.Duration `json:"-"`
}

// A Scope says whose calls are being refused.
type Scope string

// The scopes.
const (
	OwnerShare  Scope = "owner"
	TenantShare Scope = "tenant"
	ShardShare  Scope = "shard"
	NodeShare   Scope = "node"
	ServerShare Scope = "server" // all calls to whatever has answered
	KeyRate     Scope = "rate"   // the key is past its rate, which says nothing of the load
)

// Errorf returns a refusal.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Unwrap returns the code.
func (e *Error) Unwrap() error { return e.Code }

// CodeOf returns the code in err, or "" if it has none.
func CodeOf(err error) Code {
	code, _ := errors.AsType[Code](err)
	return code
}
