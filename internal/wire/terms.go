package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A PolicyTerm is a policy that was in force while writes were made which a restore
// has lost. It may have hidden any of them, so it keeps their copies out of an import.
type PolicyTerm struct {
	Scope         memory.Hash `json:"scope"` // a policy's namespace may name an owner
	MaxTTLSeconds int64       `json:"max_ttl_seconds"`
	From          memory.Time `json:"from"`  // the first lost write came no earlier
	Until         memory.Time `json:"until"` // in a plan, LastTime stands for the restore
}

// PolicyScope is the Scope of a policy on a namespace.
func PolicyScope(hasher memory.Hasher, ns memory.Namespace) memory.Hash {
	return hasher.Name(memory.Name{Namespace: ns})
}

// Outlasted reports whether the policy ran out for a record that was last written or
// renewed at a time. Without one, the record may have been the first that was lost.
func (t PolicyTerm) Outlasted(refreshed memory.Time) bool {
	return t.Until.Sub(cmp.Or(refreshed, t.From))/time.Second >= time.Duration(t.MaxTTLSeconds)
}

// PolicyTerms are in order, and have one term for each scope and lifetime.
type PolicyTerms []PolicyTerm

// With adds a term, or widens the one that is there.
func (ts PolicyTerms) With(term PolicyTerm) PolicyTerms {
	at, found := slices.BinarySearchFunc(ts, term, func(a, b PolicyTerm) int {
		return cmp.Or(a.Scope.Compare(b.Scope), cmp.Compare(a.MaxTTLSeconds, b.MaxTTLSeconds))
	})
	if !found {
		return slices.Insert(ts, at, term)
	}
	ts[at].From, ts[at].Until = min(ts[at].From, term.From), max(ts[at].Until, term.Until)
	return ts
}

// EndedBy returns the terms with none that goes on after a time.
func (ts PolicyTerms) EndedBy(restored memory.Time) PolicyTerms {
	ended := slices.Clone(ts)
	for i := range ended {
		ended[i].Until = min(ended[i].Until, restored)
	}
	return ended
}
