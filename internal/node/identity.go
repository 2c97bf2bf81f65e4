package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrDeclaredLost stops a node that comes back after it was declared lost.
var ErrDeclaredLost = errors.New("this node was removed or declared lost, and is barred from the cluster for ever; delete its directory")

// identity is what a node knows without the control group.
type identity struct {
	ID      wire.NodeID   `json:"id"`
	Control []wire.NodeID `json:"control"` // the founding voters; none at a node that joined later
	Lost    []wire.NodeID `json:"lost,omitempty"`
	// A binary before store version 4 drops the rest at its start, since it would not keep it true.
	Unserved []wire.Range                  `json:"unserved,omitempty"` // see unserved.go
	LostBy   map[wire.NodeID]wire.Actor    `json:"lost_by,omitempty"`  // for the audit trail
	Met      map[wire.NodeID]peers.Meeting `json:"met,omitempty"`      // see package peers
	// Unvetted is the lease time from which a lone node has run without comparing its store with the backup target.
	Unvetted *wire.Tick `json:"unvetted,omitempty"`
	// Bookmark is the present that it last stored. A binary before store version 7 drops it.
	Bookmark clock.Bookmark `json:"bookmark,omitzero"`
}

// loadIdentity also returns the last view that the node saved, if any.
func (n *Node) loadIdentity() (view *wire.View, err error) {
	if self := peers.Founder(n.cfg.Founders, n.cfg.ID); self != nil {
		n.cfg.Address = self.Address
	} else if len(n.cfg.Contacts) == 0 {
		return nil, fmt.Errorf("node %d is not among the founding nodes", n.cfg.ID)
	}
	n.identity = identity{ID: n.cfg.ID, Control: controlVoters(n.cfg.Founders)}
	err = n.read(func(r kv.Reader) (err error) {
		view, err = loadView(r)
		return errors.Join(err, readJSON(r, layout.NodeIdentity.Key(), &n.identity))
	})
	switch {
	case err != nil:
		return nil, err
	case n.identity.ID != n.cfg.ID:
		return nil, fmt.Errorf("the directory belongs to node %d, not to node %d", n.identity.ID, n.cfg.ID)
	}
	for _, given := range n.cfg.Founders {
		if view != nil && view.Map.Version != 0 && view.Map.Member(given.ID) == nil { // a map forgets no member
			return nil, fmt.Errorf("the directory belongs to a cluster that never had a node %d; give this node's --dir, and in --peers only the cluster's founders", given.ID)
		}
	}
	n.openOffice()
	return view, n.saveIdentity()
}

func (n *Node) saveIdentity() error { return n.save(layout.NodeIdentity.Key(), wire.JSON(n.identity)) }

func readJSON(r kv.Reader, key []byte, into any) error {
	if data := r.Get(key); data != nil {
		return json.Unmarshal(data, into)
	}
	return nil
}

func (n *Node) loadJSON(key []byte, into any) error {
	return n.read(func(r kv.Reader) error { return readJSON(r, key, into) })
}

func (n *Node) save(key []byte, value []byte) error {
	b := n.store.Batch()
	b.Set(key, value)
	return b.Commit()
}

// controlVoters picks three founders, or five of five or more, taking the zones in turn.
func controlVoters(founders []wire.Member) (voters []wire.NodeID) {
	left := slices.SortedFunc(slices.Values(founders), func(a, b wire.Member) int { return cmp.Compare(a.ID, b.ID) })
	size, taken := placement.ControlSize(len(left)), map[string]int{}
	for len(voters) < size {
		next := slices.MinFunc(left, func(a, b wire.Member) int { return taken[a.Zone] - taken[b.Zone] })
		left = slices.DeleteFunc(left, func(m wire.Member) bool { return m.ID == next.ID })
		voters = append(voters, next.ID)
		taken[next.Zone]++
	}
	return voters
}

// member returns what is known of a node, or nil. The operator's address of a
// founder comes first, since the map cannot be corrected until the nodes have met.
// A node with a ticket announces its own.
func (n *Node) member(id wire.NodeID) *wire.Member {
	member := (&wire.Map{Members: n.cfg.Contacts}).Member(id)
	if view := n.view.Load(); view != nil {
		if listed := view.Map.Member(id); member == nil || listed != nil && listed.Changed >= member.Changed {
			member = listed
		}
	}
	if member != nil && member.Ticket != 0 {
		return member
	}
	return cmp.Or(peers.Founder(n.cfg.Founders, id), member)
}

// contact returns whom to ask, at each turn, for the control group's leader and
// the view. Every fourth is any member, since the voters that it knows may be gone.
// A node that is not where the map has it may know of others.
func (n *Node) contact(turn int) wire.NodeID {
	if found := n.mail.Detoured(); len(found) > 0 && n.random.IntN(2) == 0 {
		return found[n.random.IntN(len(found))]
	}
	voters, members := n.identity.Control, slices.Concat(n.cfg.Founders, n.cfg.Contacts)
	if view := n.view.Load(); view != nil {
		voters, members = view.Map.ControlGroup().Holders(), view.Map.Members
	}
	if len(voters) == 0 || turn%4 == 0 {
		return members[n.random.IntN(len(members))].ID
	}
	return voters[(turn-turn/4)%len(voters)]
}

func (n *Node) isLost(id wire.NodeID) bool { return slices.Contains(n.identity.Lost, id) }

// bar has returning replicas stop waiting for a node, and refuses its mail from now on.
func (n *Node) bar(id wire.NodeID) error {
	switch {
	case id == n.cfg.ID:
		return ErrDeclaredLost
	case n.isLost(id):
		return nil
	}
	n.cfg.Logger.Warn("a node is declared lost", "lost", id)
	n.identity.Lost = append(n.identity.Lost, id)
	n.syncer.AfterSync(true, nil)
	return n.saveIdentity()
}
