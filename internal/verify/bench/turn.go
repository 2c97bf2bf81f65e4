package bench

import (
	"cmp"
	"math/rand/v2"
	"sync"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// A turn is the calls about one owner. Its buffers serve turn after turn.
type turn struct {
	*phase
	owner int
	reads []read
	batch []*Read
	saved [1]ledger.Sighting
}

type read struct {
	Read
	from collection
	call ledger.Call
}

// drawTurn lists the owner's namespaces in rotation.
func (p *phase) drawTurn(random *rand.Rand) *turn {
	t := p.turns.Get().(*turn)
	t.owner = p.drawOwner(random)
	for i := range t.reads {
		r := &t.reads[i]
		if r.call, r.Limit = (ledger.Call{Operation: ledger.Get, Shown: r.call.Shown[:0]}), 0; i < p.Lists {
			r.from, r.call.Operation, r.Limit = p.collection(t.owner, i%len(p.namespaces)), ledger.List, p.ListLimit
			r.Name = p.scope(r.from)
		} else {
			r.from, r.call.ID = p.drawRecord(random, t.owner)
			r.Name = p.name(r.from, r.call.ID)
		}
	}
	return t
}

// drawRecord has three equal choices: the newest record that this process knows of,
// which a stale store would lack, an older one that a turn put, and one that was loaded.
func (p *phase) drawRecord(random *rand.Rand, owner int) (collection, ledger.ID) {
	switch choice, newest := random.IntN(3), p.newest[owner].Load(); {
	case choice == 0 && newest != 0:
		return p.collection(owner, 0), ledger.ID(newest)
	case choice == 1 && len(p.older[owner]) > 0:
		return p.collection(owner, 0), p.older[owner][random.IntN(len(p.older[owner]))]
	}
	namespace := p.lasting + random.IntN(len(p.namespaces)-p.lasting)
	return p.collection(owner, namespace), ledger.ID(random.IntN(p.sizes[owner] + 1)) // or the one that the load erased
}

// take makes the turn's calls. A call's latency counts from when the turn was due,
// or from the end of the call that it waits for.
func (t *turn) take(due ledger.Moment) {
	ready := due
	switch t.Reads {
	case AtOnce:
		var reads sync.WaitGroup
		for i := range t.reads {
			reads.Go(func() { t.read(&t.reads[i], due) })
		}
		reads.Wait()
		ready = t.now()
	case InBatch:
		ready = t.readInBatch(due)
	default:
		for i := range t.reads {
			ready = t.read(&t.reads[i], ready)
		}
	}
	for range t.Puts {
		ready = t.put(ready)
	}
	t.tally.add(wholeTurn, ready-due, true)
	t.turns.Put(t)
}

func (t *turn) read(r *read, due ledger.Moment) (ended ledger.Moment) {
	r.call.Sent = t.now()
	err := t.store.Read(t.ctx, &r.Read)
	r.call.Ended = t.now()
	t.finishRead(r, due, err)
	return r.call.Ended
}

func (t *turn) readInBatch(due ledger.Moment) (ended ledger.Moment) {
	for i := len(t.batch); i < len(t.reads); i++ {
		t.batch = append(t.batch, &t.reads[i].Read)
	}
	sent := t.now()
	err := t.store.(Batcher).ReadAll(t.ctx, t.batch)
	ended = t.now()
	for i := range t.reads {
		t.reads[i].call.Sent, t.reads[i].call.Ended = sent, ended
		t.finishRead(&t.reads[i], due, err)
	}
	return ended
}

func (t *turn) finishRead(r *read, due ledger.Moment, err error) {
	if err == nil {
		t.note(&r.call, r.from, r.Found)
		if store, ok := t.store.(Rekeyed); r.call.Garbled && ok {
			err = store.MapBack(t.ctx, r.Found)
			t.note(&r.call, r.from, r.Found)
		}
		r.call.More, r.call.Garbled = len(r.Found) == r.Limit, r.call.Garbled || len(r.Found) > max(r.Limit, 1)
	}
	clear(r.Found) // lets go of the reply
	r.Found = r.Found[:0]
	t.finish(r.from, &r.call, due, err)
}

func (t *turn) put(due ledger.Moment) (ended ledger.Moment) {
	into := t.collection(t.owner, 0)
	// A peer's put takes its rank with its id, so it counts as sent before that.
	call := ledger.Call{Operation: ledger.Put, Sent: t.now(), ID: t.nextID(), Shown: t.saved[:]}
	revision, err := t.store.Put(t.ctx, t.record(into, call.ID))
	call.Ended, t.saved[0] = t.now(), ledger.Sighting{ID: call.ID, Revision: revision}
	t.finish(into, &call, due, err)
	return call.Ended
}

func (t *turn) finish(c collection, call *ledger.Call, due ledger.Moment, err error) {
	t.tally.add(kind(call.Operation), call.Ended-due, err == nil)
	if err != nil {
		t.faults.noteFailed(err)
		call.Code = cmp.Or(memory.CodeOf(err), memory.OutcomeUnknown)
	} else if len(call.Shown) > 0 && call.Operation != ledger.Get && call.Shown[0].ID >= firstPutID {
		t.newest[t.owner].Store(uint64(call.Shown[0].ID))
	}
	t.observe(c, call)
}
