package wire

import (
	"slices"
	"time"
)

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
func (r *Roster) HasQuorum(counts func(NodeID) bool) bool {
	return HasMajority(r.VotersAfter(), counts) && (!r.Swapping() || HasMajority(r.VotersBefore(), counts))
}

// QuorumTime returns the latest time that a quorum has reached.
func (r *Roster) QuorumTime(timeOf func(NodeID) time.Duration) time.Duration {
	reached := majorityTime(r.VotersAfter(), timeOf)
	if r.Swapping() {
		reached = min(reached, majorityTime(r.VotersBefore(), timeOf))
	}
	return reached
}

func majorityTime(voters []NodeID, timeOf func(NodeID) time.Duration) time.Duration {
	times := make([]time.Duration, 0, 6)
	for _, id := range voters {
		times = append(times, timeOf(id))
	}
	slices.Sort(times)
	return times[len(times)-Majority(len(times))]
}

// SparingVoters is the fewest voters of which one can rejoin without one member's answer.
const SparingVoters = 5

// CanSpare reports whether there are so many. A swap needs them on both sides, since an entry
// that two of three have committed before it or after it may be on no third.
func (r *Roster) CanSpare() bool {
	return min(len(r.VotersBefore()), len(r.VotersAfter())) >= SparingVoters
}

// Among counts only some nodes.
func Among(present []NodeID) func(NodeID) bool {
	return func(id NodeID) bool { return slices.Contains(present, id) }
}

// Besides counts every node but the absent ones.
func Besides(absent []NodeID) func(NodeID) bool {
	return func(id NodeID) bool { return !slices.Contains(absent, id) }
}
