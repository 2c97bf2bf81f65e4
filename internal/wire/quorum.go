package wire

import "slices"

// Majority returns the fewest of so many voters that can decide.
func Majority(voters int) int { return voters/2 + 1 }

// HasMajority reports whether the voters that count can decide.
func HasMajority(voters []NodeID, counts func(NodeID) bool) bool {
	counted := 0
	for _, id := range voters {
		if counts(id) {
			counted++
		}
	}
	return counted >= Majority(len(voters))
}

// HasQuorum reports whether the members that count can elect a leader and commit.
func (r *Roster) HasQuorum(counts func(NodeID) bool) bool { return HasMajority(r.Voters, counts) }

// Besides counts every node but the absent ones.
func Besides(absent []NodeID) func(NodeID) bool {
	return func(id NodeID) bool { return !slices.Contains(absent, id) }
}
