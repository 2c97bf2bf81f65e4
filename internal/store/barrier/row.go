package barrier

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
)

// MaxInlineBytes is the largest value that lies in its row. Larger ones would
// slow the scans that pass over them.
const (
	MaxInlineBytes      = 8 << 10
	maxKeyedInlineBytes = 2 << 10
)

// A Row is a stored record, dead or alive. One from a scan is valid until the
// loop's next turn.
type Row struct {
	revision  uint64 // from the key
	flags     flags
	name      memory.Name
	epoch     uint64 // the owner's at the write; a move keeps it
	createdAt memory.Time
	updatedAt memory.Time
	deadline  memory.Time
	movedAt   memory.Time // zero if it has the name that it was written under
	due       uint64      // its bucket in the expiry index, or zero
	inline    []byte
	lineage   []byte // of a derived row; few reads need it decoded
	encoded   []byte // of a packed row: its header and inline value, as they are sent

	stored      packed.Row // as it was read; a stub has only its size
	packedBytes uint32

	// From store version 3 on, and otherwise zero.
	first, previous uint64 // revisions, if it has replaced a live record
	renewal         Renewal

	pedigree []byte // from store version 4 on; few reads need it decoded

	sourcesFrom uint64   // from store version 5 on; see Lineage.From
	contentAt   uint64   // likewise, in a touched row: see contentRevision
	sharing     *sharing // likewise, if it shares a lifetime
	fresh       bool     // likewise, while it is being written under a new revision; that is not stored

	cutAt memory.Time // from store version 6 on; see CutAt
}

type flags uint32

const (
	valueApart flags = 1 << iota
	hasEmbedding
	unindexed
	derived
	rewritten
	renewed
	pedigreed
	keepsSources
	borrows
	shares
	rekeyed // by a migration that kept no copy
	cut
	knownFlags = 1<<iota - 1
)

// Revision is the row's place in its owner's order of writes.
func (r *Row) Revision() uint64 { return r.revision }

// First is the revision that the record was created with. No write, renewal or
// re-key changes it, so it tells a walk which record it has before it.
func (r *Row) First() uint64 { return cmp.Or(r.first, r.revision) }

// Previous is the revision that the row has replaced, or zero.
func (r *Row) Previous() uint64 { return r.previous }

func (r *Row) namedAt() memory.Time { return max(r.updatedAt, r.movedAt) }

func (r *Row) storedIn(scope []memory.Namespace) bool {
	return slices.ContainsFunc(scope, func(ns memory.Namespace) bool { return ns.Covers(r.name.Namespace) })
}

// code is the form of a keyed or quarantined row.
func (r *Row) code(c *codec.Coder) {
	codec.Uint(c, &r.flags)
	c.Require(r.flags&^knownFlags == 0)
	r.name.Code(c)
	codec.Uint(c, &r.epoch)
	codec.Word(c, &r.createdAt)
	codec.Word(c, &r.updatedAt)
	codec.Word(c, &r.deadline)
	codec.Int(c, &r.movedAt)
	codec.Uint(c, &r.due)
	codec.Bytes(c, &r.inline)
	r.codeOptional(c)
}

func (r *Row) codeOptional(c *codec.Coder) {
	if r.flags&derived != 0 {
		codec.Bytes(c, &r.lineage)
	}
	if r.flags&rewritten != 0 {
		codec.Uint(c, &r.first)
		codec.Uint(c, &r.previous)
	} else {
		r.first, r.previous = 0, 0 // a scan decodes into one Row again and again
	}
	if r.flags&renewed != 0 {
		r.renewal.Code(c)
	} else {
		r.renewal = Renewal{}
	}
	if r.flags&pedigreed != 0 {
		codec.Bytes(c, &r.pedigree)
	} else {
		r.pedigree = nil
	}
	if r.flags&keepsSources != 0 {
		codec.Uint(c, &r.sourcesFrom)
	} else {
		r.sourcesFrom = 0
	}
	if r.flags&borrows != 0 {
		codec.Uint(c, &r.contentAt)
	} else {
		r.contentAt = 0
	}
	if r.flags&shares != 0 {
		r.codeSharing(c)
	} else {
		r.sharing = nil
	}
	if r.flags&cut != 0 {
		codec.Word(c, &r.cutAt)
	} else {
		r.cutAt = 0
	}
}

// flag announces the optional fields.
func (r *Row) flag() {
	if r.first != 0 {
		r.flags |= rewritten
	}
	if r.renewal != (Renewal{}) {
		r.flags |= renewed
	}
	if r.pedigree != nil {
		r.flags |= pedigreed
	}
	if r.sourcesFrom != 0 {
		r.flags |= keepsSources
	}
	if r.contentAt != 0 {
		r.flags |= borrows
	}
	if r.sharing != nil {
		r.flags |= shares
	} else if r.cutAt != 0 {
		r.flags |= cut
	}
}

func (r *Row) encode() []byte {
	r.flag()
	c := codec.Encoder(make([]byte, 0, 128+len(r.inline)+len(r.lineage)))
	r.code(&c)
	return c.Buffer()
}

// A Live is a row that the barrier has let through.
type Live struct {
	owner     *Owner
	row       *Row
	expiresAt memory.Time
}

// Name is the name that the row is stored under.
func (l Live) Name() memory.Name { return l.row.name }

// Revision is the record's revision.
func (l Live) Revision() uint64 { return l.row.revision }

// First is the revision that it was created with.
func (l Live) First() uint64 { return l.row.First() }

// CreatedAt is when the record was first put.
func (l Live) CreatedAt() memory.Time { return l.row.createdAt }

// UpdatedAt is when it was last put or touched.
func (l Live) UpdatedAt() memory.Time { return l.row.updatedAt }

// Derived reports whether the record has ancestors.
func (l Live) Derived() bool { return l.row.flags&derived != 0 }

// Epoch is the owner's epoch when the record was written.
func (l Live) Epoch() uint64 { return l.row.epoch }

// ExpiresAt is the deadline that policies leave the record.
func (l Live) ExpiresAt() memory.Time { return l.expiresAt }

// Unindexed reports whether searches leave the record out.
func (l Live) Unindexed() bool { return l.row.flags&unindexed != 0 }

// Searchable reports whether the record has an embedding and may be found by it.
func (l Live) Searchable() bool { return l.row.flags&(hasEmbedding|unindexed) == hasEmbedding }

// Value is the value in the layout of the stored name.
func (l Live) Value() []byte {
	if l.row.flags&valueApart == 0 {
		return l.row.inline
	}
	return l.owner.body(valueBody, l.row.contentRevision())
}

// Embedding is the record's embedding, or nil.
func (l Live) Embedding() memory.Vector {
	if l.row.flags&hasEmbedding == 0 {
		return nil
	}
	return l.owner.body(embeddingBody, l.row.contentRevision())
}

// Header is the record without its value and embedding.
func (l Live) Header() memory.Record { return l.row.header(l.expiresAt) }

func (r *Row) header(expiresAt memory.Time) memory.Record {
	return memory.Record{
		Name:      r.name,
		Revision:  r.revision,
		CreatedAt: r.createdAt,
		UpdatedAt: r.updatedAt,
		ExpiresAt: expiresAt,
		Unindexed: r.flags&unindexed != 0,
	}
}

// Encoded is the binary form of the Header with its Value, if that is at hand, or nil.
func (l Live) Encoded() []byte {
	if l.row.flags&valueApart != 0 || l.expiresAt != l.row.deadline {
		return nil
	}
	return l.row.encoded
}
