// Package query runs the gets, lists and searches of a request that its shard has admitted.
// Only package shard imports it, so there is no way to a read around the fences.
package query

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A Shard is what reads need of one's state. Each reader must go with it.
type Shard struct {
	Rules      *rules.Rules
	Time       memory.Time         // the logged one
	Converting bool                // it may have rows of store version 2
	Threads    barrier.ThreadProof // zero unless that pass has yet to end
}

// Options say how reads run. All but Most may be zero.
type Options struct {
	Most    int         // the bytes of records beyond which it is refused with ErrBulky
	Present memory.Time // zero unless the request only reads
	// Slow is asked after each scan. If it reports true, the content would lapse before it arrived, so the Result is Ranked.
	Slow     func() bool
	Pace     search.Pace
	Rewrites *Rewrites
	Indexes  Indexes
	Filters  Filters
	// SortsEagerly has lists by key use their Indexes however short the namespace is.
	SortsEagerly bool
	// Builds has a search find nothing, and take a step on its index instead. While more are left, it has a LackedIndex.
	Builds bool
	// Report answers an operation that is about no record.
	Report func(*barrier.Owner, *wire.Op, *wire.Result) (_ *memory.Error, corrupt error)
}

// Found is the outcome of a read. At most one field is set.
type Found struct {
	Response *wire.Response
	// NeedsTime says that it met a row that expired between the logged time and the
	// present. The node must log a TimeEntry, and read again.
	NeedsTime bool
	Corrupt   error // the replica must stop
}

// ErrBulky is the refusal of a reply whose records have passed the bytes allowed.
var ErrBulky = memory.Errorf(memory.Overloaded, "the reply is larger than there was room for")

// Read runs the reads of a request about some place, and leaves the Results of its writes empty.
func (s Shard) Read(r packed.Reader, req *wire.Request, place memory.Hash, options Options) Found {
	m := spareReadings.Get().(*readingMemory)
	defer m.release()
	o := m.barrier.Begin(r, s.Rules.Barrier(), s.Time, options.Present, place)
	v, rd := o.View(), &m.reading
	rd.reader = r
	rd.begin(s, o, req, options)
	results, refusal := rd.run()
	erasedAt := rd.ownerErasedAt()
	switch {
	case rd.err() != nil:
		return Found{Corrupt: rd.err()}
	case v.NeedsTime():
		return Found{NeedsTime: true}
	case refusal != nil:
		return Found{Response: wire.Refusal(refusal)}
	}
	resp := &wire.Response{Place: place, Epoch: o.Epoch(), Results: results, OwnerErasedAt: erasedAt, Era: rd.rules.Era(), FirstDeadline: v.FirstDeadline()}
	resp.LackedIndex = rd.lackedIndex
	if req.Ops[0].Kind == wire.Recall { // a name's former place may be another tenant's
		resp.Epoch, resp.OwnerErasedAt = 0, 0
	}
	if rd.dead >= deadRunRows {
		resp.DeadRun = wire.RowRef{Place: place, Revision: rd.firstDead}
	}
	return Found{Response: resp}
}

// deadRunRows is how many dead rows in a read's way are worth an entry.
const deadRunRows = 64

// A reading is the reads of one request.
type reading struct {
	rules      *rules.Rules
	converting bool
	threads    barrier.ThreadProof
	report     func(*barrier.Owner, *wire.Op, *wire.Result) (*memory.Error, error)
	reader     kv.Reader // for what is no row
	view       *barrier.View
	owner      *barrier.Owner
	req        *wire.Request
	present    memory.Time
	slow       func() bool
	pace       search.Pace
	filters    Filters
	bytes      int // of the records so far
	most       int

	// While a migration is open.
	twins  rekey.Twins
	mapped []byte // the latest value that was put into its other layout

	rewrites     *Rewrites // or nil
	indexes      Indexes   // or nil
	builds       bool
	sortsEagerly bool
	lackedIndex  *wire.Op
	selection    selection // of the Op in hand, if that scans

	export *imports.Export // nil until a record needs it

	rehearsal bool
	corrupt   error

	dead      int    // rows stepped over
	firstDead uint64 // the newest revision among them

	unexportable *memory.Error // of the page being read
}

