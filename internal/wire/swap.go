package wire

import (
	"bytes"
	"encoding/json"
	"slices"
)

// A swap is Raft's joint consensus. Its roster has the voters from before it and those from after it,
// and a quorum needs most of each. So a group outlives in a swap whatever both of those would outlive.

// Swapping reports whether the roster is a swap's.
func (r *Roster) Swapping() bool { return len(r.Incoming)+len(r.Outgoing) > 0 }

// VotersBefore returns those of the roster before a swap, or else the roster's own. The caller must not change them.
func (r *Roster) VotersBefore() []NodeID { return Without(r.Voters, r.Incoming) }

// VotersAfter is VotersBefore for the roster after a swap.
func (r *Roster) VotersAfter() []NodeID { return Without(r.Voters, r.Outgoing) }

// Without returns some nodes less others. If there are no others, it is the same slice.
func Without(ids, others []NodeID) []NodeID {
	if len(others) == 0 {
		return ids
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id NodeID) bool { return slices.Contains(others, id) })
}

type plainRosterChange RosterChange

// MarshalJSON gives a change that needs memory.JointSwaps a form at which store version 7 stops. A replica takes
// a roster from an entry as it logs it, perhaps before it has applied the fence, and would drop the fields that it does not know.
func (c RosterChange) MarshalJSON() ([]byte, error) {
	if c.From.HasTail() || c.To.HasTail() {
		return json.Marshal([]Roster{c.From, c.To})
	}
	return json.Marshal(plainRosterChange(c))
}

// UnmarshalJSON reads both forms.
func (c *RosterChange) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("[")) {
		return json.Unmarshal(data, &[...]*Roster{&c.From, &c.To})
	}
	return json.Unmarshal(data, (*plainRosterChange)(c))
}
