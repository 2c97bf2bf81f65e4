package wire

import "slices"

// MaxShards bounds the map.
const MaxShards = 1 << 16

// A Split orders a shard to give the places from At upward to a new shard. No
// row moves: the child begins on the same nodes, with the keys that lie there.
type Split struct {
	Child GroupID `json:"child"`
	At    uint32  `json:"at"`
}

// A Splitting is the body of a SplitEntry.
type Splitting struct {
	Split
	Roster Roster `json:"roster"` // the parent's at this entry, and the child's first
	// Who logged the entry, and in which term.
	Leader NodeID `json:"leader"`
	Term   uint64 `json:"term"`
}

// Changing reports whether a split or a move is under way. A shard has one at a time.
func (s *Shard) Changing() bool { return s.Split != nil || s.Move != nil }

// Cut returns the two parts of a range, if the point leaves something in each.
func (r Range) Cut(at uint32) (lower, upper Range, ok bool) {
	return Range{r.First, at - 1}, Range{at, r.Last}, r.First < at && at <= r.Last
}

// Overlaps reports whether the ranges share a place.
func (r Range) Overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// FoundingRange returns the range with which a shard's log begins at its first
// entry. It reports false for the child of a split, whose log has no such entry.
func (m *Map) FoundingRange(id GroupID) (Range, bool) {
	i := slices.IndexFunc(m.Shards, func(s Shard) bool { return s.ID == id })
	if i < 0 || m.Shards[i].Parent != 0 {
		return Range{}, false
	}
	r := m.Shards[i].Range
	for i++; i < len(m.Shards) && m.Shards[i].Parent != 0; i++ {
		r.Last = m.Shards[i].Range.Last
	}
	return r, true
}
