// Package proof shows that an erase covers what its name means, before its leader logs it.
package proof

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A Proof is a leader's case for logging a request's erases: patterns show that they take
// nothing which their names do not mean, and the owner's rows that they miss nothing.
//
// It is made a slice at a time, and is good only if no put or touch of that owner and no entry
// that may rename lies between its first slice and the request in the log.
type Proof struct {
	// Blind keeps the names of records out of the Refusal, for a caller who may not read.
	Blind bool
	// Done says that the Refusal, or the lack of one, is final.
	Done    bool
	Refusal *memory.Error

	req    *wire.Request
	basis  basis
	begun  bool
	doubts []doubt
	era    rekey.Era // at which an erase of a namespace is aimed
}

// A basis is all in the rules that decides what an erase covers.
type basis struct {
	names erase.Moment
	fence memory.Version
}

func basisOf(r *rules.Rules) basis { return basis{r.Names().Moment(0), r.StoreFence()} }

// proofSlice is how many rows one call of Prove looks at.
const proofSlice = 512

// A prover has the patterns and the searches that some rules call for.
type prover struct{ rules *rules.Rules }

func (s prover) names() *barrier.Names { return s.rules.Names() }

// New returns one that has yet to be made, or nil if the request needs none.
func New(r *rules.Rules, req *wire.Request) *Proof {
	inConversation := r.StoreFence() >= memory.WholeConversations && slices.ContainsFunc(req.Ops, mayMissConversation)
	if len(r.Renames) == 0 && !mayBeMisspelled(req) && !inConversation {
		return nil
	}
	return &Proof{req: req, basis: basisOf(r), era: r.Names().Era()}
}

// Aim returns what to log with a request that it has not refused, from store floor 5.
func (p *Proof) Aim() *wire.Aim {
	return &wire.Aim{Renames: p.basis.names.Renames, Open: p.basis.names.Open, Era: int(p.era)}
}

// Stands reports whether names still mean what they did when the proof began.
func (p *Proof) Stands(r *rules.Rules) bool { return r != nil && p.basis == basisOf(r) }

// ByPatterns ends a proof that needs no row, and reports whether it has.
func (p *Proof) ByPatterns(r *rules.Rules) bool {
	if trial, s := *p, (prover{r}); !p.begun {
		if trial.raiseDoubts(s); len(trial.doubts) == 0 {
			p.era, p.begun, p.Done = trial.era, true, true
		}
	}
	return p.Done
}

// Prove makes the next slice of a proof that Stands. A repeat needs none, since it gets its first result.
func (p *Proof) Prove(r *rules.Rules, o *barrier.Owner, isRepeat func() bool) error {
	s := prover{r}
	if !p.begun && !isRepeat() {
		p.raiseDoubts(s)
	}
	p.begun = true
	for budget := proofSlice; p.Refusal == nil && len(p.doubts) > 0 && budget > 0; {
		d := &p.doubts[0]
		switch settled, refusal := d.settle(o, &budget, p.Blind); {
		case refusal != nil:
			p.Refusal = wire.InOp(refusal, d.op, len(p.req.Ops))
		case settled:
			p.doubts = p.doubts[1:]
		}
	}
	p.Done = p.Refusal != nil || len(p.doubts) == 0
	return o.Err()
}

func (p *Proof) raiseDoubts(s prover) {
	var puts []record
	for i := range p.req.Ops {
		op := &p.req.Ops[i]
		if !op.Kind.Erases() {
			// With a retired name the log refuses it, and says why.
			retired := func(name memory.Name) bool { return s.rules.CheckName(name) != nil }
			if op.Kind == wire.Put && !slices.ContainsFunc(recordOf(p.req, op), retired) {
				puts = append(puts, recordOf(p.req, op))
			}
			continue
		}
		for _, d := range slices.Concat(s.doubtMeaning(p, op), s.doubtOwnerLabel(p.req, op), s.doubtConversation(p.req, op), s.doubtSpellings(p.req, op), s.doubtMovedConversation(p.req, op), s.doubtWildcard(p, op)) {
			d.op, d.unless.puts, d.against.puts = i, puts, puts
			p.doubts = append(p.doubts, d)
		}
	}
}

// A doubt is a way in which an erase may be wrong, and the records that would show it.
type doubt struct {
	op      int
	unless  rowSearch // for a record that clears the erase
	cleared func()    // is called if there is one, unless it is nil
	against rowSearch // for one that refuses it
	stands  bool      // it is refused even without that one
	refusal func(found record) *memory.Error
}

func (d *doubt) settle(o *barrier.Owner, budget *int, blind bool) (settled bool, _ *memory.Error) {
	if found, done := d.unless.next(o, budget); found != nil || !done {
		if found != nil && d.cleared != nil {
			d.cleared()
		}
		return done, nil
	}
	found, done := d.against.next(o, budget)
	if found == nil && (!done || !d.stands) {
		return done, nil
	}
	if blind {
		found = nil
	}
	return true, d.refusal(found)
}

// A record is a live name of one, and then one of each of its ancestors. An erase
// covers it by any of them.
type record []memory.Name

// recordOf leaves out the ancestors of a put's sources. Those are rows, and so are searched.
func recordOf(req *wire.Request, put *wire.Op) record {
	names := record{req.NameOf(put)}
	for _, source := range slices.Concat(put.Sources, put.Ancestors) {
		names = append(names, source.Of(req.Owner))
	}
	return names
}

// A rowSearch looks for a live record that fits. The zero one finds none.
type rowSearch struct {
	fits  func(record) bool
	inner bool     // only what is not indexed, like the saver's records
	puts  []record // that come before the erase in its own request
	among []rows
	from  uint64 // the next revision in the first of those, or zero for its newest
}

// rows yields some of an owner's, newest first from a revision down.
type rows func(o *barrier.Owner, from uint64) iter.Seq[*barrier.Row]

func (s *rowSearch) next(o *barrier.Owner, budget *int) (found record, done bool) {
	if s.fits == nil {
		return nil, true
	}
	if at := slices.IndexFunc(s.puts, s.fits); at >= 0 && !s.inner {
		return s.puts[at], true
	}
	for ; len(s.among) > 0; s.among, s.from = s.among[1:], 0 {
		for row := range s.among[0](o, cmp.Or(s.from, barrier.Newest)) {
			if *budget == 0 {
				s.from = row.Revision()
				return nil, false
			}
			*budget--
			if live, fate := o.Judge(row); fate == barrier.Alive && (live.Unindexed() || !s.inner) {
				if names := append(record{live.Name()}, live.Ancestors()...); s.fits(names) {
					return record{live.Name().Clone()}, true // the row's memory is used again
				}
			}
		}
	}
	return nil, true
}

func storedUnder(scope []memory.Namespace) rows {
	return func(o *barrier.Owner, from uint64) iter.Seq[*barrier.Row] { return o.Rows(scope, from) }
}

func derivedFrom(source memory.Source) rows {
	return func(o *barrier.Owner, from uint64) iter.Seq[*barrier.Row] { return o.Descendants(source, from) }
}

func called(live memory.Name) rows {
	return func(o *barrier.Owner, _ uint64) iter.Seq[*barrier.Row] {
		return func(yield func(*barrier.Row) bool) {
			if row := o.Find(live); row != nil {
				yield(row)
			}
		}
	}
}
