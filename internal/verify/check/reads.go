package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A read is one get, list, search or listing of namespaces that was answered.
type read struct {
	*Call
	op                *Op
	result            *Result
	own               *request // the writes in the same batch, or nil
	before, firstPage *read    // of its walk, if they are known
	// snapshot is the least that it must have seen. Its epoch is exact.
	snapshot
}

// checkReads takes the reads in the order of their snapshots, so that what is
// dead for one is dead for all the rest.
func (o *owner) checkReads() (fits []fit) {
	o.linkPages()
	for _, r := range o.reads {
		o.locate(r)
	}
	slices.SortStableFunc(o.reads, func(a, b *read) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.position, b.position))
	})
	h := hearing{owner: o}
	for _, r := range o.reads {
		if r.position > 0 || r.epoch > 0 {
			o.report.Tested[Linearizable]++
		}
		// Around a change of names, a reply must be right by one era's names as a whole.
		h.read, h.scope, h.during = r, scopeOf(r.Call, r.op), o.erasOf(r.Start, r.End)
		h.times = 0
		fits = appendFit(fits, r.Call, h.during, h.fitsIn)
		for _, f := range h.bestFit() {
			o.violate(r.End, f.promises, "%s", f.what).cite(append(f.evidence, r.Call)...)
		}
	}
	return fits
}

// bestFit returns the findings by the era whose names fit the read best. A loose write explains
// only one loss, so an era that needs none comes before one that does.
func (h *hearing) bestFit() (findings []*finding) {
	var needLosses []era
	for h.era = h.during.first; h.era <= h.during.last; h.era++ {
		if h.hear(); len(h.findings) == 0 {
			if len(h.retractions) == 0 || h.era == h.during.last {
				return nil
			}
			needLosses = append(needLosses, h.era)
		} else if findings == nil || len(h.findings) < len(findings) {
			findings = h.findings
		}
		h.retract()
	}
	if len(needLosses) > 0 {
		h.era = needLosses[0]
		h.hear()
		return h.findings
	}
	return findings
}

// retract takes back the losses that the last hearing has assumed.
func (h *hearing) retract() {
	for _, retract := range slices.Backward(h.retractions) {
		retract()
	}
}

// locate completes a read's snapshot from all that came before it.
func (o *owner) locate(r *read) {
	known := o.knownBefore(r.Start)
	if r.own != nil && r.own.position != 0 {
		// The reads of a batch see the state before its writes, or else a later one.
		if r.position < r.own.position && r.epoch == r.own.minEpoch && known.position < r.own.position {
			o.countReadFirst(r)
		}
		known.position = max(known.position, r.own.position-1)
	}
	r.position = max(r.position, known.position, o.positionAt(r.epoch))
	if r.epoch < known.epoch {
		o.violate(r.End, []Promise{Linearizable}, "a read saw epoch %d after %d was known", r.epoch, known.epoch).cite(known.epochFrom, r.Call)
		r.epoch, r.position = known.epoch, max(r.position, o.positionAt(known.epoch))
	} else if i := o.logUpTo(r.position); i > 0 && o.log[i-1].minEpoch+o.log[i-1].erases > r.epoch {
		o.violate(r.End, []Promise{Linearizable}, "a read saw a write, or part of a batch, but not the epoch after it").cite(o.log[i-1].call, r.Call)
	}
}

func (o *owner) countReadFirst(r *read) {
	if r.op.Kind == wire.Get && slices.ContainsFunc(r.own.writes, func(w *write) bool { return w.scope() == scopeOf(r.Call, r.op) }) {
		o.count(BatchReadFirst)
	}
}

// A hearing judges one read by the names of one era.
type hearing struct {
	*owner
	*read
	scope    scope
	during   eras
	era      era
	findings []*finding
	times    int // that the read has been heard

	returned []*write
	stamp    int // marks the records that this hearing has met in the reply
}

type finding struct {
	promises []Promise
	what     string
	evidence []any
}

func (h *hearing) find(promises []Promise, what string, evidence ...any) {
	h.findings = append(h.findings, &finding{promises, what, evidence})
}

// note counts a hard case, once for each read.
func (h *hearing) note(p Promise, c Case) {
	if h.times == 1 {
		h.test(p, c)
	}
}