// begin readies a zero reading.
func (r *reading) begin(s Shard, o *barrier.Owner, req *wire.Request, options Options) {
	r.rules, r.converting, r.view, r.owner, r.req = s.Rules, s.Converting, o.View(), o, req
	r.threads = s.Threads
	r.most, r.slow, r.pace, r.rewrites, r.report = options.Most, options.Slow, options.Pace, options.Rewrites, options.Report
	r.present, r.indexes, r.builds = options.Present, options.Indexes, options.Builds
	r.sortsEagerly, r.filters = options.SortsEagerly, options.Filters
}

// A readingMemory is what a read needs only while it runs.
type readingMemory struct {
	reading reading
	barrier barrier.Reading
}

var spareReadings = sync.Pool{New: func() any { return new(readingMemory) }}

func (m *readingMemory) release() {
	m.reading = reading{}
	m.barrier.End()
	spareReadings.Put(m)
}

// A response may hold wire.MaxRecordsBytes. Lists end their pages at pageBytes,
// which leaves room for spareRecords more of any size.
const (
	maxRecordBytes = memory.MaxValueBytes + memory.MaxEmbeddingsBytes + 4*memory.MaxNameBytes
	pageBytes      = 4 << 20
	spareRecords   = (wire.MaxRecordsBytes - pageBytes) / maxRecordBytes
)

