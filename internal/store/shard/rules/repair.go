package rules

import "github.com/lanternway/lethe/internal/base/memory"

// A Repair is the latest of a shard, or of the one that it has split from.
type Repair struct {
	Count     uint64      `json:"count"`
	LostAfter memory.Time `json:"lost_after"` // the survivor's logged time
	Missed    int         `json:"missed"`     // notes of evidence
	// RestoredAt is the RevisionBase from before the first.
	RestoredAt memory.Time `json:"restored_at,omitzero"`
}

// RestoredAt is when the cluster was restored from a backup, or zero.
func (r *Rules) RestoredAt() memory.Time {
	if r.Repair.Count > 0 {
		return r.Repair.RestoredAt
	}
	return memory.Time(r.RevisionBase)
}
