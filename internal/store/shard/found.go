package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// An erase succeeds whatever it is aimed at, so nobody would notice a misspelt name.
// Its result therefore says whether it has found a live record. That is remembered for its repeats.

func (w *writing) reportsErases() bool { return w.StoreFence() >= memory.ClosedOwners }

func (w *writing) reportErase(op *wire.Op, facts wire.EraseFacts, result *wire.Result) {
	if op.Closes() {
		facts |= wire.AskedToClose
	}
	if w.reportsErases() {
		result.SetEraseFacts(facts)
	}
}

// seekInOwner comes before the erase hides anything.
func (w *writing) seekInOwner() wire.EraseFacts {
	if !w.reportsErases() {
		return 0
	}
	return factsOf(w.owner.HasLive())
}

// seekInNamespace does too.
func (w *writing) seekInNamespace(ns memory.Namespace, at erase.Moment) wire.EraseFacts {
	if !w.reportsErases() {
		return 0
	}
	return factsOf(w.owner.HasLiveIn(ns, at))
}

func factsOf(found, known bool) wire.EraseFacts {
	switch {
	case found:
		return wire.FoundSome
	case known:
		return wire.FoundNone
	}
	return 0
}
