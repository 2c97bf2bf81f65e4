package wire

// A LossCall is one step in the nodes' agreement on which of them are lost; see
// package loss. The zero LossCall only asks. Beside NodeCall.DeclareLost it says
// that the nodes have agreed.
type LossCall struct {
	Ballot uint64   `json:"ballot,omitempty"`
	Nodes  []NodeID `json:"nodes,omitempty"` // to accept; without any, it asks for a promise
}

// A LossVote is one node's part in that agreement.
type LossVote struct {
	Promised uint64   `json:"promised,omitempty"` // it takes no lower ballot
	Accepted uint64   `json:"accepted,omitempty"` // the ballot of Nodes
	Nodes    []NodeID `json:"nodes,omitempty"`
}
