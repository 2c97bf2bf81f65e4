package barrier

import (
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/erase"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// Rules are what a shard's log says about all of its rows.
type Rules struct {
	Shard  wire.GroupID
	Range  wire.Range
	Hasher memory.Hasher
	Names  *Names
	// RevisionBase is below every revision that is given out. A restore raises it.
	RevisionBase uint64

	policies []activePolicy
	ended    []EndedPolicy
}

// WithPolicies returns the rules with these policies.
func (r Rules) WithPolicies(active []Policy, ended []EndedPolicy) Rules {
	r.policies, r.ended = make([]activePolicy, len(active)), ended
	for i, policy := range active {
		r.policies[i] = activePolicy{policy, r.Names.Reach(policy.Namespace, true)}
	}
	return r
}

// An activePolicy knows where its rows can be stored, which spares all other
// rows the work of finding their names.
type activePolicy struct {
	Policy
	scope []memory.Namespace
}

// A Policy caps the lifetime of the records that have any name in a namespace.
type Policy struct {
	Namespace     memory.Namespace `json:"namespace"`
	MaxTTLSeconds int64            `json:"max_ttl_seconds"`
}

// PoliciesOf returns the policies of an order.
func PoliciesOf(ordered wire.Policies) (active []Policy) {
	for _, p := range ordered.Active {
		active = append(active, Policy{Namespace: p.Namespace, MaxTTLSeconds: p.MaxTTLSeconds})
	}
	return active
}

// An EndedPolicy is kept until the rows that it hid have been deleted.
type EndedPolicy struct {
	Policy
	At erase.Moment `json:"at"`
}

func (p *Policy) deadline(row *Row) memory.Time {
	if p.MaxTTLSeconds > int64(memory.LastTime-row.refreshedAt())/second {
		return memory.UntilErased
	}
	return row.refreshedAt() + memory.Time(p.MaxTTLSeconds*second)
}

// Names is a shard's name mapping, now and at every earlier moment.
type Names struct {
	*rekey.History
	renames []wire.Rename
	current mapping
	earlier sync.Map // erase.Moment without its time → mapping, compiled on first use
}

// NewNames compiles the migrations that have been active, oldest first.
func NewNames(renames []wire.Rename) (*Names, error) {
	if len(renames) == 0 {
		return new(Names), nil
	}
	history, err := rekey.NewHistory(renames)
	if err != nil {
		return nil, fmt.Errorf("the shard's migrations: %w", err)
	}
	return &Names{History: history, renames: renames, current: mapping{history}}, nil
}

// Moment marks the current mapping as the one in force at t.
func (n *Names) Moment(t memory.Time) erase.Moment {
	return erase.Moment{Time: t, Renames: len(n.renames), Open: n.Open() != nil}
}

// knows reports whether the mapping has ever been the one that at marks.
func (n *Names) knows(at erase.Moment) bool {
	return at.Renames <= len(n.renames) && (at.Renames > 0 || at.Renames == 0 && !at.Open)
}

// Since yields the mapping at a moment, and then the one that each migration has
// left, or has now. It yields nothing for a moment that has never been.
func (n *Names) Since(at erase.Moment) iter.Seq[*rekey.History] {
	return func(yield func(*rekey.History) bool) {
		for now := n.Moment(0); n.knows(at) && yield(n.at(at).history) && at != now; {
			if !at.Open {
				at.Renames++
			}
			at.Open = at.Renames == now.Renames && now.Open
		}
	}
}

func (n *Names) at(at erase.Moment) mapping {
	if at.Time = 0; at == n.Moment(0) {
		return n.current
	}
	if known, ok := n.earlier.Load(at); ok {
		return known.(mapping)
	}
	renames := slices.Clone(n.renames[:at.Renames])
	if at.Open {
		renames[len(renames)-1].State = wire.BothNames
	}
	then, err := NewNames(renames)
	if err != nil {
		panic(err) // a part of what has compiled before
	}
	n.earlier.Store(at, then.current)
	return then.current
}

// A mapping is the names at one moment.
type mapping struct {
	history *rekey.History // nil before the first migration
}

// caps reports whether a policy on the namespace covers the row. Unlike an erase,
// a policy does not reach by a name that was rolled back: it would go on deleting
// records for a release that has been withdrawn.
func (m mapping) caps(ns memory.Namespace, row *Row) bool {
	return mapping{m.history.Lasting()}.reaches(ns, row.name)
}

// reaches reports whether the record with a live name has any name, live or
// retired, in the namespace.
func (m mapping) reaches(ns memory.Namespace, live memory.Name) bool {
	within := func(name memory.Name) bool { return ns.Covers(name.Namespace) }
	return within(live) || m.history != nil && slices.ContainsFunc(m.history.Aliases(live), within)
}
