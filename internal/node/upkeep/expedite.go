package upkeep

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A shipment of evidence waits for the writes of the owners that it erases from; backup/unmarked.go says why.
// But erases must go on while increments cannot. So one wait that fails ends all, until those writes
// have arrived, and none begins while parcels take longer than it could last.

const (
	expeditePatience = time.Second // an erase waits for 3 s in all, and perhaps for two shipments
	// A shipment of more erases waits for all changes, which is cheaper than to search them for each.
	maxSearchedErases = 16
)

// An expedition is a shipment's wait for the changes that it has cleared.
type expedition struct{ then func() }

// Expedite calls then once the target has the changes up to a time, or cannot take them. It must have the notes before them.
func (r *Replica) Expedite(upTo memory.Time, then func()) {
	k, o := r.keeper, &r.owing
	e, now := &expedition{then}, k.cfg.Loop.Now()
	o.expedition, o.cleared, o.expedited = e, upTo, upTo
	k.cfg.Loop.At(now+expeditePatience, func(time.Duration) {
		if o.expedition == e {
			o.endExpedition()
		}
	})
	o.settleExpedition()
	r.noteLead()
	k.sendParcel(now)
}

// AwaitedWrites returns the end of the last run that a shipment must wait for, or zero.
func (r *Replica) AwaitedWrites(s *backup.Shipment) memory.Time {
	o := &r.owing
	if len(o.runs) == 0 || o.heldAfter < o.expedited || r.keeper.sender.took > expeditePatience {
		return 0
	}
	erased, err := s.Erased(r.shard.State().Rules().Hasher)
	if r.keeper.node.Stop(err) {
		return 0
	}
	for _, run := range slices.Backward(o.runs) {
		spares := func(e backup.Erased) bool { return e.MaySpare(run.changes, run.to) }
		if run.note <= s.Last.Note && (len(erased) > maxSearchedErases || slices.ContainsFunc(erased, spares)) {
			return run.to
		}
	}
	return 0
}

// followParcel ends the waits that a parcel has settled, and sends the next one if others have begun meanwhile.
func (k *Keeper) followParcel(now time.Duration) {
	for _, r := range k.sender.owing {
		if k.sender.failure != nil {
			r.owing.endExpedition()
		}
		r.owing.settleExpedition()
	}
	k.sendParcel(now)
}

// settleExpedition runs on each tick too, since another replica may have sent the changes.
func (o *owing) settleExpedition() {
	if o.heldAfter >= o.expedited {
		o.endExpedition()
	}
}

func (o *owing) endExpedition() {
	if e := o.expedition; e != nil {
		o.expedition, o.cleared = nil, 0
		e.then()
	}
}
