package lease

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// All keys share the table. A key may take more of it only while it holds less
// than is left, so no key gets past half, and the others always find room.

// MaxAllNameBytes bounds the names of all leases together, as JSON. They go into
// the status and into drain proofs, which must fit a frame.
const MaxAllNameBytes = 8 << 20

// A use is how much of the table some leases take.
type use struct{ leases, nameBytes int }

// count adds a lease to the uses, or with -1 takes it out.
func (t *Table) count(l *Lease, sign int) {
	bytes, own := sign*(len(wire.JSON(l.Process))+len(wire.JSON(l.Callers))), t.byKey[l.Key]
	t.all = use{t.all.leases + sign, t.all.nameBytes + bytes}
	if t.byKey[l.Key] = (use{own.leases + sign, own.nameBytes + bytes}); own.leases+sign == 0 {
		delete(t.byKey, l.Key)
	}
}

// RoomFor refuses a new lease to a key that has its share. Gateways have no key,
// and may take all that is left.
func (t *Table) RoomFor(key wire.KeyID) *memory.Error {
	own := t.byKey[key]
	if key == "" {
		own = use{}
	}
	if own.leases >= MaxLeases-t.all.leases || own.nameBytes >= MaxAllNameBytes-t.all.nameBytes {
		return memory.Errorf(memory.Overloaded, "this key has its share of the cluster's leases: %d of them, with %d bytes of names; "+
			"close clients that are not in use, or give them shorter names", t.byKey[key].leases, t.byKey[key].nameBytes)
	}
	return nil
}

// RoomForCallers reports whether a key's leases may name their callers. That ends
// well before RoomFor refuses, so callers' names never cost anyone a lease.
func (t *Table) RoomForCallers(key wire.KeyID) bool {
	return 2*t.byKey[key].nameBytes < MaxAllNameBytes-t.all.nameBytes
}

// Clip returns a request with no more of its names than a Table keeps.
func Clip(req *wire.LeaseRequest) *wire.LeaseRequest {
	clipped := *req
	clipped.Process, clipped.Callers = clip(req.Process), clipAll(req.Callers)
	return &clipped
}
