package shard

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/wire"
)

// A read that renews is served like any other, and its reply is held back until
// the log has renewed the records in it. The entries name them by revision, so no
// scan runs while one applies, and none holds a name. Applying one twice does no harm.

// A renewBatch is the body of a RenewEntry.
type renewBatch struct {
	Versions  memory.Versions `json:"versions"` // the reader's
	NotAfter  memory.Time     `json:"not_after"`
	Place     memory.Hash     `json:"place"`
	Revisions []uint64        `json:"revisions"`
	// Once is when a batch's writes applied, from store floor 4, or when a large read arrived. A lifetime
	// that has begun since is left alone, so that a further copy of the call changes nothing.
	Once memory.Time `json:"once,omitzero"`
	// After the Last entry of any attempt at that Batch, a further one renews no record at all.
	Batch memory.Hash `json:"batch,omitzero"`
	Last  bool        `json:"last,omitzero"`
	// Since is when a read without writes arrived, from store floor 5. Its id is in Batch, and its Last entry ends it likewise.
	Since memory.Time `json:"since,omitzero"`
	// With IfWhole, from store floor 6, a read's Last entry does not end it if a record has gone: it may have to read again.
	IfWhole bool `json:"if_whole,omitzero"`
}

var errReadBefore = memory.Errorf(memory.NotRepeatable,
	"a read with this idempotency key has been answered, and this one finds records that it did not renew; read again under a new key")

var errNoReadID = memory.Errorf(memory.NotRepeatable, "from store floor %d a read that renews needs an id", memory.PlainVersion)

var errRenewedBefore = memory.Errorf(memory.NotRepeatable,
	"the batch had been applied before, and this read now finds records that it did not renew then; read again to renew them")

const renewRows = 256

func (st *step) renew(batch *renewBatch, keys uint64, outcome *Outcome) error {
	req := &wire.Request{Lease: wire.Token{Versions: batch.Versions}, Ops: []wire.Op{{Kind: wire.Locate, Row: wire.RowRef{Place: batch.Place}}}}
	_, refusal := st.admit(req)
	if refusal = cmp.Or(refusal, st.rules.AdmitKeys(keys)); refusal == nil && st.time > batch.NotAfter {
		refusal = memory.Errorf(memory.Unavailable, "the read took too long to renew its records")
	}
	if refusal != nil {
		outcome.Response = st.refusal(batch.Place, refusal)
		return nil
	}
	refusal, err := st.checkRenewable(batch)
	if refusal != nil || err != nil {
		outcome.Response = wire.Refusal(refusal)
		return err
	}
	finished, err := st.finishRenewal(batch)
	if err != nil {
		return err
	}
	changed := st.changes.Begin(batch.Place, st.time)
	changed.ChangeAll()
	changed.End()
	v := st.edit()
	st.record(v)
	o := v.Owner(batch.Place)
	notes := st.beginNotes(o)
	outcome.Response = &wire.Response{Results: make([]wire.Result, len(batch.Revisions))}
	for i, revision := range batch.Revisions {
		if row := o.Row(revision); row != nil {
			if live, alive := o.Reap(row); alive {
				outcome.Response.Results[i] = batch.renew(live, finished, &notes)
			}
		}
	}
	if batch.IfWhole && !finished && !slices.ContainsFunc(outcome.Response.Results, hasGone) {
		st.endRead(batch)
	}
	st.keepRecorded(v)
	st.work.Journal.Record(st.batch, &notes)
	return st.settle(v)
}

// finishRenewal remembers a call's last entry, and reports whether one had come before.
func (st *step) finishRenewal(b *renewBatch) (before bool, _ error) {
	if b.Since != 0 {
		return st.finishRead(b), nil
	} else if b.Once == 0 {
		return false, nil
	}
	mark := &wire.Request{ID: st.rules.Hasher.Text(fmt.Sprintf("renewed:%s%d", b.Batch[:], int64(b.Once))), Fingerprint: 1}
	m, err := st.recall(b.Place, mark)
	if m == nil && err == nil && b.Last {
		st.remember(mark, &wire.Response{Place: b.Place})
	}
	return m != nil, err
}

