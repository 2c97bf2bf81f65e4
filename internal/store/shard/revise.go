package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// checkEpochs holds a put to the conditions that only some erases fail. Unlike
// IfEpoch, they count the erases that came earlier in its own batch.
func (w *writing) checkEpochs(op *wire.Op) *memory.Error {
	if op.IfOwnerID != nil && *op.IfOwnerID != w.owner.Place() {
		return wire.ErrAnotherOwner
	}
	if err := w.checkBases(op); err != nil {
		return err
	}
	if op.IfOwnerEpoch != nil && w.owner.ErasedSince(*op.IfOwnerEpoch) {
		return memory.Errorf(memory.StaleEpoch, "the owner was erased after epoch %d; drop what was read before that", *op.IfOwnerEpoch)
	}
	if op.IfSourcesEpoch == nil || !w.owner.CascadeSince(*op.IfSourcesEpoch) {
		return nil
	}
	if _, alive := w.owner.Alive(w.req.NameOf(op)); !alive {
		return memory.Errorf(memory.StaleEpoch,
			"the record is gone, and may have been erased with a source after epoch %d; read again and redo the work", *op.IfSourcesEpoch)
	}
	if w.StoreFence() >= memory.MendedVersion && w.wouldRevive(w.req.NameOf(op), *op.IfSourcesEpoch) {
		return memory.Errorf(memory.StaleEpoch,
			"the record is a new one, and the old may have been erased with a source after epoch %d; read again and redo the work", *op.IfSourcesEpoch)
	}
	return nil
}

func (w *writing) erasedAnySince(basis wire.Basis) bool { return w.epoch > basis.Epoch }

// namespaceErasedSince counts the erases before the request. No read lies between two erases
// of one entry, so the time of the first that it missed tells all that it did.
func (w *writing) namespaceErasedSince(basis wire.Basis) bool {
	if !w.erasedAnySince(basis) {
		return false
	}
	missedFrom := erase.TimeOf(w.batch, w.owner.Place(), basis.Epoch+1, 0)
	return w.erases.AboveRecord(w.namesOf(basis)) >= missedFrom
}

func (w *writing) namesOf(basis wire.Basis) []memory.Name {
	read := basis.Of(w.req.Owner)
	if !w.owner.Whole {
		return w.erases.NamesOf(read)
	}
	names := w.erases.NamesOfRead(read)
	// No walk leads on from a name that was rolled back, or that the record had under another name of its owner.
	if present, _ := w.names().Resolve(read); present != read {
		names = append(names, w.erases.NamesOfRead(present)...)
	}
	return names
}

func (w *writing) checkBases(op *wire.Op) *memory.Error {
	for i, basis := range op.BasedOn {
		if w.namespaceErasedSince(basis) {
			return memory.Errorf(memory.StaleEpoch,
				"memory %d of based_on was in a namespace that was erased after epoch %d; drop what was read before that", i+1, basis.Epoch)
		}
		if w.erasedAnySince(basis) && w.erases.LookedTooLong() {
			return memory.Errorf(memory.TooLarge, "the memories of based_on have had more than %d names and namespaces; name fewer", erase.MaxLooks)
		}
	}
	return nil
}

// keepingSources returns the put as it is traced: a record that names itself as a
// source keeps its ancestors.
func (w *writing) keepingSources(op *wire.Op) *wire.Op {
	if !op.KeepSources {
		return op
	}
	name := w.req.NameOf(op)
	if live, alive := w.owner.Alive(name); !alive || len(live.Lineage().Ancestors) == 0 {
		return op
	}
	return &wire.Op{Namespace: op.Namespace, Key: op.Key, Sources: append(slices.Clip(op.Sources), name.Source()), Ancestors: op.Ancestors}
}

// indexedPerEntry bounds one entry that looks up erases, however many its owner has had.
const indexedPerEntry = 4096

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
	index := erase.Index{Batch: w.batch, Hasher: w.rules.Hasher, Place: w.owner.Place()}
	w.erases = erase.NewTimes(index, w.names().History)
	if left := index.CatchUp(w.epoch, indexedPerEntry, w.time); left > 0 {
		return memory.Errorf(memory.Unavailable, "%d of the owner's erases are still to be indexed for this request; try again", left)
	}
	return nil
}