func (h *hearing) hear() {
	h.findings, h.retractions, h.times = nil, nil, h.times+1
	h.stamp, h.returned = h.stamp+1, h.returned[:0]
	h.checkOwnWrites()
	for i := range h.result.Rows {
		h.checkRow(&h.result.Rows[i])
	}
	if len(h.returned) < len(h.result.Rows) {
		return
	}
	switch h.op.Kind {
	case wire.Get:
		h.checkGet()
	case wire.List:
		if h.op.Order != nil {
			h.checkListByKey()
		} else {
			h.checkList()
		}
	case wire.Search:
		h.checkSearch()
	case wire.ListNamespaces:
		h.checkNamespaces()
	default:
	}
}

// checkRow judges a record that the reply holds.
func (h *hearing) checkRow(row *Row) {
	v := h.byRevision[row.Revision]
	if v == nil || v.record == nil || v.source == nil {
		h.explainStranger(row, v)
		return
	}
	h.returned = append(h.returned, v)
	f := h.faceIn(v.record, h.scope, h.era, h.Version)
	switch {
	case v.record.met == h.stamp:
		h.find(h.blame(v, h.Call, Linearizable), "a reply holds one record twice", v)
	case f == nil || f.hash != row.Name:
		h.find(h.blame(v, h.Call, Linearizable), "a record was returned by a name that it does not have here", v)
	case v.source.render(v.source.layout, f.layout).hash != row.Value:
		h.find(h.blame(v, h.Call, Linearizable), "a record was returned with another value, or in the wrong layout", v)
	case h.selects(v, f) == fails:
		h.find([]Promise{Linearizable}, "a record was returned that the read leaves out", v)
	case !v.shown.has(row.ExpiresAt):
		h.find(h.blame(v, h.Call, Saved), "a record was returned with "+h.describeExpiry(row.ExpiresAt, v), v)
	case h.era == h.during.first && len(h.active) > 0:
		h.countFace(v, f)
	}
	v.record.met = h.stamp
	h.checkAlive(v, row)
}

func (h *hearing) countFace(v *write, f *face) {
	if !v.seenRenamed && v.source.scope().name() != f.Name {
		v.seenRenamed = true
		h.count(ReadByOtherName)
	}
	if !v.seenConverted && v.source.layout != f.layout {
		v.seenConverted = true
		h.count(ReadInOtherLayout)
	}
}

// checkAlive judges a returned version by the read's end, not by its snapshot alone.
func (h *hearing) checkAlive(v *write, row *Row) {
	switch {
	case v.isErasedAt(h.epoch):
		h.find(h.blame(v, h.Call, Gone, Linearizable), "an erased record was returned", v, v.erasedBy)
	case v.firstAcked != nil && v.firstAcked.end < h.End:
		h.find(h.blame(v, h.Call, Gone), "a reply held a record after its erase was acknowledged", v, v.firstAcked)
	case v.closes < h.End:
		h.find(h.blame(v, h.Call, Gone), "an expired record was returned", v)
	case len(h.renewers) > 0 && row.ExpiresAt.plus(grace) < h.End: // since renewals leave closes vague
		h.find(h.blame(v, h.Call, Gone), "a record was returned after the deadline that it showed", v)
	case v.isReplacedAt(h.position):
		h.find(h.blameLoss(v.record.latest(h.position)), "a read returned a version that had been replaced", v, v.record.latest(h.position))
	case v.firstAcked != nil && v.firstAcked.start <= h.End:
		h.note(Gone, ReadRacingErase)
	case v.opens <= h.End:
		h.note(Linearizable, ReadInsideWindow)
	}
}

// blameLoss returns the promises that are broken when a read does not reflect a write.
func (h *hearing) blameLoss(v *write) []Promise {
	if v.outcome == acknowledged && (v.lastSeen == nil || v.lastSeen.Start <= h.End) {
		return h.blame(v, h.Call, Saved, Linearizable)
	}
	return h.blame(v, h.Call, Linearizable)
}

