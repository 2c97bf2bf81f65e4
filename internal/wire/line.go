package wire

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Line makes a Put a line of an import, which the shard saves or skips. Each
// field is zero if the file does not give it; a line with neither Record nor
// UpdatedAt is a new write.
type Line struct {
	Record   memory.Hash // the RecordID in the cluster that exported it
	Revision uint64      // its revision there
	memory.Trail

	CreatedAt, UpdatedAt, RenewedAt, ExportedAt memory.Time
	Renewal                                     time.Duration // the lifetime that a renewal gives

	// Former sums up the Traces at the other places that the owner's name has
	// led to, which may lie in other shards.
	Former       Traces
	FormerPlaces int

	// File stands for the file of a line that has no Layout. SameNames is the operator's word that
	// whatever of it has been here had the same name. Both need store floor 5.
	File      memory.Hash
	SameNames bool

	// MayRevive is the operator's word that content may come in, though an import below store floor 6 may have had it. It needs store floor 7.
	MayRevive bool

	// After is the id of a request that must have applied before this line's. Only a first line's counts. It needs store floor 5.
	After memory.Hash

	// GoesTo makes it a notice, which store version 4 sent to an owner's former names. It saves nothing.
	GoesTo memory.Hash
}

// Copies reports whether the line is a copy of an earlier write.
func (l *Line) Copies() bool { return l.Record != memory.Hash{} || l.UpdatedAt != 0 }

// IsNotice reports whether the line has GoesTo.
func (l *Line) IsNotice() bool { return l.GoesTo != memory.Hash{} }

func (l *Line) isPlain() bool {
	return l.Layout != memory.Hash{} || l.isFiled() || l.Pedigree != nil && l.Pedigree.Imported
}

// isFiled reports whether the line says anything of the import that brings it.
func (l *Line) isFiled() bool {
	return l.File != memory.Hash{} || l.SameNames || l.MayRevive || l.After != memory.Hash{}
}

// After returns that of the request's first line, or zero.
func (r *Request) After() (id memory.Hash) {
	if line := r.Ops[0].Line; line != nil {
		id = line.After
	}
	return id
}

func (r *Request) namesFirstOwners() bool {
	return r.has(func(op *Op) bool { return op.Line != nil && op.Line.Pedigree != nil && op.Line.Pedigree.FirstOwner })
}

func (r *Request) mayRevive() bool {
	for i := range r.Ops {
		if line := r.Ops[i].Line; line != nil && line.MayRevive {
			return true
		}
	}
	return false
}

func (l *Line) isMended() bool { return l.Pedigree != nil || len(l.FormerOwners) > 0 || l.IsNotice() }

// WithoutFile returns a copy that lacks it, and all else that a first attempt at a lower store floor had to leave out.
func (l *Line) WithoutFile() *Line {
	bare := new(*l)
	bare.File, bare.Trail = memory.Hash{}, l.WithoutFirstOwner()
	return bare
}

// Code is the binary form.
func (l *Line) Code(c *codec.Coder) {
	codec.Fixed(c, l.Record[:])
	codec.Uint(c, &l.Revision)
	notice, filed := l.IsNotice(), l.isFiled()
	if l.CodeWith(c, &notice, &filed); notice {
		codec.Fixed(c, l.GoesTo[:])
		c.Require(l.IsNotice())
	}
	if filed {
		codec.Fixed(c, l.File[:])
		follows := l.After != memory.Hash{}
		if codec.Bools(c, &l.SameNames, &follows, &l.MayRevive); follows {
			codec.Fixed(c, l.After[:])
		}
		c.Require(l.isFiled() && follows == (l.After != memory.Hash{}))
	}
	codec.Int(c, &l.CreatedAt)
	codec.Int(c, &l.UpdatedAt)
	codec.Int(c, &l.RenewedAt)
	codec.Int(c, &l.ExportedAt)
	codec.Int(c, &l.Renewal)
	l.Former.Code(c)
	codec.Int(c, &l.FormerPlaces)
}

func (l *Line) check() *memory.Error {
	switch {
	case l == nil:
	case min(l.CreatedAt, l.UpdatedAt, l.RenewedAt, l.ExportedAt) < 0 || l.Renewal < 0:
		return memory.Errorf(memory.InvalidRequest, "a line's times must be after 1970, and renewal_seconds positive")
	case l.UpdatedAt == 0 && max(l.CreatedAt, l.RenewedAt, l.ExportedAt) != 0:
		return memory.Errorf(memory.InvalidRequest, "a line with created_at, renewed_at or exported_at needs updated_at too")
	case len(l.Clusters) > memory.MaxTrailClusters:
		return memory.Errorf(memory.InvalidRequest, "origin has %d clusters; the limit is %d", len(l.Clusters), memory.MaxTrailClusters)
	case l.Pedigree != nil && (l.UpdatedAt == 0 || l.Pedigree.WrittenAt <= 0 || l.Pedigree.Record == memory.Hash{} && l.Layout == memory.Hash{} ||
		len(l.Pedigree.Been) == 0 || len(l.Pedigree.Been) > memory.MaxTrailClusters):
		return memory.Errorf(memory.InvalidRequest, "origin's pedigree is not one that an export gave, or the line lacks updated_at; keep both as they were")
	case l.CreatedAt > l.UpdatedAt:
		return memory.Errorf(memory.InvalidRequest, "created_at is later than updated_at")
	default:
		return l.checkFormerOwners()
	}
	return nil
}

func (l *Line) checkFormerOwners() *memory.Error {
	if !memory.FormerOwnersFit(l.FormerOwners) {
		return memory.Errorf(memory.InvalidRequest, "origin has more than %d former_owners, or %d bytes of them; remove those that were never imported here",
			memory.MaxFormerOwners, memory.MaxFormerOwnerBytes)
	}
	for _, owner := range l.FormerOwners {
		if err := memory.CheckText("a name in former_owners", owner); err != nil {
			return err
		}
	}
	return nil
}

// Traces are the last erase, import and write at a place. Each is zero if there was none.
type Traces struct {
	Erased, Imported memory.Time
	Revision         uint64
}

// Code is the binary form.
func (t *Traces) Code(c *codec.Coder) {
	codec.Int(c, &t.Erased)
	codec.Int(c, &t.Imported)
	codec.Uint(c, &t.Revision)
}

// ClusterID names a cluster, and all that are restored from it.
func ClusterID(placer memory.Hasher) string { return ClusterHash(placer).String() }

// ClusterHash is the ClusterID as a Trail has it.
func ClusterHash(placer memory.Hasher) memory.Hash { return placer.Text("cluster id") }

// RecordID stands for one name in one cluster.
func RecordID(cluster string, name memory.Name) memory.Hash {
	return RecordHasher(cluster).Name(name)
}

// RecordHasher makes a cluster's RecordIDs of names.
func RecordHasher(cluster string) memory.Hasher {
	return memory.Hasher{Key: memory.Hasher{}.Text(cluster)}
}

// A Verdict is what became of a line. It is the Report of the line's Result.
type Verdict string

// The verdicts. Only with the first has anything been written.
const (
	LineSaved     Verdict = "saved"
	LineUnchanged Verdict = "unchanged" // the record is there, as the line has it
	LineExpired   Verdict = "expired"   // by its deadline, or by a policy
	LineErased    Verdict = "erased"    // an erase covers it, or one of its ancestors
	LineChanged   Verdict = "changed"   // the record has been rewritten, or has gone
)
