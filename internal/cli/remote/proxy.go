package remote

import (
	"crypto/rand"
	"errors"
	"net/http"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// A proxy may repeat a write that has been applied, and hand on only the answer to its last copy.

// NewRequest gives a write an idempotency key, so that a copy which reaches the shard gets the first one's result.
func NewRequest(path string, body any) Request {
	req := Request{Path: path, Body: body}
	if req.writes() {
		req.IdempotencyKey = rand.Text()
	}
	return req
}

// mayHideACopy reports whether a refusal may have come through a proxy, and an earlier copy need not have got it.
func mayHideACopy(refusal error, header http.Header) bool {
	return header.Get(api.HeaderDirect) == "" &&
		(Passing(refusal) || errors.Is(refusal, memory.BelowFloor) || errors.Is(refusal, memory.Unauthenticated))
}

// isProxysRefusal reports whether a reply that is not a gateway's shows that the request went no further.
func isProxysRefusal(response *http.Response) bool {
	redirected := response.Request.Response != nil
	return response.StatusCode >= http.StatusBadRequest && response.StatusCode < http.StatusInternalServerError && !redirected
}

// afterHiddenCopy returns the error of a write that has had such a refusal.
func afterHiddenCopy(last error) error {
	switch memory.CodeOf(last) {
	case "", memory.OutcomeUnknown:
		return last
	case memory.RevisionMismatch, memory.StaleEpoch, memory.OwnerClosed, memory.NotFound, memory.ExpiryRequired: // remembered under its key
		return last
	default:
		return memory.Errorf(memory.OutcomeUnknown, "the write may have been applied, if a proxy has repeated it; its last attempt ended with: %v", last)
	}
}
