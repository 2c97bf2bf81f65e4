package wire

import "github.com/lanternway/lethe/internal/base/codec"

// Addresses say where nodes are, for a receiver whose map may be out of date.
type Addresses struct {
	Cluster string // its Map.ID
	Nodes   []NodeAddress
	// The rest is only for a hail, whose one node is its sender.
	Doubts      NodeID   // the receiver, if it must rejoin to be believed where it is
	RejoinedFor []uint64 // the incarnations that had doubted the sender before its generation began
}

// A NodeAddress is where one generation of a node has said that it is.
type NodeAddress struct {
	NodeGeneration
	Address string
}

// Code is the binary form.
func (a *Addresses) Code(c *codec.Coder) {
	codec.String(c, &a.Cluster)
	codec.Each(c, &a.Nodes, (*NodeAddress).Code)
	codec.Uint(c, &a.Doubts)
	codec.Each(c, &a.RejoinedFor, func(incarnation *uint64, c *codec.Coder) { codec.Uint(c, incarnation) })
}

// Code is the binary form.
func (a *NodeAddress) Code(c *codec.Coder) {
	a.NodeGeneration.Code(c)
	codec.String(c, &a.Address)
}
