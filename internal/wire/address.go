package wire

import "github.com/lanternway/lethe/internal/base/codec"

// Addresses say where nodes are, for a receiver whose map may be out of date.
type Addresses struct {
	Cluster string // its Map.ID
	Nodes   []NodeAddress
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
}

// Code is the binary form.
func (a *NodeAddress) Code(c *codec.Coder) {
	a.NodeGeneration.Code(c)
	codec.String(c, &a.Address)
}
