package wire

// A LossCall is one step in the nodes' agreement on which of them are lost; see
// package loss. One without a ballot only asks. Beside NodeCall.DeclareLost it says
// that the nodes have agreed, under that ballot.
type LossCall struct {
	Ballot uint64   `json:"ballot,omitempty"`
	Nodes  []NodeID `json:"nodes,omitempty"` // to accept
	Clear  bool     `json:"clear,omitempty"` // accept that there are none
	// Subject has the node listen for that one, before it answers.
	Subject NodeID `json:"subject,omitempty"`
}

// Accepts reports whether the call brings a list. Otherwise it asks for a promise.
func (c *LossCall) Accepts() bool { return len(c.Nodes) > 0 || c.Clear }

// A LossVote is one node's part in that agreement.
type LossVote struct {
	Promised uint64   `json:"promised,omitempty"` // it takes no lower ballot
	Accepted uint64   `json:"accepted,omitempty"` // the ballot of Nodes
	Nodes    []NodeID `json:"nodes,omitempty"`
}