func (r *reading) run() ([]wire.Result, *memory.Error) {
	results := make([]wire.Result, len(r.req.Ops))
	for i := range r.req.Ops {
		if err := r.read(&r.req.Ops[i], &results[i]); err != nil {
			return nil, wire.InOp(err, i, len(results))
		}
		if err := r.checkRoom(); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (r *reading) full() bool { return r.bytes > r.most }

func (r *reading) checkRoom() *memory.Error {
	switch {
	case !r.full():
		return nil
	case r.most < wire.MaxRecordsBytes:
		return ErrBulky
	}
	return memory.Errorf(memory.TooLarge, "the reply would hold more than %d bytes; ask for fewer records", wire.MaxRecordsBytes)
}

func (r *reading) err() error {
	if err := cmp.Or(r.view.Err(), r.corrupt); err != nil {
		return fmt.Errorf("this replica of shard %d is corrupt and must be rebuilt: %w", r.rules.Shard(), err)
	}
	return nil
}

func (r *reading) read(op *wire.Op, result *wire.Result) *memory.Error {
	if err := r.checkNames(op); err != nil {
		return err
	}
	switch op.Kind {
	case wire.Get:
		name := r.req.NameOf(op)
		if live, ok := r.visible(r.owner.Find(name)); ok {
			r.add(op, result, &hit{Live: live, name: name})
		}
		if op.ErasedWithin > 0 {
			since := max(r.present, r.owner.Now).Add(-op.ErasedWithin).Add(-clock.MaxSpread) // a slow clock may have stamped it
			result.Epoch, result.ExpiresAt = r.owner.LastErase(name, since, op.ErasedBefore)
		}
	case wire.Locate:
		if live, ok := r.visible(r.owner.Row(op.Row.Revision)); ok {
			r.add(op, result, &hit{Live: live, name: live.Name()})
		}
	case wire.List, wire.ListNamespaces:
		r.unexportable = nil
		if refusal := r.scanPage(op, result); refusal != nil {
			return refusal
		}
		return r.unexportable
	case wire.Search, wire.ListRevisions, wire.GetStats:
		return r.scan(op, result)
	case wire.ListOwners:
		return r.listOwners(op, result)
	case wire.GetPurge, wire.Recall, wire.GetTraces:
		var refusal *memory.Error
		refusal, r.corrupt = r.report(r.owner, op, result)
		return refusal
	default:
	}
	return nil
}

func (r *reading) checkNames(op *wire.Op) *memory.Error {
	switch op.Kind {
	case wire.Get:
		return r.rules.CheckName(r.req.NameOf(op))
	case wire.List, wire.Search, wire.ListNamespaces, wire.ListRevisions, wire.GetStats:
		return r.rules.CheckOwner(r.req.Owner)
	default:
		return nil
	}
}

// visible takes a row, which may be nil, through the barrier.
func (r *reading) visible(row *barrier.Row) (barrier.Live, bool) {
	if row == nil {
		return barrier.Live{}, false
	}
	live, fate := r.owner.Judge(row)
	if fate != barrier.Alive {
		r.dead, r.firstDead = r.dead+1, max(r.firstDead, row.Revision())
	}
	return live, fate == barrier.Alive
}

// A hit is a live record and the name that it is shown under.
type hit struct {
	barrier.Live
	name  memory.Name
	value []byte // in that name's layout, if a filter has needed it already
	score float64
}

// mayPassForOverwrite reports whether an earlier record of its name can have had its created_at, which an import keeps.
func (h *hit) mayPassForOverwrite() bool {
	header := h.Header()
	return header.CreatedAt != header.UpdatedAt || h.MovedAt() != 0
}

func (r *reading) add(op *wire.Op, result *wire.Result, h *hit) {
	var ancestors []memory.Source
	var expiresWith *memory.Namespace
	if op.WithEmbeddings || op.Kind == wire.Get {
		ancestors, expiresWith = r.ancestorsAs(*h), r.expiresWithAs(h)
	}
	mended := !r.rehearsal // which must count the bytes that store version 2 did
	derived := mended && len(ancestors) == 0 && h.Derived()
	withFirst := mended && (op.Kind == wire.List && h.First() != h.Revision() || op.Kind == wire.Get && r.rules.Strict() && h.mayPassForOverwrite())
	plain := !derived && !withFirst && len(ancestors) == 0 && !op.WithEmbeddings && h.score == 0 && h.name == h.Name()
	if encoded := h.Encoded(); encoded != nil && plain {
		result.Records.AddEncoded(encoded)
		r.bytes += len(encoded)
		return
	}
	record := h.Header()
	record.Name, record.Value, record.Score, record.Ancestors, record.Derived = h.name, h.value, h.score, ancestors, derived
	record.ThreadInDoubt = h.InDoubt()
	if record.ExpiresWith = expiresWith; withFirst {
		record.First = h.First()
	}
	if h.value == nil {
		record.Value = r.owner.ValueIn(&r.mapped, h.Live, h.name)
	}
	if op.WithEmbeddings {
		r.unexportable = cmp.Or(r.unexportable, r.checkExportable(h, expiresWith))
		if record.Embedding = h.Embedding(); r.rules.Strict() {
			record.ForExport = h.ForExport()
			record.ForExport.Trail = r.trailOf(h, ancestors)
		}
	}
	r.append(result, &record)
}

func (r *reading) append(result *wire.Result, record *memory.Record) {
	before := result.Records.Size()
	result.Records.Add(record)
	r.bytes += result.Records.Size() - before
}

func (r *reading) trailOf(h *hit, ancestors []memory.Source) memory.Trail {
	if r.export == nil {
		r.export = imports.EvidenceOf(r.rules, r.reader, r.owner).ExportAs(r.req.Lease.Versions.App)
	}
	return r.export.TrailOf(h.Live, h.name, ancestors)
}

// ownerErasedAt is for the response to a read, by which a run tells whether it began before that erase.
func (r *reading) ownerErasedAt() memory.Time {
	if r.rules.StoreFence() < memory.PlainVersion || r.req.Owner == "" {
		return 0
	}
	return r.owner.ErasedAt()
}
