package packed

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A group's state travels in blocks, from a Departure to an Arrival. A block is a series of
// pieces: its keys in order, and between them its owners' values in the form that they are stored in.
type piece struct {
	kind pieceKind

	key, value []byte

	place    memory.Hash
	under    memory.Namespace
	rows     run
	postings postings
}

type pieceKind uint8

// An owner's pieces come in this order.
const (
	pairPiece   pieceKind = 1 + iota // key, value
	pagePiece                        // rows; the postings that have changed with its dead rows
	partPiece                        // postings: a part of the index
	headPiece                        // rows; the latest postings
	recentPiece                      // rows, of one or more stretches of the recent value
	// From store version 7 on, these come before the parts.
	shelvedPiece // a pagePiece that is not of the mixed shelf, and under
)

// Code is the binary form.
func (p *piece) Code(c *codec.Coder) {
	if codec.Uint(c, &p.kind); p.kind == pairPiece {
		codec.Bytes(c, &p.key)
		codec.Bytes(c, &p.value)
		c.Require(len(p.key) > 0)
		return
	}
	codec.Fixed(c, p.place[:])
	p.rows.Code(c)
	codec.Bytes(c, &p.postings)
	if p.kind == shelvedPiece {
		p.under.Code(c)
	}
	c.Require(p.kind > pairPiece && p.kind <= shelvedPiece && len(p.postings)%postingBytes == 0)
	c.Require(p.kind != partPiece || len(p.postings) > 0)
}
