package shard

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/wire"
)

// An Admission shows that a State lets a request in: past its fences, under keys that
// are not outdated, and to a place in its range that the caller may reach. It is the
// only way to a read.
type Admission struct {
	state  *State
	req    *wire.Request
	permit access.Permit
	place  memory.Hash

	rewrites *Rewrites
	pace     search.Pace
}

// WithPace has the read's scans keep to a pace.
func (a Admission) WithPace(pace search.Pace) Admission {
	a.pace = pace
	return a
}

// Admit takes a request that has passed Check, or returns its refusal.
func (s *State) Admit(req *wire.Request, permit access.Permit) (Admission, *wire.Response) {
	if refusal := s.rules.AdmitKeys(permit.Keys()); refusal != nil {
		return Admission{}, wire.Refusal(refusal)
	}
	place, refusal := s.admit(req)
	if refusal = cmp.Or(refusal, s.CheckReach(req, permit)); refusal != nil {
		return Admission{}, s.refusal(place, refusal)
	}
	return Admission{state: s, req: req, permit: permit, place: place}, nil
}

// Place is the one that the request is about.
func (a Admission) Place() memory.Hash { return a.place }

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

// Read runs the request's reads on the rows that go with the State, and leaves the
// Results of its writes empty. Slow, which may be nil, is asked after each scan. If it
// reports true, the content would lapse before it arrived, so the Result is Ranked.
func (a Admission) Read(most int, r packed.Reader, present memory.Time, slow func() bool) Found {
	recalls := a.req.Ops[0].Kind == wire.Recall
	if recalls {
		if refusal := a.state.CheckReuse(a.req, a.permit, present); refusal != nil {
			return Found{Response: wire.Refusal(refusal)}
		}
	}
	m := spareReadings.Get().(*readingMemory)
	defer m.release()
	o := m.barrier.Begin(r, a.state.rules.Barrier(), a.state.time, present, a.place)
	place, v, rd := a.place, o.View(), &m.reading
	*rd = reading{State: a.state, reader: r, view: v, owner: o, req: a.req, present: present, slow: slow, most: most, rewrites: a.rewrites, pace: a.pace}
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
	if recalls { // a name's former place may be another tenant's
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
	*State
	reader  kv.Reader // for what is no row
	view    *barrier.View
	owner   *barrier.Owner
	req     *wire.Request
	present memory.Time // zero unless the request only reads
	slow    func() bool
	pace    search.Pace
	bytes   int // of the records so far
	most    int

	// While a migration is open.
	twins  rekey.Twins
	mapped []byte // the latest value that was put into its other layout

	rewrites  *Rewrites // or nil
	selection selection // of the Op in hand, if that scans

	export *imports.Export // nil until a record needs it

	rehearsal bool
	corrupt   error

	dead      int    // rows stepped over
	firstDead uint64 // the newest revision among them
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
		return fmt.Errorf("this replica of shard %d is corrupt and must be rebuilt: %w", r.id, err)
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
	case wire.Locate:
		if live, ok := r.visible(r.owner.Row(op.Row.Revision)); ok {
			r.add(op, result, &hit{Live: live, name: live.Name()})
		}
	case wire.List, wire.Search, wire.ListNamespaces:
		return r.scan(op, result)
	case wire.ListOwners:
		return r.listOwners(op, result)
	case wire.GetPurge:
		return r.reportPurge(op, result)
	case wire.Recall:
		r.reportRemembered(op, result)
	case wire.GetTraces:
		result.Report = codec.Append(nil, imports.EvidenceOf(r.rules, r.reader, r.owner).Traces(r.time))
	default:
	}
	return nil
}

func (r *reading) checkNames(op *wire.Op) *memory.Error {
	switch op.Kind {
	case wire.Get:
		return r.rules.CheckName(r.req.NameOf(op))
	case wire.List, wire.Search, wire.ListNamespaces:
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
	if op.WithEmbeddings || op.Kind == wire.Get {
		ancestors = r.ancestorsAs(*h)
	}
	mended := !r.rehearsal // which must count the bytes that store version 2 did
	derived := mended && len(ancestors) == 0 && h.Derived()
	withFirst := mended && (op.Kind == wire.List && h.First() != h.Revision() || op.Kind == wire.Get && r.strict() && h.mayPassForOverwrite())
	plain := !derived && !withFirst && len(ancestors) == 0 && !op.WithEmbeddings && h.score == 0 && h.name == h.Name()
	if encoded := h.Encoded(); encoded != nil && plain {
		result.Records.AddEncoded(encoded)
		r.bytes += len(encoded)
		return
	}
	record := h.Header()
	record.Name, record.Value, record.Score, record.Ancestors, record.Derived = h.name, h.value, h.score, ancestors, derived
	if withFirst {
		record.First = h.First()
	}
	if h.value == nil {
		record.Value = r.owner.ValueIn(&r.mapped, h.Live, h.name)
	}
	if op.WithEmbeddings {
		if record.Embedding = h.Embedding(); r.strict() {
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
