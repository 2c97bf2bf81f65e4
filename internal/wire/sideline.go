package wire

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
)

// The types in this file are sent and stored from store floor 7. Package replica says what they prove.

// A Sideline is the control group's order that no shard is to count a silent node. Only that group lifts it.
type Sideline struct {
	Node  NodeID `json:"node"`
	Order uint64 `json:"order"` // the version of the map that gave it
}

// Code is the binary form.
func (s *Sideline) Code(c *codec.Coder) {
	codec.Uint(c, &s.Node)
	codec.Uint(c, &s.Order)
}

// Sidelines are all that stand in one version of the map.
type Sidelines struct {
	Map    uint64
	Orders []Sideline
}

// Code is the binary form.
func (s *Sidelines) Code(c *codec.Coder) {
	codec.Uint(c, &s.Map)
	codec.Each(c, &s.Orders, (*Sideline).Code)
}

// Sidelines lists them by node.
func (m *Map) Sidelines() Sidelines {
	all := Sidelines{Map: m.Version}
	for i := range m.Members {
		if member := &m.Members[i]; member.Sidelined != 0 {
			all.Orders = append(all.Orders, Sideline{member.ID, member.Sidelined})
		}
	}
	return all
}

// Of returns the order that sidelines a node, or zero.
func (s *Sidelines) Of(id NodeID) uint64 {
	i, found := slices.BinarySearchFunc(s.Orders, id, func(order Sideline, id NodeID) int { return cmp.Compare(order.Node, id) })
	if !found {
		return 0
	}
	return s.Orders[i].Order
}

// Lifted reports whether an order had been given, and lifted again, by this version.
func (s *Sidelines) Lifted(order Sideline) bool {
	return order.Order <= s.Map && s.Of(order.Node) != order.Order
}

// A Ruling answers the question in a CheckIn, as of an entry that the control group logged after it.
type Ruling struct {
	Question uint64
	Sidelines
}

// Code is the binary form.
func (r *Ruling) Code(c *codec.Coder) {
	codec.Word(c, &r.Question)
	r.Sidelines.Code(c)
}

// A Settlement says that both other voters of a roster have synced a Sideline, and all that was committed before.
type Settlement struct {
	Sideline
	Roster RosterVersion
}

// Code is the binary form.
func (s *Settlement) Code(c *codec.Coder) {
	s.Sideline.Code(c)
	codec.Uint(c, &s.Roster)
}

// A Settling is a leader's word that it has synced its half of a Settlement, with its log up to Last.
// The other voter sends it back once it has done the same.
type Settling struct {
	Settlement
	Term uint64
	Last LogPosition
}

// Code is the binary form.
func (s *Settling) Code(c *codec.Coder) {
	s.Settlement.Code(c)
	codec.Uint(c, &s.Term)
	s.Last.Code(c)
}

// A Testimony is the part of an Answer that concerns sidelines.
type Testimony struct {
	// Heeds is the latest order that sidelines a member in the sender's map. The asker needs a map as new.
	Heeds   uint64
	Settled Settlement // the latest that the sender knows of, also once it is lifted
	// Suffices says that the sender is not rejoining, and follows no leader that could be asked instead.
	Suffices bool
}

// Code is the binary form.
func (t *Testimony) Code(c *codec.Coder) {
	codec.Uint(c, &t.Heeds)
	t.Settled.Code(c)
	codec.Bool(c, &t.Suffices)
}
