package memory

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// A Record is a live memory as a reader gets it.
type Record struct {
	Name
	Value     []byte // JSON, byte for byte as it was put
	Revision  uint64
	CreatedAt Time
	UpdatedAt Time
	ExpiresAt Time
	Unindexed bool       // left out of search
	Embedding Vector     // only when the read asked for it
	Ancestors []Source   // likewise, or in a get
	Score     float64    // only in search results
	ForExport *ForExport // beside embeddings, from store version 3 on
	Derived   bool       // it has ancestors, which the read did not ask for
	First     uint64     // in a list or a get, the revision that it began with; may be zero if that is its Revision

	ExpiresWith   *Namespace // whose lifetime it shares; shown like Ancestors, from store version 5 on
	ThreadInDoubt bool       // nothing shows which thread it is in; from store version 7 on

	// TTL is what a renewal is to give a record that is being stored, if not the
	// time from then to its deadline. Code leaves it out.
	TTL       time.Duration
	RenewedAt Time      // of an imported one, or zero; likewise
	Pedigree  *Pedigree // unless its own times tell it; likewise
}

// Code is the binary form.
func (r *Record) Code(c *codec.Coder) {
	r.Name.Code(c)
	codec.Bytes(c, &r.Value)
	codec.Uint(c, &r.Revision)
	codec.Word(c, &r.CreatedAt)
	codec.Word(c, &r.UpdatedAt)
	codec.Word(c, &r.ExpiresAt)
	derived, exported, hasOwnDeadline, rewritten := len(r.Ancestors) > 0, r.ForExport != nil, false, r.First != 0
	shares := r.ExpiresWith != nil
	if codec.Bools(c, &r.Unindexed, &derived, &exported, &hasOwnDeadline, &r.Derived, &rewritten, &shares, &r.ThreadInDoubt); shares {
		CodeNamespaceAt(c, &r.ExpiresWith)
	}
	if derived {
		CodeSources(c, &r.Ancestors)
	}
	if hasOwnDeadline { // from version 4, below store floor 3
		codec.Word(c, new(Time))
	}
	if rewritten {
		codec.Uint(c, &r.First)
	}
	if exported {
		if c.Decoding() {
			r.ForExport = new(ForExport)
		}
		r.ForExport.Code(c)
	}
	codec.Bytes(c, &r.Embedding)
	codec.Float(c, &r.Score)
}

// A Vector is an embedding as it travels and is stored: little-endian float32s.
type Vector []byte

// VectorOf packs floats.
func VectorOf(floats []float32) Vector {
	if len(floats) == 0 {
		return nil
	}
	v := make(Vector, 0, 4*len(floats))
	for _, f := range floats {
		v = binary.LittleEndian.AppendUint32(v, math.Float32bits(f))
	}
	return v
}

// Dimensions returns the number of floats.
func (v Vector) Dimensions() int { return len(v) / 4 }

// At returns the i'th float.
func (v Vector) At(i int) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(v[4*i:])) }

// AppendTo appends the floats to dst.
func (v Vector) AppendTo(dst []float32) []float32 {
	for i := range v.Dimensions() {
		dst = append(dst, v.At(i))
	}
	return dst
}
