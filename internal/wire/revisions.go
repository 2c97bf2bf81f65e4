package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A Run is the revisions from its first number to its second.
type Run [2]uint64

// Runs are the Report of a ListRevisions, the highest first.
type Runs []Run

// Add takes a revision below all that have been added.
func (r *Runs) Add(revision uint64) {
	if last := len(*r) - 1; last >= 0 && (*r)[last][0] == revision+1 {
		(*r)[last][0] = revision
	} else {
		*r = append(*r, Run{revision, revision})
	}
}

// Code is the binary form.
func (r *Runs) Code(c *codec.Coder) {
	for run := range codec.All(c, (*[]Run)(r)) {
		codec.Uint(c, &run[0])
		codec.Uint(c, &run[1])
	}
}
