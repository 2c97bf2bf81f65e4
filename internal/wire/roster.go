package wire

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
)

// A Roster is the membership of one group. It is never changed in place.
//
// A move changes it in steps, each a log entry: newcomers join as learners and then vote; those
// that leave become learners and then go. Voters change in a swap (swap.go), or else one at a time.
type Roster struct {
	Version RosterVersion `json:"version"`
	Voters  []NodeID      `json:"voters"`
	Learner NodeID        `json:"learner,omitempty"`
	// JoinedAt is the version that added the learners, or zero if those are leaving.
	JoinedAt RosterVersion `json:"joined_at,omitempty"`

	// The rest is empty below memory.JointSwaps.

	MoreLearners []NodeID `json:"more_learners,omitempty"`
	// In a swap, these are the voters that it adds and those that it drops. It has no learners.
	Incoming []NodeID `json:"incoming,omitempty"`
	Outgoing []NodeID `json:"outgoing,omitempty"`
}

// A RosterVersion orders a group's committed rosters: by move, then by step.
type RosterVersion uint64

const stepsPerMove = 1 << 16

// After returns the version of the roster in which a move ends. Move 0 is the founding.
func After(move MoveID) RosterVersion { return RosterVersion(move) * stepsPerMove }

// Toward returns the version of a move's next step, unless that is its last.
func (v RosterVersion) Toward(move MoveID) RosterVersion { return max(v, After(move-1)) + 1 }

// Votes reports whether the node is a voter.
func (r *Roster) Votes(id NodeID) bool { return slices.Contains(r.Voters, id) }

func (r *Roster) learns(id NodeID) bool {
	return id == r.Learner || slices.Contains(r.MoreLearners, id)
}

// Has reports whether the node is a voter or a learner.
func (r *Roster) Has(id NodeID) bool { return r.learns(id) || r.Votes(id) }

// Joining reports whether the node is a learner, and on its way in.
func (r *Roster) Joining(id NodeID) bool { return r.JoinedAt != 0 && r.learns(id) }

// Learners returns them in a new slice.
func (r *Roster) Learners() []NodeID {
	if r.Learner == 0 {
		return nil
	}
	return append([]NodeID{r.Learner}, r.MoreLearners...)
}

// SetLearners is for a roster that is being made.
func (r *Roster) SetLearners(ids []NodeID) {
	if len(ids) > 0 {
		r.Learner, r.MoreLearners = ids[0], append([]NodeID(nil), ids[1:]...)
	}
}

// Members returns the voters and the learners, in a new slice.
func (r *Roster) Members() []NodeID { return slices.Concat(r.Voters, r.Learners()) }

// AtRest reports whether the roster has neither a learner nor a swap.
func (r *Roster) AtRest() bool { return r.Learner == 0 && !r.Swapping() }

// Code is the binary form. A form that has a roster in its middle ends with CodeTail.
func (r *Roster) Code(c *codec.Coder) {
	r.CodeHead(c)
	r.CodeTail(c)
}

// CodeHead codes what all store versions have.
func (r *Roster) CodeHead(c *codec.Coder) {
	codec.Uint(c, &r.Version)
	codeNodes(c, &r.Voters)
	codec.Uint(c, &r.Learner)
	codec.Uint(c, &r.JoinedAt)
}

// HasTail reports whether the roster needs memory.JointSwaps.
func (r *Roster) HasTail() bool { return len(r.MoreLearners) > 0 || r.Swapping() }

// CodeTail codes the rest, if there is any.
func (r *Roster) CodeTail(c *codec.Coder) {
	if codec.Tail(c, r.HasTail()) {
		codeNodes(c, &r.MoreLearners)
		codeNodes(c, &r.Incoming)
		codeNodes(c, &r.Outgoing)
	}
}

func codeNodes(c *codec.Coder, ids *[]NodeID) {
	codec.Each(c, ids, func(id *NodeID, c *codec.Coder) { codec.Uint(c, id) })
}

// A RosterChange is one step of a move. From was committed before it was logged.
type RosterChange struct {
	From Roster `json:"from"`
	To   Roster `json:"to"`
}

// A MoveID is the version of the map that ordered a move.
type MoveID uint64

// A Relocation is a move under way. It cannot be withdrawn, since the
// group may have obeyed it already, but a later one can take its place.
type Relocation struct {
	ID     MoveID   `json:"id"`
	Voters []NodeID `json:"voters"` // the first is the preferred leader
	// Earlier are the nodes of the moves that it took the place of.
	Earlier []NodeID `json:"earlier,omitempty"`
	Repair  *Repair  `json:"repair,omitempty"`
}

// A MoveOrder asks the control group for a move. If the voters stay the same, it
// only changes the preferred leader.
type MoveOrder struct {
	Group   GroupID  `json:"group"`
	Voters  []NodeID `json:"voters"`
	Changed uint64   `json:"changed"` // it is dropped if the group's entry has changed since
}

// A MoveEnd reports that a group has finished a move.
type MoveEnd struct {
	Group GroupID `json:"group"`
	Move  MoveID  `json:"move"`
}

// Roster returns the last committed roster that the map knows of.
func (s *Shard) Roster() Roster { return Roster{Version: After(s.Moved), Voters: s.Replicas} }

// Destined returns the voters that the group will have, the preferred leader first.
func (s *Shard) Destined() []NodeID {
	if s.Move != nil {
		return s.Move.Voters
	}
	return s.Replicas
}

// Holds reports whether the node is among the Holders.
func (s *Shard) Holds(id NodeID) bool {
	return slices.Contains(s.Replicas, id) || s.Move != nil && (slices.Contains(s.Move.Voters, id) || slices.Contains(s.Move.Earlier, id))
}

// Holders returns every node that may be in the group's roster.
func (s *Shard) Holders() []NodeID {
	if s.Move == nil {
		return s.Replicas
	}
	var holders []NodeID
	for _, id := range slices.Concat(s.Move.Voters, s.Replicas, s.Move.Earlier) {
		if !slices.Contains(holders, id) {
			holders = append(holders, id)
		}
	}
	return holders
}

// ControlChanges is what the map holds of the control group, besides its voters.
// The fields are those of a Shard.
type ControlChanges struct {
	Move    *Relocation `json:"move,omitempty"`
	Moved   MoveID      `json:"moved,omitempty"`
	Changed uint64      `json:"changed,omitempty"`
}

// ControlGroup describes the control group as if it were a shard.
func (m *Map) ControlGroup() *Shard {
	return &Shard{ID: ControlGroup, Replicas: m.Control, Move: m.ControlChanges.Move, Moved: m.ControlChanges.Moved, Changed: m.ControlChanges.Changed}
}

// Groups yields the control group and then the shards.
func (m *Map) Groups(yield func(*Shard) bool) {
	for i, more := 0, yield(m.ControlGroup()); more && i < len(m.Shards); i++ {
		more = yield(&m.Shards[i])
	}
}

// Neighbourhood returns the holders of all the groups that a node holds, by id.
func (m *Map) Neighbourhood(id NodeID) (nodes []NodeID) {
	for group := range m.Groups {
		if group.Holds(id) {
			nodes = append(nodes, group.Holders()...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Group returns a group's entry, or nil. It takes time in proportion to the map.
func (m *Map) Group(id GroupID) *Shard {
	for group := range m.Groups {
		if group.ID == id {
			return group
		}
	}
	return nil
}
