package apply

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A run ends early once it has done this much, since its shard's reads wait for its commit.
const (
	runRows  = 128
	runBytes = 192 << 10
)

// A Result is what one entry has returned.
type Result struct {
	shard.Outcome
	Term, Proposal uint64
	Took           time.Duration // of the first in a job: to evaluate them all
	Carried        int           // its own size
	Uncarried      int           // bytes that it has stored beyond that
}

// A run is the effects of some entries, in one batch.
type run struct {
	batch   packed.Batch // until it is committed
	next    *shard.State
	results []Result
	last    uint64 // the index of the last of those
	err     error

	entry wire.Entry // here it needs no allocation
}

// evaluate takes at least the first entry, and further ones while goesOn says so.
func (r *run) evaluate(p *Pool, state *shard.State, b packed.Batch, entries []*raftpb.Entry, goesOn func() bool) {
	r.batch, r.results = b, slices.Grow(r.results[:0], min(len(entries), runRows))
	applying, rows := state.Begin(b), 0
	for _, raw := range entries {
		result, before := Result{Term: raw.GetTerm()}, b.Written()
		if r.err = p.decode(raw, &r.entry); r.err == nil {
			result.Proposal = r.entry.Proposal
			result.Outcome, r.err = applying.Apply(raw.GetIndex(), &r.entry)
			result.Carried = len(raw.GetData())
			result.Uncarried = max(b.Written()-before-result.Carried, 0)
		}
		r.results, r.last, rows = append(r.results, result), raw.GetIndex(), rows+1+result.Rows
		if r.err != nil {
			return
		}
		if rows >= runRows || b.Written() >= runBytes || !goesOn() {
			break
		}
	}
	r.next = applying.End()
}

// evaluateDraft leaves a run that must be abandoned if the draft is unsound.
func (r *run) evaluateDraft(p *Pool, state *shard.State, draft packed.Draft, entries []*raftpb.Entry, goesOn func() bool) {
	speculate(draft, func() { r.evaluate(p, state, draft, entries, goesOn) })
}

func (p *Pool) decode(raw *raftpb.Entry, e *wire.Entry) error {
	*e = wire.Entry{}
	c := codec.Decoder(raw.GetData())
	if e.Code(&c); p.AlwaysLooks {
		e.Look.Fresh, e.Look.Effect = wire.Fresh{}, nil
	}
	return c.Finish()
}

// commit calls then before any read can see what it has done.
func (r *run) commit(s *Shard, then func()) {
	b := r.batch
	if r.batch = nil; r.err != nil {
		r.err = cmp.Or(b.Discard(), r.err) // a read error comes first, as the cause
		then()
		return
	}
	s.mark.Set(b, r.last)
	r.err = s.machine.Show(r.next, func() error {
		defer then()
		return b.Commit()
	})
}

// abandon leaves any read error to the next evaluation.
func (r *run) abandon() {
	if r.batch != nil {
		_ = r.batch.Discard()
	}
	clear(r.results)
	*r = run{results: r.results[:0]}
}
