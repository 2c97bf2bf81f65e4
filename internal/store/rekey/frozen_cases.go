package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A policy is for all owners, and re-keys may have selected any of them in any combination.
// So its proof begins with every selector open, and splits into cases by those that it meets.
// Every owner falls into one of the cases, even one whose name is sealed.

// An ownerCase is the owners of whom some things are known. Its chain has an example of
// them for each step.
type ownerCase struct {
	chain
	known []knowledge
}

// knowledge is how much is known of what a step does to the owners of a case.
type knowledge uint8

const (
	maySelect knowledge = iota
	selects             // and puts unknown parts of their names into rows
	asExample           // it treats them all as it does the example
)

// An inquiry is into what the migrations of rows are to one namespace.
type inquiry struct {
	rows     []step
	ns       memory.Namespace
	everyone ownerCase
	work     int         // left to spend on cases
	parts    *ownerParts // found on first use
}

// maxCaseWork bounds that of all the cases of one namespace.
const maxCaseWork = 1 << 20

func (h *History) inquire(ns memory.Namespace) *inquiry {
	q := &inquiry{rows: h.rows, ns: ns, work: maxCaseWork}
	for i, s := range h.rows {
		example, known := anyText, asExample
		if s.from.owner != nil {
			if example, known = s.from.example().Owner, maySelect; s.fits(anyText) {
				known = s.onceSelected()
			}
		}
		s.ownerStage = i
		all := &q.everyone
		all.steps, all.owners, all.known = append(all.steps, s), append(all.owners, example), append(all.known, known)
	}
	return q
}

func (s step) fits(owner string) bool { return s.from.owner.match(owner, new(bindings)) }

func (s step) onceSelected() knowledge {
	if s.bindsOwner() {
		return selects
	}
	return asExample
}

// selectedBy returns the case of all the owners whom step k selects.
func (q *inquiry) selectedBy(k int) ownerCase {
	if q.everyone.known[k] != maySelect {
		return q.everyone
	}
	return q.narrow(q.everyone, k, q.everyone.owners[k])
}

// narrow returns the part of a case that agrees with a name in the next thing to be known
// of step i. That may settle it for other steps too.
func (q *inquiry) narrow(c ownerCase, i int, name string) ownerCase {
	s, was, examples := q.rows[i], c.known[i], q.everyone.owners
	c.owners, c.known = slices.Clone(c.owners), slices.Clone(c.known)
	for j, other := range q.rows {
		switch {
		case c.known[j] != was || other.ownerStage != s.ownerStage:
		case was == selects:
			if sameTemplate(*other.from.owner, *s.from.owner) {
				c.owners[j], c.known[j] = name, asExample
			}
		case !s.fits(name) && s.fits(examples[j]), s.fits(name) && other.from.owner.excludes(s.from.owner):
			c.owners[j], c.known[j] = anyText, asExample
		case s.fits(name) && other.fits(examples[i]):
			c.known[j] = other.onceSelected()
		}
	}
	return c
}

// prove returns the bearing of step k for a whole case, and the steps of which it wanted to know more.
func (q *inquiry) prove(c ownerCase, k, work int) (_ bearing, open []int) {
	p := newProof(c.chain, anyText)
	p.work, p.chosen = work, func(i int) bool { return c.known[i] == selects }
	p.unsure = func(i int) bool {
		if c.known[i] != asExample && !slices.Contains(open, i) {
			open = append(open, i)
		}
		return c.known[i] != asExample
	}
	b := p.bearing(k, q.ns)
	q.work -= len(q.rows) + work - p.work
	return b, open
}

// settle returns undecided if the bearing of step k is that in any part of a case, and otherwise
// the last part's. It goes into the parts that it is given names for.
func (q *inquiry) settle(c ownerCase, k int, names func(c ownerCase, i int) []string) bearing {
	b, open := q.prove(c, k, proofWork*len(q.rows))
	if b != undecided || q.work < 0 {
		return b
	}
	at := slices.IndexFunc(open, func(i int) bool { return c.known[i] == maySelect || q.ownerParts().whole[i] })
	if at < 0 {
		return undecided
	}
	for _, name := range names(c, open[at]) {
		if b = q.settle(q.narrow(c, open[at], name), k, names); b == undecided {
			break
		}
	}
	return b
}

// examples returns a name for each part into which step i splits a case.
func (q *inquiry) examples(c ownerCase, i int) []string {
	if c.known[i] == selects {
		return q.spell(c, i)
	}
	return []string{q.everyone.owners[i], anyText}
}
