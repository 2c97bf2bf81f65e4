package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A Passed is a caller's frame that a node passes on to the control group's leader, or the reply to it.
type Passed struct {
	Incarnation, Seq uint64 // of the node that passes it on
	Standing         uint8  // of the caller's connection to that node
	Frame            []byte
}

// Code is the binary form.
func (p *Passed) Code(c *codec.Coder) {
	codec.Word(c, &p.Incarnation)
	codec.Uint(c, &p.Seq)
	codec.Uint(c, &p.Standing)
	codec.Bytes(c, &p.Frame)
}

// A PassedCheckIn is that of a node which may have no way of its own to the control group's leader.
type PassedCheckIn struct {
	Node NodeID
	CheckIn
}

// Code is the binary form.
func (p *PassedCheckIn) Code(c *codec.Coder) {
	codec.Uint(c, &p.Node)
	p.CheckIn.Code(c)
}
