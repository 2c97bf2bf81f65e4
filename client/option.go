package client

import (
	"time"

	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// Limits on a call.
const (
	MaxLimit      = wire.MaxLimit    // results of one read
	MaxOperations = wire.MaxOps      // in one batch
	MaxValidity   = wire.MaxValidity // of a read's results
	MaxNotAfter   = wire.MaxNotAfter // how far ahead NotAfter may lie, and how long an IdempotencyKey holds
)

// A CallOption changes one call. With a zero argument it leaves the default, and
// a call ignores the options that do not apply to it.
type CallOption func(*session.Request)

// ValidFor asks that a read's results be valid for d from its send, up to
// MaxValidity. A later erase of that owner waits until they have lapsed. The
// default is 50 ms, and more while replies are slow.
func ValidFor(d time.Duration) CallOption {
	return func(r *session.Request) { r.Validity = d }
}

// MaxReplyBytes refuses a call that only reads with ErrReplyTooLarge, before the
// node sends anything, if its records come to more than this.
func MaxReplyBytes(bytes int) CallOption {
	return func(r *session.Request) { r.MaxReplyBytes = bytes }
}

// IdempotencyKey makes a repeat of this write or erase, from any process within
// MaxNotAfter, return the first result and change nothing. Keys count per owner,
// and another request under the same key gets ErrConflict. The repeat of
// a read with RefreshTTL reads again, but for a minute renews nothing.
//
// An error speaks for its own call only. After ErrOutcomeUnknown, an
// ErrUnavailable or ErrBelowFloor from the repeat leaves the first call in doubt.
func IdempotencyKey(key string) CallOption {
	return func(r *session.Request) { r.IdempotencyKey = key }
}

// Unhurried lets a write wait up to 8 ms for others, to share their sync. That saves the nodes
// work, and suits a write that no user waits for. It is saved just as surely. Erases never wait.
func Unhurried(unhurried bool) CallOption {
	return func(r *session.Request) { r.Unhurried = unhurried }
}

// ComputedEmbeddings says that a repeat under the same IdempotencyKey may carry
// other embeddings, as when a model makes them anew, and is still the same request.
func ComputedEmbeddings(computed bool) CallOption {
	return func(r *session.Request) { r.ComputedEmbeddings = computed }
}

// NotAfter refuses a write or erase with ErrConflict if it cannot be applied by
// t on the cluster's clock. The default is 10 s after the call begins, and
// missing that gives ErrUnavailable.
func NotAfter(t time.Time) CallOption {
	return func(r *session.Request) { r.NotAfter = instant(t) }
}
