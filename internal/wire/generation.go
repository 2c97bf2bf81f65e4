package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A Generation is one unbroken life of a node's store. It begins whenever the store
// is not known to be current, with all its replicas rejoining.
type Generation struct {
	// Rank orders a node's generations. It is zero for a store that was already running
	// under a binary that had none, and so has not rejoined in this one.
	Rank  uint64
	Nonce uint64 // tells apart those of one rank; zero if an older binary began it
}

// Code is the binary form.
func (g *Generation) Code(c *codec.Coder) {
	codec.Uint(c, &g.Rank)
	codec.Uint(c, &g.Nonce)
}

// Supersedes reports whether a node that has lived as g may no longer go on as other.
func (g Generation) Supersedes(other Generation) bool {
	return g != Generation{} && g != other && g.Rank >= other.Rank
}

// Generations are the latest that the sender of a mail knows of.
type Generations struct {
	From, To Generation
	// News are those of other nodes, until the receiver says that it has them. Each
	// process counts the generations that it learns of, and mail reaches only one process.
	News    []NodeGeneration
	Learned uint64 // the sender's count
	Heard   uint64 // the receiver's count, as the sender has heard it
}

// A NodeGeneration says whose a generation is.
type NodeGeneration struct {
	Node NodeID
	Generation
}

// Code is the binary form.
func (g *NodeGeneration) Code(c *codec.Coder) {
	codec.Uint(c, &g.Node)
	g.Generation.Code(c)
}

// Code is the binary form.
func (g *Generations) Code(c *codec.Coder) {
	g.From.Code(c)
	g.To.Code(c)
	codec.Each(c, &g.News, (*NodeGeneration).Code)
	codec.Uint(c, &g.Learned)
	codec.Uint(c, &g.Heard)
}
