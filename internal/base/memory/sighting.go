package memory

// A Sighting is what one read showed of a memory, apart from its content. Every recheck of a reply that
// has lapsed goes by its methods, since an equal name and revision prove little. Revisions count for each
// owner, and a re-key can give an owner's name to another. And a renewal, a policy or a put to the
// same thread moves a deadline under the same revision.
type Sighting struct {
	OwnerID       Hash
	Revision      uint64
	FirstRevision uint64 // the one that the memory began with; may be zero if CreatedAt tells as much
	CreatedAt     Time
	ExpiresAt     Time
}

// Sighting takes the id of the owner whose read has returned the record.
func (r *Record) Sighting(ownerID Hash) Sighting {
	return Sighting{ownerID, r.Revision, r.First, r.CreatedAt, r.ExpiresAt}
}

// SameWrite reports whether two reads have shown the same write of the same memory. Now may be nil.
func (was Sighting) SameWrite(now *Sighting) bool {
	return now != nil && now.OwnerID == was.OwnerID && now.Revision == was.Revision
}

// Stands decides whether a memory's content may still be shown. Now is what a new read finds under its
// name, or nil, and the present is no later than latest.
//
// A memory that has been written since has no trace of its own left. It stands only if it has lived
// throughout, its own deadline has not passed, and no erase can have covered it.
func (was Sighting) Stands(now *Sighting, maybeErased bool, latest Time) bool {
	if now == nil || now.OwnerID != was.OwnerID {
		return false
	}
	return was.SameWrite(now) || now.FirstRevision <= was.Revision && now.CreatedAt == was.CreatedAt && !maybeErased && !was.Outdated(latest)
}

// Outdated reports whether the deadline that was seen may have passed. The memory may live on by a later one,
// so a reply that has begun can be finished. One that has yet to begin would show a live memory as expired.
func (was Sighting) Outdated(latest Time) bool { return was.ExpiresAt <= latest }
