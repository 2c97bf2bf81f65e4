package node

import "github.com/lanternway/lethe/internal/wire"

// ShelfBytes is the memory of the node's indexes.
func (n *Node) ShelfBytes() int { return n.reads.ShelfBytes() }

// Awake returns how many of the node's groups do not sleep.
func (n *Node) Awake() int { return len(n.sleep.awake) }

// KeptBack is the room that the node's store keeps back.
func (n *Node) KeptBack() uint64 { return n.store.KeptBack() }

// BeginGeneration does what a peer's word of a later store would.
func (n *Node) BeginGeneration() { n.stop(n.mail.Rejoin(n.host.Elapsed())) }

// Sidelines are those in the node's map.
func (n *Node) Sidelines() *wire.Sidelines { return &n.sidelines.standing }
