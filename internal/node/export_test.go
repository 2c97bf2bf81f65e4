package node

// ShelfBytes is the memory of the node's indexes.
func (n *Node) ShelfBytes() int { return n.reads.ShelfBytes() }
