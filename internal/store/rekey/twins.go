package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Twins finds the twins of a run of valid names. Those mostly differ in their keys alone, so it works
// out each scope, which is an owner and a namespace, once. The zero Twins is ready for any one Mapping.
type Twins struct {
	scopes []twinScope
	oldest int
}

const mostTwinScopes = 16

// A twinScope is what a migration makes of a scope, whatever the key.
type twinScope struct {
	scope        memory.Name // with anyText for a key
	asOld, asNew scopeReading
}

// A scopeReading takes a scope to be on one side.
type scopeReading struct {
	twin    memory.Name
	fits    bool
	paired  bool // it maps there and back
	fitsNew bool // the twin does
}

// Of is Mapping.Twin.
func (t *Twins) Of(m *Mapping, n memory.Name) (memory.Name, bool) {
	_, twin, ok := t.Pair(m, n)
	return twin, ok
}

// Pair is Mapping.Side and Mapping.Twin at once. A nil Twins remembers nothing.
func (t *Twins) Pair(m *Mapping, n memory.Name) (side Side, twin memory.Name, ok bool) {
	if t == nil || !m.keysApart {
		return m.pair(n)
	}
	var forNew, forOld bindings
	switch s := t.scopeOf(m, n); {
	case s.asNew.fits && m.to.matchKey(n.Key, &forNew):
		side, twin = New, s.asNew.twin
		twin.Key, ok = m.from.twinKey(n.Key, &forNew)
		ok = ok && s.asNew.paired && (!s.asNew.fitsNew || !m.to.matchKey(twin.Key, &forOld))
	case s.asOld.fits && m.from.matchKey(n.Key, &forOld):
		side, twin = Old, s.asOld.twin
		twin.Key, ok = m.to.twinKey(n.Key, &forOld)
		ok = ok && s.asOld.paired
	}
	if !ok {
		return side, memory.Name{}, false
	}
	return side, twin, true
}

func (t *Twins) scopeOf(m *Mapping, n memory.Name) *twinScope {
	if len(t.scopes) > 0 && t.scopes[0].scope.Owner != n.Owner {
		t.scopes = t.scopes[:0]
	}
	for i := range t.scopes {
		if t.scopes[i].scope.Namespace == n.Namespace {
			return &t.scopes[i]
		}
	}
	scope := memory.Name{Owner: n.Owner, Namespace: n.Namespace}.Clone()
	scope.Key = anyText
	i := len(t.scopes)
	if i < mostTwinScopes {
		t.scopes = append(t.scopes, twinScope{})
	} else {
		i, t.oldest = t.oldest, (t.oldest+1)%mostTwinScopes
	}
	t.scopes[i] = twinScope{scope, m.readScope(scope, &m.from, &m.to), m.readScope(scope, &m.to, &m.from)}
	return &t.scopes[i]
}

func (m *Mapping) readScope(scope memory.Name, own, other *pattern) (r scopeReading) {
	var there, back bindings
	if r.fits = own.matchScope(scope, &there); r.fits {
		r.twin = other.renderScope(scope, own, &there)
		r.paired = other.matchScope(r.twin, &back) && there == back && r.twin.Check() == nil
		r.fitsNew = m.to.matchScope(r.twin, new(bindings))
	}
	return r
}

// twinKey rewrites a key that fitted the other pattern, and reports whether it would map back.
func (p *pattern) twinKey(key string, there *bindings) (_ string, ok bool) {
	if p.key == nil {
		return key, true
	}
	if key = p.key.render(there); len(p.key.holes) > 1 { // a single one can be read in just one way
		if back := new(bindings); !p.key.match(key, back) || *back != *there {
			return "", false
		}
	}
	return key, memory.CheckText("key", key) == nil
}

// keepsKeysApart reports whether no variable is both in a key and in a scope.
func (m *Mapping) keepsKeysApart() bool {
	for _, p := range []*pattern{&m.from, &m.to} {
		inScope := (&pattern{owner: p.owner, labels: p.labels}).uses()
		if p.key != nil && slices.ContainsFunc(slices.Concat(m.from.key.holes, m.to.key.holes), func(h hole) bool { return inScope[h.variable] }) {
			return false
		}
	}
	return true
}

// Remembering returns the same History for one goroutine, which is quicker with many names of one owner.
func (h *History) Remembering() *History {
	if !h.renamesRows() {
		return h
	}
	same := *h
	same.rows = slices.Clone(h.rows)
	for i := range same.rows {
		same.rows[i].twins = new(Twins)
	}
	return &same
}
