package api

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// PathReopen takes a Reopen, and answers with an empty object.
const PathReopen = "/v1/owners/reopen"

// A Reopen ends an owner's closing.
type Reopen struct {
	Owner string `json:"owner"`
}

// CloseFor returns CloseForSeconds as a duration, or 0 if it is not set.
func (e *Erase) CloseFor() time.Duration { return Lifetime{TTLSeconds: e.CloseForSeconds}.TTL() }

func (e *Erase) checkClosing() *memory.Error {
	switch {
	case e.CloseForSeconds == nil:
		return nil
	case e.Scope != OwnerScope:
		return invalid(`close_for_seconds needs scope "owner"; only a whole owner can be closed`)
	}
	return checkSeconds("close_for_seconds", *e.CloseForSeconds)
}
