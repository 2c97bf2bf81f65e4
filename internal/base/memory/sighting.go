package memory

// A Sighting is what one read showed of a memory, apart from its content.
type Sighting struct {
	Revision      uint64
	FirstRevision uint64 // the one that the memory began with; may be zero if CreatedAt tells as much
	CreatedAt     Time
	ExpiresAt     Time
}

// Stands decides whether a memory may still be shown as it was seen, after its reply has lapsed. Now is what
// a new read finds under its name, or nil, and the present is no later than latest.
//
// A memory that has been written since has no trace of its own left. It stands only if it has lived
// throughout, its own deadline has not passed, and no erase can have covered it.
func (was Sighting) Stands(now *Sighting, maybeErased bool, latest Time) bool {
	if now == nil || now.Revision == was.Revision {
		return now != nil
	}
	return now.FirstRevision <= was.Revision && now.CreatedAt == was.CreatedAt && !maybeErased && latest < was.ExpiresAt
}
