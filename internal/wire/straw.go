package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A Straw is one step of the poll by which a leader that cannot vote finds a successor. It binds nobody.
type Straw struct{ Step StrawStep }

// StrawStep says which.
type StrawStep uint8

// The steps, in order.
const (
	WouldYouWin  StrawStep = 1 + iota // the leader to a follower
	WouldYouVote                      // that one to another voter
	WouldVote
	WouldWin
	// Strained is no part of a poll. A follower that would rather not lead adds it to its answer to a claim.
	Strained
)

// Code is the binary form.
func (s *Straw) Code(c *codec.Coder) { codec.Uint(c, &s.Step) }