// finishRead has a copy go by the time of the attempt that ended the read.
func (st *step) finishRead(b *renewBatch) (before bool) {
	ended := st.work.Reads.find(st.batch, b.Place, b.Batch, st.time)
	if ended != nil {
		b.Once = memory.Time(binary.BigEndian.Uint64(ended))
	} else if b.Last && !b.IfWhole {
		st.endRead(b)
	}
	return ended != nil
}

func (st *step) endRead(b *renewBatch) {
	st.batch.Set(st.open(&st.work.Reads, readWindowOf(st.time)).key(b.Place, b.Batch), binary.BigEndian.AppendUint64(nil, uint64(b.Since)))
}

func hasGone(result wire.Result) bool { return result.ExpiresAt == 0 }

func (b *renewBatch) renew(live barrier.Live, finished bool, notes *journal.Notes) wire.Result {
	switch record := live.Header(); {
	case b.Once != 0 && max(record.UpdatedAt, live.RenewedAt()) >= b.Once:
		return wire.Result{ExpiresAt: record.ExpiresAt}
	case finished:
		return wire.Result{Err: errRenewedBefore}
	}
	expiresAt := live.Renew()
	if origin := live.Moves(); origin != nil {
		notes.Extension(*origin, live.OwnDeadline())
		for _, part := range live.RenewParts() {
			notes.Extension(part, live.OwnDeadline())
		}
	} else {
		notes.Outcome(live, nil, live.RenewedDeadline())
	}
	return wire.Result{ExpiresAt: expiresAt}
}

// A Renewal takes one reply through the entries that renew its records.
type Renewal struct {
	req      *wire.Request
	resp     *wire.Response
	waiting  []uint64
	rowBytes int                    // of the values that lie in their rows
	shown    map[uint64]memory.Time // each revision's deadline
	refused  map[uint64]*memory.Error

	since      memory.Time // of a read that has an id
	once       memory.Time // from LargeReads
	plain      bool        // the shard is at store floor 5
	final      bool        // no fetch of a ranking will follow
	unfinished bool        // the shard is to remember it, and its last entry has yet to apply
	tentative  bool        // a record that has gone leaves the read open, until Conclude
	latest     []uint64    // the revisions of the last entry that has applied

	// Derived says that some of its records have ancestors.
	Derived bool
	// Outrun says that a record of the reply expired before it could be renewed.
	Outrun bool
	// Missed are the revisions that had gone before the deadline shown. Unless they were replaced or erased,
	// a put to their thread or a policy has brought that forward, and they have been outrun too.
	Missed []uint64
}

// NewRenewal finds the records that a request has asked to renew. One that has no
// deadline needs no renewal.
func NewRenewal(req *wire.Request, resp *wire.Response) *Renewal {
	r := &Renewal{req: req, resp: resp, shown: map[uint64]memory.Time{}, refused: map[uint64]*memory.Error{}}
	r.final = !slices.ContainsFunc(resp.Results, func(result wire.Result) bool { return result.Ranked != nil })
	for i := range resp.Results {
		if !req.Ops[i].Renew {
			continue
		}
		_ = resp.Results[i].Records.Each(func(record memory.Record) { // just encoded
			if _, met := r.shown[record.Revision]; !met && record.ExpiresAt != memory.UntilErased {
				r.shown[record.Revision], r.waiting = record.ExpiresAt, append(r.waiting, record.Revision)
				r.Derived = r.Derived || record.Derived || len(record.Ancestors) > 0
				if len(record.Value) <= barrier.MaxInlineBytes {
					r.rowBytes += len(record.Value)
				}
			}
		})
	}
	return r
}

// RememberedBy has a call with an id take an entry even if it has found nothing, from store floor 5.
// A late copy of it could otherwise renew what it finds then.
func (r *Renewal) RememberedBy(s *State, arrived memory.Time) *Renewal {
	if r.plain = s.StoreFence() >= memory.PlainVersion; r.plain && r.resp.Err == nil && r.req.Renews() {
		switch {
		case r.req.Writes():
			r.unfinished = r.final && r.resp.Now != 0
		case r.req.ID == memory.Hash{}: // its sender has yet to hear of that floor
			return &Renewal{req: r.req, resp: wire.Refusal(errNoReadID)}
		default:
			r.since, r.unfinished = arrived, r.final
			r.tentative = r.final
		}
	}
	return r
}

