package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// The bounds on one entry that looks up erases, however many its owner has had.
const (
	indexedPerEntry = 4096
	maxLooks        = 1 << 15
)

// eraseTimes says when names were last erased. A name that comes from outside may be of
// any time, so it stands for every record that has had it.
type eraseTimes struct {
	*writing
	known map[memory.Source]memory.Time
	looks int
}

// indexErases readies a request that needs eraseTimes. Its refusal is not remembered,
// and what it has written stays, so that the next attempt gets further.
func (w *writing) indexErases() *memory.Error {
	needed := w.guardMissesErases()
	for i := range w.req.Ops {
		op := &w.req.Ops[i]
		needed = needed || op.Line != nil || slices.ContainsFunc(op.BasedOn, w.erasedAnySince)
	}
	if !needed {
		return nil
	}
	w.erases = &eraseTimes{writing: w, known: map[memory.Source]memory.Time{}}
	if left := w.erases.index().CatchUp(w.epoch, indexedPerEntry, w.time); left > 0 {
		return memory.Errorf(memory.Unavailable, "%d of the owner's erases are still to be indexed for this request; try again", left)
	}
	return nil
}

// namesOf returns every name under which evidence may speak of a record.
func (e *eraseTimes) namesOf(name memory.Name) []memory.Name {
	past := e.names().Past()
	names := past.Names(name)
	e.looks += len(names) * (1 + len(past)/8)
	return names
}

// ofRecord returns when a record with these names was last covered by any erase, or zero.
func (e *eraseTimes) ofRecord(names []memory.Name) memory.Time {
	last := e.aboveRecord(names)
	for _, name := range names {
		last = max(last, e.of(name.Source()))
	}
	return last
}

// aboveRecord is ofRecord for erases of a namespace or the owner. Each of store version 3
// covered only what its namespace showed in one era.
func (e *eraseTimes) aboveRecord(names []memory.Name) memory.Time {
	last := e.of(memory.Source{})
	for _, name := range names {
		for prefix := range name.Namespace.Prefixes() {
			last = max(last, e.of(memory.Source{Namespace: prefix}))
		}
	}
	for era, ns := range e.names().EverShown(names[0]) {
		for prefix := range ns.Prefixes() {
			last = max(last, e.of(memory.Source{Namespace: prefix, Key: erase.EraKey(int(era))}))
		}
	}
	return last
}

func (e *eraseTimes) of(scope memory.Source) memory.Time {
	at, known := e.known[scope]
	if !known {
		at = e.index().Last(e.scope(scope.Namespace, scope.Key))
		e.known[scope], e.looks = at, e.looks+1
	}
	return at
}

func (e *eraseTimes) scope(ns memory.Namespace, key string) memory.Hash {
	return erase.Scope(e.rules.Hasher, e.owner.Place(), ns, key)
}

func (e *eraseTimes) index() erase.Index {
	return erase.Index{Batch: e.batch, Hasher: e.rules.Hasher, Place: e.owner.Place()}
}
