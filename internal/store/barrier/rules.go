package barrier

import (
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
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
	// Strict says that entries apply by the rules of store version 3, Plain of version 5, and Whole of version 6.
	Strict, Plain, Whole bool
	// Proven says that a record whose thread is in doubt is set apart.
	Proven bool
	// Annexed says that new bodies go into annexes, and LooseBodies that older ones may still have keys.
	Annexed, LooseBodies bool
	// StoreFence is the store version by whose rules entries apply.
	StoreFence memory.Version

	policies []compiledPolicy
	ended    []endedPolicy
}

// Names is a shard's name mapping, now and at every earlier moment.
type Names struct {
	*rekey.History
	renames []wire.Rename
	earlier sync.Map // erase.Moment of no time or era → *rekey.History, compiled on first use
	// retirements takes a binding to its rekey.Retirements, which can be costly. Later Names share it.
	retirements *sync.Map
}

// NewNames compiles the migrations that have been active, oldest first.
func NewNames(renames []wire.Rename) (*Names, error) {
	if len(renames) == 0 {
		return &Names{retirements: new(sync.Map)}, nil
	}
	history, err := rekey.NewHistory(renames)
	if err != nil {
		return nil, fmt.Errorf("the shard's migrations: %w", err)
	}
	return &Names{History: history, renames: renames, retirements: new(sync.Map)}, nil
}

// Then is NewNames for a later state of the same migrations, and any more.
func (n *Names) Then(renames []wire.Rename) (*Names, error) {
	next, err := NewNames(renames)
	if n != nil && err == nil {
		next.retirements = n.retirements
	}
	return next, err
}

// Moment marks the current mapping as the one in force at t.
func (n *Names) Moment(t memory.Time) erase.Moment {
	return erase.Moment{Time: t, Renames: len(n.renames), Open: n.Open() != nil}
}

// Exactly is Moment for an erase of what a namespace showed in an era.
func (n *Names) Exactly(t memory.Time, era rekey.Era) erase.Moment {
	at := n.Moment(t)
	at.Exact, at.Era = true, int(era)
	return at
}

// standAsAt reports whether each namespace still means what it did to an erase.
func (n *Names) standAsAt(at erase.Moment) bool {
	return at == n.Moment(at.Time) || at == n.Exactly(at.Time, n.Era())
}

// knows reports whether the mapping has ever been the one that at marks.
func (n *Names) knows(at erase.Moment) bool {
	return at.Renames <= len(n.renames) && (at.Renames > 0 || at.Renames == 0 && !at.Open)
}

// Since yields the mapping at a moment, and then the one that each migration has
// left, or has now. It yields nothing for a moment that has never been.
func (n *Names) Since(at erase.Moment) iter.Seq[*rekey.History] {
	return func(yield func(*rekey.History) bool) {
		for now := n.Moment(0); n.knows(at) && yield(n.at(at)) && at != now; {
			if !at.Open {
				at.Renames++
			}
			at.Open = at.Renames == now.Renames && now.Open
		}
	}
}

func (n *Names) at(at erase.Moment) *rekey.History {
	if at = (erase.Moment{Renames: at.Renames, Open: at.Open}); at == n.Moment(0) {
		return n.History
	}
	if known, ok := n.earlier.Load(at); ok {
		return known.(*rekey.History)
	}
	renames := slices.Clone(n.renames[:at.Renames])
	if at.Open {
		renames[len(renames)-1].State = wire.BothNames
	}
	then, err := NewNames(renames)
	if err != nil {
		panic(err) // a part of what has compiled before
	}
	n.earlier.Store(at, then.History)
	return then.History
}

// Covers reports whether an erase of a namespace covers the record that had a live
// name at its moment.
func (n *Names) Covers(at erase.Moment, ns memory.Namespace, live memory.Name) bool {
	if at.Exact {
		return n.at(at).Shows(rekey.Era(at.Era), ns, live)
	}
	return hadNameIn(n.at(at), ns, live)
}

// hadNameIn is store version 2's rule: the record has any name, live or retired, in
// the namespace.
func hadNameIn(h *rekey.History, ns memory.Namespace, live memory.Name) bool {
	within := func(name memory.Name) bool { return ns.Covers(name.Namespace) }
	return within(live) || h != nil && slices.ContainsFunc(h.Aliases(live), within)
}
