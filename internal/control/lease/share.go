package lease

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// All keys share the table. A key may take more of it only while it holds less
// than is left, so no key gets past half. Halving alone would soon leave nothing, so
// the last quarter is a reserve, in which a key may hold only a small part of what is left.
const reserveParts = 1000

// MaxAllNameBytes bounds the names of all leases together, as JSON. They go into
// the status and into drain proofs, which must fit a frame.
const MaxAllNameBytes = 8 << 20

// A use is how much of the table some leases take.
type use struct{ leases, nameBytes int }

func (u use) plus(more use) use { return use{u.leases + more.leases, u.nameBytes + more.nameBytes} }

func nameBytes(process string, callers []string) int {
	return len(wire.JSON(process)) + len(wire.JSON(callers))
}

// count adds a lease to the uses, or with -1 takes it out.
func (t *Table) count(l *Lease, sign int) {
	bytes, own := sign*nameBytes(l.Process, l.Callers), t.byKey[l.Key]
	t.all = use{t.all.leases + sign, t.all.nameBytes + bytes}
	if t.byKey[l.Key] = (use{own.leases + sign, own.nameBytes + bytes}); own.leases+sign == 0 {
		delete(t.byKey, l.Key)
	}
}

// A Forecast is a Table with the grants and renewals that a leader has put into its
// next command. The leader passes each through it, clipped, and logs it as it comes out.
type Forecast struct {
	table   *Table
	all     use
	added   map[wire.KeyID]use
	granted map[origin]wire.KeyID
}

// Forecast begins a command.
func (t *Table) Forecast() *Forecast {
	return &Forecast{t, t.all, map[wire.KeyID]use{}, map[origin]wire.KeyID{}}
}

// Grant refuses a new lease to a key that has its share.
//
// It takes the nonce out of a grant whose origin is another key's. A Table has one lease
// for each origin, and of two it would find another after a restart than before.
func (f *Forecast) Grant(req *wire.LeaseRequest, key wire.KeyID) *memory.Error {
	l := f.table.Granted(req)
	if l != nil && l.Key == key {
		f.renew(l, req, key)
		return nil
	}
	if err := f.roomFor(key); err != nil {
		return err
	}
	if first, taken := f.granted[originOf(req)]; l != nil || taken && first != key {
		req.Nonce = 0
	}
	f.granted[originOf(req)] = key
	f.limitCallers(req, key)
	f.add(key, use{1, nameBytes(req.Process, req.Callers)})
	return nil
}

// Renew counts the names that a renewal adds.
func (f *Forecast) Renew(req *wire.LeaseRequest, key wire.KeyID) {
	f.renew(f.table.Get(req.ID), req, key)
}

func (f *Forecast) renew(l *Lease, req *wire.LeaseRequest, key wire.KeyID) {
	f.limitCallers(req, key)
	var named []string
	if l != nil {
		named = l.Callers
	}
	if !slices.Equal(req.Callers, named) {
		f.add(key, use{nameBytes: max(len(wire.JSON(req.Callers))-len(wire.JSON(named)), 0)})
	}
}

func (f *Forecast) add(key wire.KeyID, more use) {
	f.all, f.added[key] = f.all.plus(more), f.added[key].plus(more)
}

func (f *Forecast) useOf(key wire.KeyID) use { return f.table.byKey[key].plus(f.added[key]) }

// roomFor lets gateways, which have no key, take all that is left.
func (f *Forecast) roomFor(key wire.KeyID) *memory.Error {
	held := f.useOf(key)
	own := held
	if key == "" {
		own = use{}
	}
	if hasShare(own.leases, f.all.leases, MaxLeases) || hasShare(own.nameBytes, f.all.nameBytes, MaxAllNameBytes) {
		return memory.Errorf(memory.Overloaded, "this key has its share of the cluster's leases: %d of them, with %d bytes of names; "+
			"close clients that are not in use, or give them shorter names", held.leases, held.nameBytes)
	}
	return nil
}

func hasShare(own, all, most int) bool {
	left := most - all
	if left <= most/4 {
		own *= reserveParts
	}
	return own >= left
}

// limitCallers takes out the callers' names well before roomFor would refuse, so
// that they cost nobody a lease.
func (f *Forecast) limitCallers(req *wire.LeaseRequest, key wire.KeyID) {
	if left := MaxAllNameBytes - f.all.nameBytes; 2*f.useOf(key).nameBytes >= left || left <= MaxAllNameBytes/2 {
		req.Callers = nil
	}
}

// Clip returns a request with no more of its names than a Table keeps.
func Clip(req *wire.LeaseRequest) *wire.LeaseRequest {
	clipped := *req
	clipped.Process, clipped.Callers = clip(req.Process), clipAll(req.Callers)
	return &clipped
}
