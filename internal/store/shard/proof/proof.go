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
	nextOp int       // the first that has yet to be looked at
	puts   []record  // before that one
	doubts []doubt   // that are left of the erase before that one
	era    rekey.Era // at which an erase of a namespace is aimed
	budget budget
}

// A basis is all in the rules that decides what an erase covers.
type basis struct {
	names erase.Moment
	fence memory.Version
}

func basisOf(r *rules.Rules) basis { return basis{r.Names().Moment(0), r.StoreFence()} }

// A prover has the patterns and the searches that some rules call for.
type prover struct{ rules *rules.Rules }

func (s prover) names() *barrier.Names { return s.rules.Names() }

// New returns one that has yet to be made, or nil if the request needs none.
func New(r *rules.Rules, req *wire.Request) *Proof {
	inConversation := slices.ContainsFunc(req.Ops, mayMissConversation)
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
	if !p.begun {
		p.raiseNextDoubts(prover{r})
		p.Done = len(p.doubts) == 0
	}
	return p.Done
}

// Prove makes the next slice of a proof that Stands. A repeat needs none, since it gets its first result.
func (p *Proof) Prove(r *rules.Rules, o *barrier.Owner, isRepeat func() bool) error {
	p.Done = p.Done || !p.begun && isRepeat()
	p.begun, p.budget.inSlice = true, 0
	for !p.Done && !p.budget.sliceIsOver() {
		p.step(prover{r}, o)
	}
	return o.Err()
}

func (p *Proof) step(s prover, o *barrier.Owner) {
	p.raiseNextDoubts(s)
	isBatch := len(p.req.Ops) > 1 // a lone erase is never too large, so that every record can be erased
	switch {
	case len(p.doubts) == 0:
		p.Done = true
	case isBatch && p.budget.inAll > maxBatchSteps:
		p.Done, p.Refusal = true, errTooMuchProof
	default:
		settled, refusal := p.doubts[0].settle(o, &p.budget, p.Blind)
		if refusal != nil {
			p.Done, p.Refusal = true, wire.InOp(refusal, p.nextOp-1, len(p.req.Ops))
		} else if settled {
			p.doubts = p.doubts[1:]
		}
	}
}

// raiseNextDoubts goes on to the next erase that has any, once none is left. Those of all erases would not fit in memory.
func (p *Proof) raiseNextDoubts(s prover) {
	for ; len(p.doubts) == 0 && p.nextOp < len(p.req.Ops); p.nextOp++ {
		switch op := &p.req.Ops[p.nextOp]; {
		case op.Kind == wire.Put:
			put := recordOf(p.req, op)
			retired := func(name memory.Name) bool { return s.rules.CheckName(name) != nil }
			if !slices.ContainsFunc(put, retired) { // with a retired name the log refuses it, and says why
				p.puts = append(p.puts, put)
			}
		case op.Kind.Erases():
			p.doubts = slices.Concat(s.doubtMeaning(p, op), s.doubtOwnerLabel(p.req, op), s.doubtConversation(p.req, op),
				s.doubtSpellings(p.req, op), s.doubtUntriedSpellings(p.req, op), s.doubtMovedConversation(p.req, op), s.doubtWildcard(p, op))
			for i := range p.doubts {
				p.doubts[i].unless.puts, p.doubts[i].against.puts = p.puts, p.puts
			}
			p.budget.spendOnDoubts(len(p.doubts), op)
		}
	}
}

// A doubt is a way in which an erase may be wrong, and the records that would show it.
type doubt struct {
	unless  rowSearch // for a record that clears the erase
	cleared func()    // is called if there is one, unless it is nil
	against rowSearch // for one that refuses it
	stands  bool      // it is refused even without that one
	refusal func(found record) *memory.Error
}

func (d *doubt) settle(o *barrier.Owner, budget *budget, blind bool) (settled bool, _ *memory.Error) {
	// A put to its thread, or else one lookup, spares each erase of a saver's batch the search of that thread.
	if d.against.isLookup && !d.stands && d.cleared == nil {
		if found, done := d.unless.nextPut(o, budget); found != nil || !done {
			return done, nil
		}
		if found, done := d.against.next(o, budget); found == nil {
			return done, nil
		}
		d.against.isLookup = false
	}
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
	fits     func(record) bool
	patterns int      // that fits holds against each name, if it does more than compare them
	isLookup bool     // it reads at most one row
	inner    bool     // only what is not indexed, like the saver's records
	puts     []record // that come before the erase in its own request
	among    []rows
	from     uint64 // the next revision in the first of those, or zero for its newest
}

// rows yields some of an owner's, newest first from a revision down.
type rows func(o *barrier.Owner, from uint64) iter.Seq[*barrier.Row]

func (s *rowSearch) next(o *barrier.Owner, budget *budget) (found record, done bool) {
	if s.fits == nil {
		return nil, true
	}
	first, second := s.nextPut, s.nextRow
	if s.isLookup { // which mostly finds its row, and then spares each erase a pass over all puts
		first, second = second, first
	}
	if found, done = first(o, budget); found != nil || !done {
		return found, done
	}
	return second(o, budget)
}

func (s *rowSearch) nextPut(_ *barrier.Owner, budget *budget) (found record, done bool) {
	for ; len(s.puts) > 0 && s.fits != nil && !s.inner; s.puts = s.puts[1:] {
		if budget.sliceIsOver() {
			return nil, false
		}
		if s.try(s.puts[0], budget) {
			return s.puts[0], true
		}
	}
	return nil, true
}

func (s *rowSearch) nextRow(o *barrier.Owner, budget *budget) (found record, done bool) {
	for ; len(s.among) > 0; s.among, s.from = s.among[1:], 0 {
		for row := range s.among[0](o, cmp.Or(s.from, barrier.Newest)) {
			if budget.sliceIsOver() {
				s.from = row.Revision()
				return nil, false
			}
			budget.spendOnDisk()
			live, fate := o.Judge(row)
			if fate != barrier.Alive {
				continue
			}
			budget.spend(rowSteps)
			if (live.Unindexed() || !s.inner) && s.try(append(record{live.Name()}, live.Ancestors()...), budget) {
				return record{live.Name().Clone()}, true // the row's memory is used again
			}
		}
	}
	return nil, true
}

func (s *rowSearch) try(names record, budget *budget) (fits bool) {
	budget.spend(names.steps() * (1 + s.patterns))
	return s.fits(names)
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
