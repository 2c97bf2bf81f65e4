package shard

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/store/shard/query"
	"github.com/lanternway/lethe/internal/wire"
)

// These are what callers need of package query, which they do not import.
type (
	// Found is the outcome of a read.
	Found = query.Found
	// Rewrites are what one page of a walk leaves for the next.
	Rewrites = query.Rewrites
	// A Subject says which records a search selects.
	Subject = query.Subject
	// Indexes lends a read the index of a Subject.
	Indexes = query.Indexes
	// Filters are those of a request, parsed.
	Filters = query.Filters
)

// ErrBulky is the refusal of a reply whose records have passed the bytes allowed.
var ErrBulky = query.ErrBulky

// WalkOf tells the walks of an owner's namespace apart, unless an Op has no use for Rewrites.
func WalkOf(op *wire.Op) (id uint64, ok bool) { return query.WalkOf(op) }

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
	indexes  Indexes
	filters  Filters
	builds   bool
	eager    bool
}

// WithIndexes has the read's searches use them.
func (a Admission) WithIndexes(indexes Indexes) Admission {
	a.indexes = indexes
	return a
}

// WithFilters spares the read from parsing them.
func (a Admission) WithFilters(filters Filters) Admission {
	a.filters = filters
	return a
}

// SortingEagerly sets that of query.Options.
func (a Admission) SortingEagerly(eager bool) Admission {
	a.eager = eager
	return a
}

// Building has a search only extend its index. See query.Options.
func (a Admission) Building() Admission {
	a.builds = true
	return a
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

// WithRewrites lends those of its walk to a request of one Op, which brings them up to date.
func (a Admission) WithRewrites(r *Rewrites) Admission {
	a.rewrites = r
	return a
}

// Naming is the same in two states only if each name and namespace means the same
// records in both.
func (s *State) Naming() any { return s.names() }

// Read runs the request's reads on the rows that go with the State. See query.Options.
func (a Admission) Read(most int, r packed.Reader, present memory.Time, slow func() bool) Found {
	options := query.Options{Most: most, Present: present, Slow: slow, Pace: a.pace, Rewrites: a.rewrites, Indexes: a.indexes, Filters: a.filters, Builds: a.builds, SortsEagerly: a.eager}
	kind := a.req.Ops[0].Kind
	if a.req.Ops[0].Lists {
		return a.state.listErasures(r, &a.req.Ops[0], present)
	}
	if kind == wire.Recall {
		if refusal := a.state.CheckReuse(a.req, a.permit, present); refusal != nil {
			return Found{Response: wire.Refusal(refusal)}
		}
	}
	if kind == wire.Recall || kind == wire.GetPurge || kind == wire.GetTraces {
		options.Report = (&reading{State: a.state, reader: r, req: a.req, present: present}).report
	}
	return a.state.queried().Read(r, a.req, a.place, options)
}

func (s *State) queried() query.Shard {
	return query.Shard{Rules: s.rules, Time: s.time, Converting: s.work.Converting, Threads: s.work.Threads.ThreadProof}
}

// A reading is a read of what the shard keeps beside its records.
type reading struct {
	*State
	reader  kv.Reader
	owner   *barrier.Owner
	req     *wire.Request
	present memory.Time
	corrupt error
}

func (r *reading) report(o *barrier.Owner, op *wire.Op, result *wire.Result) (refusal *memory.Error, corrupt error) {
	switch r.owner = o; op.Kind {
	case wire.GetPurge:
		refusal = r.reportPurge(op, result)
	case wire.Recall:
		r.reportRemembered(op, result)
		r.reportClosing(result)
	default:
		result.Report = codec.Append(nil, imports.EvidenceOf(r.rules, r.reader, o).Traces(r.time))
	}
	return refusal, r.corrupt
}

// Complete returns the response to a request whose writes have been applied, with
// the Results of its reads. The State and the reader are from just before its entry.
// Like Admission.Read, it may refuse with ErrBulky.
func (s *State) Complete(most int, r packed.Reader, pace search.Pace, indexes Indexes, filters Filters, req *wire.Request, applied *Outcome) (*wire.Response, error) {
	return s.queried().Complete(r, req, applied.Response, applied.repeat, query.Options{Most: most, Pace: pace, Indexes: indexes, Filters: filters})
}

// StillHolds reports whether a batch's response, which was completed on an earlier State, may be handed
// on as if it had been read now. The reader goes with this State.
func (s *State) StillHolds(r packed.Reader, earlier *State, req *wire.Request, resp *wire.Response, present memory.Time) (bool, error) {
	if place, refusal := s.admit(req); refusal != nil || place != resp.Place || s.rules.PolicyRevision != earlier.rules.PolicyRevision ||
		len(s.rules.Renames) != len(earlier.rules.Renames) || s.work.Migration.Names() != earlier.work.Migration.Names() {
		return false, nil
	}
	return s.queried().StillHolds(r, req, resp, present)
}