// explainStranger says what it can of a row that no write accounts for.
func (h *hearing) explainStranger(row *Row, holder *write) {
	found, ok := h.putOf(&sighting{row: *row, first: h.Call})
	put, promises := found.put, []Promise{Linearizable}
	switch {
	case !ok:
		h.find(promises, "a read returned a value that nobody put for this owner, or put in another layout", holder)
	case put.op.TTL == 0 && put.op.Deadline == 0:
		h.find(append(promises, Saved), "a read returned a record that was put without expiry", put)
	case put.call.Err == memory.BelowFloor:
		h.find(append(promises, Fenced), "a read returned the value of a fenced put", put)
	case put.outcome == refused:
		h.find(promises, "a read returned the value of a refused put", put)
	default:
		h.find(promises, "a value was returned with a revision that no write gave it: its put applied twice, or a revision changed", put, holder)
	}
}

// selects tells whether a live write in scope passes the read's filter and, in a search, can be ranked.
func (h *hearing) selects(v *write, f *face) verdict {
	put := v.source
	if h.op.Kind == wire.Search && (put.op.Unindexed || math.IsNaN(h.score(v, f))) {
		return fails
	}
	if h.op.Filter == "" {
		return surelyPasses
	}
	return passes(h.op.Filter, put.render(put.layout, f.layout).text, times{put.createdAt(h.End), v.updatedAt(h.End)})
}

// score is NaN if the search cannot rank the write. All that a query finds score alike.
func (h *hearing) score(v *write, f *face) float64 {
	put := v.source
	switch {
	case h.op.Query == "":
		return similarity(h.op.Embedding, put.op.Embedding)
	case gjson.Get(put.render(put.layout, f.layout).text, h.op.Ranking.Fields[0]).Raw == h.op.Query:
		return 1
	}
	return math.NaN()
}

func (h *hearing) checkGet() {
	meaning := h.meaning(h.scope, h.era)
	r := h.records[meaning.origin]
	switch {
	case meaning.standing != live:
		h.find([]Promise{Linearizable}, "a get by a retired name was answered")
	case len(h.returned) > 1:
		h.find([]Promise{Linearizable}, "a get returned several records")
	case len(h.returned) == 0 && r != nil:
		if v := r.latest(h.position); v != nil && !h.isGone(v) {
			h.checkMiss(v, nil)
		}
	}
}

// isGone reports whether the read must not show a version, which is then a case of P2.
func (h *hearing) isGone(v *write) bool {
	switch {
	case v.isErasedAt(h.epoch):
		if h.note(Gone, ReadAfterErase); v.wentWithSource {
			h.note(Gone, GoneWithSource)
		}
		if m := h.rollbackOver(v); m != nil && m.ended.latest < h.Start && (v.erasedBy == nil || v.erasedBy.end > m.began.earliest) {
			h.note(ProvenRollback, GoneAfterRollback)
		}
	case v.closes >= h.Start:
		return false
	case v.cappedUntil == 0:
		h.note(Gone, ReadAfterExpiry)
	case v.cappedUntil < h.Start:
		h.note(Gone, ReadAfterLoosening)
	default:
		h.note(Gone, HiddenByPolicy)
	}
	return true
}

// checkMiss judges the absence of a version that the read would show if it were live.
func (h *hearing) checkMiss(v *write, overlooks func(*write) bool) {
	if !h.mayBeGone(v, &probe{Call: h.Call, snapshot: h.snapshot, overlooks: overlooks}) {
		h.find(h.blameLoss(v), "a live record is missing", v)
		return
	}
	if v.opens <= h.End {
		h.note(Linearizable, ReadInsideWindow)
	}
	for e := h.during.first; e <= h.during.last; e++ {
		if f := h.faceIn(v.record, h.scope, e, h.Version); f == nil || !h.surelySelects(v, f) || h.mayList(f) {
			return
		}
	}
	if h.op.Order == nil || h.during.first == h.during.last { // by another era's keys it may be off the page
		v.sawGone(h.Call)
	}
}

// surelySelects is selects for a write whose value may be unsure.
func (h *hearing) surelySelects(v *write, f *face) bool {
	if h.op.Kind != wire.Search && h.op.Filter == "" {
		return true
	}
	return v.source != nil && v.source.record != nil && h.selects(v, f) == surelyPasses
}
