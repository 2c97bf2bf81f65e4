package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// A snapshot is a prefix of an owner's history: the requests up to a position,
// and the erases up to an epoch.
type snapshot struct{ position, epoch uint64 }

// knowledge is how far the owner had come by some time, and which replies showed it.
type knowledge struct {
	at Time
	snapshot
	positionFrom, epochFrom *Call
}

// knownBefore returns what the replies that ended before t had shown.
func (o *owner) knownBefore(t Time) knowledge {
	if i := sort.Search(len(o.known), func(i int) bool { return o.known[i].at >= t }); i > 0 {
		return o.known[i-1]
	}
	return knowledge{}
}

// order builds the log that the revisions claim, and holds it to real time.
func (o *owner) order() {
	for _, r := range o.requests {
		if r.position != 0 {
			o.log = append(o.log, r)
		}
	}
	slices.SortFunc(o.log, func(a, b *request) int { return cmp.Compare(a.position, b.position) })
	o.gatherKnowledge()
	o.checkRevisions()
	for _, r := range o.requests {
		o.checkRealTime(r)
	}
	o.narrow()
}

func (o *owner) gatherKnowledge() {
	replies := make([]knowledge, 0, len(o.requests)+len(o.reads))
	for _, r := range o.requests {
		if r.outcome == acknowledged {
			replies = append(replies, knowledge{r.end, snapshot{r.position, r.minEpoch + r.erases}, r.call, r.call})
		}
	}
	for _, r := range o.reads {
		r.epoch = r.result.Epoch
		for _, row := range r.result.Rows {
			if row.Revision <= r.position {
				continue
			}
			if w := o.byRevision[row.Revision]; w != nil {
				r.position = max(r.position, w.position)
			}
		}
		replies = append(replies, knowledge{r.End, r.snapshot, r.Call, r.Call})
	}
	slices.SortStableFunc(replies, func(a, b knowledge) int { return cmp.Compare(a.at, b.at) })
	var best knowledge
	for _, reply := range replies {
		was := best.snapshot
		if reply.position > best.position {
			best.position, best.positionFrom = reply.position, reply.positionFrom
		}
		if reply.epoch > best.epoch {
			best.epoch, best.epochFrom = reply.epoch, reply.epochFrom
		}
		if best.at = reply.at; best.snapshot != was {
			o.known = append(o.known, best)
		}
	}
}

// checkRevisions demands that a batch's writes be in order, with none of another between them.
func (o *owner) checkRevisions() {
	var last *write
	for _, revision := range slices.Sorted(maps.Keys(o.byRevision)) {
		w := o.byRevision[revision]
		if last != nil && compareWrites(last, w) > 0 {
			o.violate(w.end, []Promise{Linearizable}, "a batch was not atomic: revision %d is out of its order", revision).cite(last.call, w.call)
		}
		last = w
	}
}

func compareWrites(a, b *write) int {
	return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.index, b.index))
}

func (o *owner) checkRealTime(r *request) {
	if r.outcome == refused {
		return
	}
	known := o.knownBefore(r.start)
	switch {
	case r.position != 0 && r.position <= known.position:
		o.violate(r.end, []Promise{Saved, Linearizable}, "a write is ordered before one that was over when it began").cite(known.positionFrom, r.call)
	case r.maxEpoch < known.epoch:
		o.violate(r.end, []Promise{Saved, Linearizable}, "a write is ordered before epoch %d, which was known when it began", known.epoch).
			cite(known.epochFrom, r.call)
	default:
		r.minEpoch = max(r.minEpoch, known.epoch)
	}
}

// narrow lets each request of the log bound its neighbours' times and epochs.
func (o *owner) narrow() {
	for i := 1; i < len(o.log); i++ {
		earlier, later := o.log[i-1], o.log[i]
		later.start = max(later.start, min(earlier.start, later.end))
		if epoch := earlier.minEpoch + earlier.erases; epoch <= later.maxEpoch {
			later.minEpoch = max(later.minEpoch, epoch)
		} else {
			o.violate(later.end, []Promise{Linearizable}, "a write has a higher revision than another, but a lower epoch").cite(earlier.call, later.call)
		}
	}
	for i := len(o.log) - 2; i >= 0; i-- {
		earlier, later := o.log[i], o.log[i+1]
		earlier.maxEpoch = max(earlier.minEpoch, min(earlier.maxEpoch, later.maxEpoch-min(earlier.erases, later.maxEpoch)))
	}
	for _, r := range o.log {
		if raised := o.overtaken(r.call, (*floors).raised); r.start > raised {
			o.violate(r.end, []Promise{Fenced}, "a write landed after the floor rose above its process at %s", o.clock(raised)).cite(r.call)
		}
	}
}

// positionAt returns the last position that surely came before an epoch began.
func (o *owner) positionAt(epoch uint64) uint64 {
	if i := sort.Search(len(o.log), func(i int) bool { return o.log[i].maxEpoch >= epoch }); i > 0 {
		return o.log[i-1].position
	}
	return 0
}

// logUpTo returns how many requests of the log a position includes.
func (o *owner) logUpTo(position uint64) int {
	return sort.Search(len(o.log), func(i int) bool { return o.log[i].position > position })
}
