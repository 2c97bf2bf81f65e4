package barrier

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A Policy caps the lifetime of the records in a namespace.
type Policy struct {
	Namespace     memory.Namespace `json:"namespace"`
	MaxTTLSeconds int64            `json:"max_ttl_seconds"`
	// One that was set at store version 3 is Bound: see wire.Binding.
	Bound   bool         `json:"bound,omitzero"`
	Commits int          `json:"commits,omitzero"`
	Proved  bool         `json:"proved,omitzero"`
	Follows wire.Follows `json:"follows,omitzero"`
	// Since is when it came to cover the records that it does now, or zero, as below store floor 4.
	Since memory.Time `json:"since,omitzero"`
}

// Is reports whether two policies were ordered alike.
func (p Policy) Is(other Policy) bool {
	p.Since = other.Since
	return p == other
}

// An EndedPolicy is kept until the rows that it hid have been deleted.
type EndedPolicy struct {
	Policy
	At erase.Moment `json:"at"`
}

// PoliciesOf returns the policies of an order.
func PoliciesOf(ordered wire.Policies) (active []Policy) {
	for _, p := range ordered.Active {
		policy := Policy{Namespace: p.Namespace, MaxTTLSeconds: p.MaxTTLSeconds}
		if binding := ordered.BindingOf(p.Namespace); binding != nil {
			policy.Bound, policy.Commits, policy.Proved, policy.Follows = true, binding.Commits, binding.Proved, binding.Follows
		}
		active = append(active, policy)
	}
	return active
}

// OrderOf undoes PoliciesOf, but for the app versions.
func OrderOf(revision uint64, active []Policy) wire.Policies {
	ordered := wire.Policies{Revision: revision}
	for _, p := range active {
		ordered.Active = append(ordered.Active, wire.Policy{Namespace: p.Namespace, MaxTTLSeconds: p.MaxTTLSeconds})
		if p.Bound {
			ordered.Bindings = append(ordered.Bindings, wire.Binding{Namespace: p.Namespace, Commits: p.Commits, Proved: p.Proved, Follows: p.Follows})
		}
	}
	return ordered
}

func (p *Policy) deadline(row *Row) memory.Time {
	if row.sharing != nil {
		return min(p.ranOutFor(row), p.after(row.refreshedAt()))
	}
	return p.after(row.refreshedAt())
}

func (p *Policy) after(refreshed memory.Time) memory.Time {
	if p.MaxTTLSeconds > int64(memory.LastTime-refreshed)/second {
		return memory.UntilErased
	}
	return refreshed + memory.Time(p.MaxTTLSeconds*second)
}

// WithPolicies returns the rules with these policies.
func (r Rules) WithPolicies(active []Policy, ended []EndedPolicy) Rules {
	r.policies, r.ended = nil, nil
	for _, p := range active {
		r.policies = append(r.policies, p.compile(r.Names, r.Names.History))
	}
	for _, p := range ended {
		r.ended = append(r.ended, endedPolicy{p.compile(r.Names, r.Names.at(p.At)), p.At.Time})
	}
	return r
}

// A compiledPolicy knows its records under one mapping of names.
type compiledPolicy struct {
	Policy
	// scope is where they can be stored, which spares all other rows a closer look.
	scope []memory.Namespace
	has   func(live memory.Name) bool

	spellings []spelling // of a Bound policy only
	censuses  []Census   // that it rests on
}

type endedPolicy struct {
	compiledPolicy
	at memory.Time
}

// Unlike an erase, a policy does not reach by a name that was rolled back: it would
// go on deleting records for a release that has been withdrawn.
func (p Policy) compile(names *Names, h *rekey.History) compiledPolicy {
	compiled := compiledPolicy{Policy: p, scope: h.Reach(p.Namespace, true)}
	if p.Bound {
		cover := compiled.cover(names, h, p.Namespace, 0)
		compiled.has, compiled.spellings = cover.Has, compiled.spell(names, h)
	} else {
		compiled.has = func(live memory.Name) bool { return hadNameIn(h.Lasting(), p.Namespace, live) }
	}
	return compiled
}

// cover is that of one spelling. It takes one of the histories that the names have had.
func (p *compiledPolicy) cover(names *Names, h *rekey.History, ns memory.Namespace, spelling int) rekey.Cover {
	if p.Follows == "" {
		return p.coverInVersion4(names, h, ns)
	}
	return h.Cover(ns, p.Commits, p.Follows.Steps(spelling))
}

func (p *compiledPolicy) covers(row *Row) bool {
	return row.storedIn(p.scope) && p.has(row.name) || p.coversBySpelling(row)
}
