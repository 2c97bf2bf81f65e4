package erase

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// MaxLooks bounds the names that one entry looks up, however many erases its owner has had.
const MaxLooks = 1 << 15

// Times says when names were last erased. A name that comes from outside may be of
// any time, so it stands for every record that has had it.
type Times struct {
	index Index
	names *rekey.History
	known map[memory.Source]memory.Time
	looks int

	// A line's scope is wanted for its verdict, and again for its evidence.
	lastName  memory.Source
	lastScope memory.Hash
}

// NewTimes takes an index that has caught up.
func NewTimes(index Index, names *rekey.History) *Times {
	return &Times{index: index, names: names, known: map[memory.Source]memory.Time{}}
}

// LookedTooLong reports whether it has passed MaxLooks. The nil Times has not.
func (e *Times) LookedTooLong() bool { return e != nil && e.looks > MaxLooks }

// NamesOf returns every name under which evidence may speak of a record.
func (e *Times) NamesOf(name memory.Name) []memory.Name {
	past := e.names.Past()
	names := past.Names(name)
	e.looks += len(names) * (1 + len(past)/8)
	return names
}

// NamesOfRead is NamesOf for what a run has read, from store version 6 on. It counts the work that is
// really done: a walk through the re-keys, and a comparison of each name with the others.
func (e *Times) NamesOfRead(name memory.Name) []memory.Name {
	names := e.names.Past().Names(name)
	e.looks += 1 + (len(e.names.Past())+len(names))/8 + len(names)*len(names)/1024
	return names
}

// OfRecord returns when a record with these names was last covered by any erase, or zero.
func (e *Times) OfRecord(names []memory.Name) memory.Time {
	last := e.AboveRecord(names)
	for _, name := range names {
		last = max(last, e.Of(name.Source()))
	}
	return last
}

// AboveRecord is OfRecord for erases of a namespace or the owner. Each of store version 3
// covered only what its namespace showed in one era.
func (e *Times) AboveRecord(names []memory.Name) memory.Time {
	last := e.Of(memory.Source{})
	for _, name := range names {
		for prefix := range name.Namespace.Prefixes() {
			last = max(last, e.Of(memory.Source{Namespace: prefix}))
		}
	}
	for era, ns := range e.names.EverShown(names[0]) {
		for prefix := range ns.Prefixes() {
			last = max(last, e.Of(memory.Source{Namespace: prefix, Key: EraKey(int(era))}))
		}
	}
	return last
}

// Of returns when one scope was last erased, or zero.
func (e *Times) Of(scope memory.Source) memory.Time {
	at, known := e.known[scope]
	if !known {
		at = e.index.Last(e.Scope(scope.Namespace, scope.Key))
		e.known[scope], e.looks = at, e.looks+1
	}
	return at
}

// Scope is that of one of the owner's names.
func (e *Times) Scope(ns memory.Namespace, key string) memory.Hash {
	if name := (memory.Source{Namespace: ns, Key: key}); name != e.lastName || e.lastScope == (memory.Hash{}) {
		e.lastName, e.lastScope = name, Scope(e.index.Hasher, e.index.Place, ns, key)
	}
	return e.lastScope
}
