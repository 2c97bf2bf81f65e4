package replica

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// A roll lists sleepers by group. Their claims lie together, so that a heartbeat reads no replica's memory.
type roll struct {
	places []place // one that wakes leaves its place empty, since it will soon be back
	asleep int

	// Of the roll call under way.
	call uint64
	at   int // the last place that was found
}

type place struct {
	group         wire.GroupID
	term, applied uint64
	roster        wire.RosterVersion
	sleeper       *Replica // or nil
	markedIn      uint64   // a call
}

func (p *place) claim() wire.Claim {
	return wire.Claim{Group: p.group, Term: p.term, InTouch: true, Roster: p.roster, Applied: p.applied}
}

func (o *roll) index(group wire.GroupID) (int, bool) {
	return slices.BinarySearchFunc(o.places, group, func(p place, id wire.GroupID) int { return cmp.Compare(p.group, id) })
}

func (o *roll) add(r *Replica, term uint64) {
	i, found := o.index(r.Group)
	if !found {
		o.places = slices.Insert(o.places, i, place{})
	}
	o.places[i] = place{group: r.Group, term: term, applied: r.log.Applied(), roster: r.Version, sleeper: r}
	o.asleep++
}

func (o *roll) remove(group wire.GroupID) {
	i, _ := o.index(group)
	o.places[i].sleeper = nil
	o.asleep--
}

func (o *roll) beginCall() {
	const spare = 16
	if len(o.places) > 2*o.asleep+spare {
		o.places = slices.DeleteFunc(o.places, func(p place) bool { return p.sleeper == nil })
	}
	o.call, o.at = o.call+1, -1
}

// find returns a sleeper's place, or nil. Heartbeats are mostly in order, so it tries the next one first.
func (o *roll) find(group wire.GroupID) *place {
	i := o.at + 1
	for i < len(o.places) && o.places[i].sleeper == nil && o.places[i].group < group {
		i++
	}
	if i == len(o.places) || o.places[i].group != group {
		var found bool
		if i, found = o.index(group); !found {
			return nil
		}
	}
	if o.at = i; o.places[i].sleeper == nil {
		return nil
	}
	return &o.places[i]
}

func (o *roll) mark(p *place) { p.markedIn = o.call }

func (o *roll) wakeUnmarked() {
	for i := range o.places {
		if p := &o.places[i]; p.sleeper != nil && p.markedIn != o.call {
			p.sleeper.Wake()
		}
	}
}

func (o *roll) wakeAll() {
	o.beginCall()
	o.wakeUnmarked()
}
