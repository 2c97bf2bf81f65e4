package wire

// SplitEntry has a Splitting, as JSON.
const SplitEntry EntryKind = 32

// A Split orders a shard to give the places from At upward to a new shard. No
// row moves: the child begins on the same nodes, with the keys that lie there.
type Split struct {
	Child GroupID `json:"child"`
	At    uint32  `json:"at"`
}

// A Splitting is the body of a SplitEntry.
type Splitting struct {
	Split
	Voters []NodeID `json:"voters"` // the parent's at this entry, and the child's first
	// Who logged the entry, and in which term.
	Leader NodeID `json:"leader"`
	Term   uint64 `json:"term"`
}

// Cut returns the two parts of a range, if the point leaves something in each.
func (r Range) Cut(at uint32) (lower, upper Range, ok bool) {
	return Range{r.First, at - 1}, Range{at, r.Last}, r.First < at && at <= r.Last
}

// Overlaps reports whether the ranges share a place.
func (r Range) Overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }
