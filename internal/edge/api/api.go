// Package api is the JSON of the HTTP interface: its paths, headers and bodies,
// a decoder that takes nothing on a guess, and an encoder that leaves values as
// they were sent.
package api

import (
	"net/http"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The paths. All but PathNodes take a POST.
const (
	PathPut        = "/v1/memories/put"
	PathGet        = "/v1/memories/get"
	PathList       = "/v1/memories/list"
	PathSearch     = "/v1/memories/search"
	PathTouch      = "/v1/memories/touch"
	PathBatch      = "/v1/memories/batch"
	PathImport     = "/v1/memories/import"
	PathNamespaces = "/v1/namespaces/list"
	PathOwners     = "/v1/owners/list"
	PathReopen     = "/v1/owners/reopen"
	PathErase      = "/v1/erase"
	PathReceipt    = "/v1/receipts/get"
	PathNodes      = "/v1/nodes"

	PathStatus            = "/v1/admin/status"
	PathFloorGet          = "/v1/admin/floor/get"
	PathFloorRaise        = "/v1/admin/floor/raise"
	PathFloorWithdraw     = "/v1/admin/floor/withdraw"
	PathFloorRaises       = "/v1/admin/floor/raises"
	PathFloorProof        = "/v1/admin/floor/proof"
	PathFloorProofs       = "/v1/admin/floor/proofs"
	PathMigrationStart    = "/v1/admin/migrations/start"
	PathMigrationGet      = "/v1/admin/migrations/get"
	PathMigrationPace     = "/v1/admin/migrations/pace"
	PathMigrationCommit   = "/v1/admin/migrations/commit"
	PathMigrationRollback = "/v1/admin/migrations/rollback"
	PathLocate            = "/v1/admin/locate"
	PathPolicySet         = "/v1/admin/policies/set"
	PathPolicyDelete      = "/v1/admin/policies/delete"
)

// The headers.
const (
	HeaderVersion        = "Lethe-Protocol-Version"
	HeaderStoreVersion   = "Lethe-Store-Version"
	HeaderProcess        = "Lethe-Process"
	HeaderValidFor       = "Lethe-Valid-For-Ms"
	HeaderIdempotencyKey = "Idempotency-Key"
	HeaderNotAfter       = "Lethe-Not-After"
	HeaderDate           = "Lethe-Date"
	HeaderTimeout        = "Lethe-Timeout-Ms"
	HeaderUnhurried      = "Lethe-Unhurried"
	HeaderRoute          = "Lethe-Route"
	HeaderDirect         = "Lethe-Direct"
)

// DirectConnection in a request's Connection header has its refusal carry HeaderDirect. No proxy passes that
// header on as it is. So the sender then knows that none has sent another copy, which might have applied.
const DirectConnection = "keep-alive, lethe-direct"

// MaxBodyBytes limits a request's body, and so a line of an import.
const MaxBodyBytes = wire.MaxRequestBytes

// A Failure is the body of every reply but a 200.
type Failure struct {
	Error *memory.Error `json:"error"`
}

// HTTPStatus returns the status that goes with a code.
func HTTPStatus(code memory.Code) int {
	switch code {
	case memory.InvalidRequest, memory.ExpiryRequired, memory.TooLarge:
		return http.StatusBadRequest
	case memory.Unauthenticated:
		return http.StatusUnauthorized
	case memory.Forbidden, memory.BelowFloor:
		return http.StatusForbidden
	case memory.NotFound:
		return http.StatusNotFound
	case memory.RevisionMismatch, memory.StaleEpoch, memory.NameRetired, memory.RollbackRefused,
		memory.RecentlyErased, memory.OwnerClosed, memory.CursorLost, memory.NeedsFloor, memory.Conflict:
		return http.StatusConflict
	case memory.Overloaded:
		return http.StatusTooManyRequests
	default:
		return http.StatusServiceUnavailable
	}
}

func invalid(format string, args ...any) *memory.Error {
	return memory.Errorf(memory.InvalidRequest, format, args...)
}