// ReplyBytes is the size of the reply that it holds back.
func (r *Renewal) ReplyBytes() int { return r.resp.RecordBytes() }

// MostRewritten returns about the most that the next entry may write beyond its own size, or zero if there is none.
func (r *Renewal) MostRewritten() int {
	switch {
	case len(r.waiting) == 0:
		return 0
	case !r.plain: // it writes quarantined copies too, of any size
		return r.rowBytes + r.resp.RecordBytes()
	}
	const entryBytes = 128 // which the log has counted
	return min(max(r.rowBytes-entryBytes, 1), renewRows*barrier.MaxInlineBytes)
}

// Done reports whether it needs no further entry.
func (r *Renewal) Done() bool { return len(r.waiting) == 0 && !r.unfinished }

// Next returns the next entry to log, or nil once it is done.
func (r *Renewal) Next() *wire.Entry {
	if r.Done() {
		return nil
	}
	batch := renewBatch{Versions: r.req.Lease.Versions, NotAfter: r.req.NotAfter, Place: r.resp.Place, Revisions: r.waiting[:min(len(r.waiting), renewRows)]}
	if batch.Once = r.once; r.req.Writes() && r.resp.Now != 0 {
		batch.Once = r.resp.Now
	}
	if batch.Since = r.since; batch.Once != 0 || batch.Since != 0 {
		batch.Batch, batch.Last = r.req.ID, r.final && len(r.waiting) <= renewRows
	}
	if r.tentative {
		batch.Last = batch.Last && !r.Outrun && len(r.Missed) == 0
		batch.IfWhole = batch.Last
	}
	return wire.JSONEntry(wire.RenewEntry, batch)
}

// Applied takes in the results of that entry, and the logged time after it.
func (r *Renewal) Applied(results []wire.Result, now memory.Time) {
	for i, result := range results {
		switch revision := r.waiting[i]; {
		case result.ExpiresAt != 0:
			r.shown[revision] = result.ExpiresAt
		case result.Err != nil:
			r.refused[revision] = result.Err
		case r.shown[revision] <= now:
			r.Outrun = true
		default:
			r.Missed = append(r.Missed, revision)
		}
	}
	r.latest, r.waiting = r.waiting[:len(results)], r.waiting[len(results):]
	r.unfinished = r.unfinished && len(r.waiting) > 0
}

// NeededNone reports whether the Missed records were all replaced or erased. The reader goes with the State,
// which has applied the renewal.
func (r *Renewal) NeededNone(s *State, reader packed.Reader) (bool, error) {
	if place, refusal := s.admit(r.req); refusal != nil || place != r.resp.Place {
		return false, nil
	}
	return s.queried().ReplacedOrErased(reader, r.resp, r.Missed)
}

// Conclude is for a read that is answered although it has Missed records. If that left it open, it takes its last
// entry again, so that the reply shows no earlier deadline than a copy has given meanwhile.
func (r *Renewal) Conclude() {
	if r.tentative {
		r.waiting, r.unfinished, r.tentative = r.latest, true, false
	}
}

// Response returns the reply with its records' new deadlines. A read fails if it would show one that was not renewed.
func (r *Renewal) Response() *wire.Response {
	if r.since != 0 && len(r.refused) > 0 {
		return wire.Refusal(errReadBefore)
	}
	for i := range r.resp.Results {
		if result := &r.resp.Results[i]; r.req.Ops[i].Renew && len(r.shown) > 0 {
			var renewed wire.Records
			_ = result.Records.Each(func(record memory.Record) { // just encoded
				if deadline, ok := r.shown[record.Revision]; ok {
					record.ExpiresAt = deadline
				}
				result.Err = cmp.Or(result.Err, r.refused[record.Revision])
				renewed.Add(&record)
			})
			if result.Records = renewed; result.Err != nil {
				*result = wire.Result{Err: result.Err}
			}
		}
	}
	return r.resp
}
