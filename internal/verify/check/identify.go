package check

import (
	"iter"
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// A sighting sums up the replies that held one revision.
type sighting struct {
	row         Row   // as first shows it
	first, last *Call // to end, and to start
	minEpoch    uint64
}

// A placement is a put, and one reading of its name.
type placement struct {
	put *write
	target
}

// identify finds the write behind each revision that a read returned. That
// settles the unknown outcomes that matter most: those that someone saw.
func (o *owner) identify() {
	sightings := map[uint64]*sighting{}
	for _, r := range o.reads {
		for _, row := range r.result.Rows {
			s := sightings[row.Revision]
			if s == nil {
				s = &sighting{minEpoch: anyEpoch}
				sightings[row.Revision] = s
			}
			if s.first == nil || r.End < s.first.End {
				s.first, s.row = r.Call, row
			}
			s.last, s.minEpoch = r.Call, min(s.minEpoch, r.result.Epoch)
		}
	}
	touches := map[*record][]*write{}
	for w := range o.writes(unknown) {
		for _, t := range w.targets {
			if w.op.Kind == wire.Touch {
				touches[t.record] = append(touches[t.record], w)
			}
		}
	}

	revisions := slices.Sorted(maps.Keys(sightings))
	tangled := map[*request]bool{}
	for _, revision := range revisions {
		o.identifyRevision(sightings[revision], touches, tangled)
	}
	for _, revision := range revisions {
		w, s := o.byRevision[revision], sightings[revision]
		if w == nil {
			continue
		}
		if w.outcome == unknown {
			if tangled[w.request] {
				w = o.standIn(w)
			}
			o.number(w, revision)
			w.end, w.maxEpoch = min(w.end, s.first.End), min(w.maxEpoch, s.minEpoch-min(w.erases, s.minEpoch))
		}
		w.lastSeen = s.last
	}
}

// identifyRevision is called in order of revision.
func (o *owner) identifyRevision(s *sighting, touches map[*record][]*write, tangled map[*request]bool) {
	w := o.byRevision[s.row.Revision]
	if w != nil && w.op.Kind == wire.Put && w.record != nil || s.row.Revision == 0 {
		return
	}
	found, ok := o.putOf(s)
	if !ok || found.put.outcome == refused || w != nil && w.op.Kind == wire.Put && w != found.put {
		return
	}
	put := found.put
	if w == nil {
		if w = o.choose(s, found, touches[found.record], tangled); w == nil {
			return
		}
		w.revision, o.byRevision[s.row.Revision] = s.row.Revision, w
	}
	if put.record == nil {
		put.target = found.target
	}
	if w.record == nil && slices.ContainsFunc(w.targets, func(t target) bool { return t.record == found.record }) {
		w.record = found.record
	}
	w.source, put.claimed = put, true
}

// choose finds the operation of unknown outcome that made a revision: the put of
// its value, or a touch since. If several fit, a stand-in takes their place, and
// their requests are tangled: no more is concluded about them as wholes.
func (o *owner) choose(s *sighting, found placement, touches []*write, tangled map[*request]bool) *write {
	touches = slices.DeleteFunc(slices.Clone(touches), func(w *write) bool { return w.revision != 0 || w.start > s.first.End })
	fitting := slices.Clone(touches)
	if put := found.put; put.outcome == unknown && !put.claimed {
		fitting = append(fitting, put)
	}
	fitting = slices.DeleteFunc(fitting, func(w *write) bool {
		return !o.renewedWindowOf(w.op, found.record, span{w.start, s.first.End}).shown.has(s.row.ExpiresAt)
	})
	switch {
	case len(fitting) == 0:
		return nil
	case len(fitting) == 1:
		return fitting[0]
	case fitting[len(fitting)-1] != found.put:
		if found.record.unnamedTouches++; found.record.unnamedTouches > len(touches) {
			return nil
		}
	}
	w := o.standIn(fitting[0])
	w.op = &Op{Kind: wire.Touch, Namespace: w.op.Namespace, Key: w.op.Key, TTL: w.op.TTL, Deadline: w.op.Deadline}
	w.record = found.record
	for _, other := range fitting {
		tangled[other.request] = true
		w.start, w.orElse = min(w.start, other.start), append(w.orElse, other.op)
		if o.outlasts(other.call, w.call) {
			w.call = other.call
		}
	}
	return w
}

// standIn returns a copy of a write that is a request of its own.
func (o *owner) standIn(w *write) *write {
	alone := *w
	alone.raises, alone.op = 0, new(*w.op)
	alone.op.IfEpoch, alone.op.IfRevision, alone.op.IfOwnerEpoch, alone.op.IfSourcesEpoch = nil, nil, nil, nil
	alone.request = &request{call: w.call, outcome: unknown, writes: []*write{&alone}, start: w.start, end: Never, maxEpoch: anyEpoch}
	o.requests = append(o.requests, alone.request)
	return &alone
}

// putOf finds the put whose value a row holds, in whatever layout.
func (o *owner) putOf(s *sighting) (placement, bool) {
	if o.byValue == nil {
		o.indexValues()
	}
	found, ok := o.byValue[s.row.Value]
	if !ok || len(found.put.targets) == 1 {
		return found, ok
	}
	// Of two records that fit, the later is taken: a put to a new name before its
	// migration was active would, as a rule, have made that migration collide.
	during, fitting := o.erasOf(s.first.Start, s.first.End), target{}
	applied := o.erasOf(found.put.start, o.givenBy(s.row.Revision))
	for _, t := range found.put.targets {
		for e := max(during.first, t.since); t.since <= applied.last && e <= during.last; e++ {
			for _, f := range o.namesOf(t.record, e).live {
				if t.record != fitting.record && f.hash == s.row.Name && found.put.render(t.layout, f.layout).hash == s.row.Value {
					fitting, found.target = t, t
				}
			}
		}
	}
	return found, true
}

// givenBy returns when a revision had surely been given out, by the writes acknowledged with it or a later one.
func (o *owner) givenBy(revision uint64) Time {
	by := Never
	for w := range o.writes(acknowledged) {
		if w.revision >= revision {
			by = min(by, w.end)
		}
	}
	return by
}

func (o *owner) indexValues() {
	o.byValue = map[uint64]placement{}
	for w := range o.writes(refused, unknown, acknowledged) {
		if w.op.Kind != wire.Put {
			continue
		}
		for _, t := range w.targets {
			for e, last := t.since, o.erasOf(0, o.finish).last; e <= last; e++ {
				for _, f := range o.namesOf(t.record, e).live {
					o.byValue[w.render(t.layout, f.layout).hash] = placement{w, t}
				}
			}
		}
	}
}

// writes yields the writes with one of the outcomes.
func (o *owner) writes(outcomes ...outcome) iter.Seq[*write] {
	return func(yield func(*write) bool) {
		for _, r := range o.requests {
			for _, w := range r.writes {
				if slices.Contains(outcomes, r.outcome) && !yield(w) {
					return
				}
			}
		}
	}
}
