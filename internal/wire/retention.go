package wire

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A FormerRetention still holds for the backups from before it was raised, since receipts and proofs have dates that rest on it.
type FormerRetention struct {
	RaisedAt  memory.Time   `json:"raised_at"`
	Retention time.Duration `json:"retention"`
}

// FormerRetentions are in order of both time and length, and all shorter than the target's. They need store floor 8.
type FormerRetentions []FormerRetention

// Of returns the retention of a backup.
func (former FormerRetentions) Of(backup memory.Time, t Target) time.Duration {
	for _, f := range former {
		if backup <= f.RaisedAt {
			return f.Retention
		}
	}
	return t.Retention()
}

// Keeping is what a receipt needs to know of the backups at the target.
type Keeping struct {
	Oldest    memory.Time     `json:"oldest"` // zero if there is none
	Retention time.Duration   `json:"retention"`
	Since     memory.Time     `json:"since,omitzero"`  // from store floor 6: the retention of one has begun anew then
	Former    FormerRetention `json:"former,omitzero"` // the last
}

// retentionUpTo is the longest of the backups up to a time.
func (k Keeping) retentionUpTo(backup memory.Time) time.Duration {
	if backup <= k.Former.RaisedAt {
		return k.Former.Retention
	}
	return k.Retention
}

// Until returns by when the backups that may hold what was erased at the given
// time are deleted, or zero if none is left. If one has outlasted that date, the date moves on.
func (k Keeping) Until(erased, present memory.Time) memory.Time {
	latest := erased.Add(ClockSlack)
	switch retention := k.retentionUpTo(latest); {
	case k.Oldest == 0 || k.Oldest > latest:
		return 0
	case present < max(latest, k.Since).Add(retention):
		return max(latest, k.Since).Add(retention)
	default:
		return present.Add(retention)
	}
}

// IsOverdue reports whether the oldest backup has outlasted its retention.
func (k Keeping) IsOverdue(present memory.Time) bool {
	return k.Oldest != 0 && present >= max(k.Oldest, k.Since).Add(k.retentionUpTo(k.Oldest))
}
