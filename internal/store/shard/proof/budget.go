package proof

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A proof holds a lane and a snapshot during each slice, and its owner's turn throughout. Its work grows with
// the product of a batch's erases, their doubts and the names that it puts, so all of that is counted.
// A step is about what it takes to compare one short name.
const (
	bytesPerStep = 64  // of a longer name
	doubtSteps   = 256 // to raise one, beside a step for each byte of the erase's name
	rowSteps     = 512 // to read a stored row, beside its names

	sliceSteps = 512 * rowSteps
	// maxBatchSteps leaves out stored rows, of which an owner may have any number.
	maxBatchSteps = 16 << 20
)

var errTooMuchProof = memory.Errorf(memory.TooLarge, "to check the batch's erases would take more than %d steps; nothing was changed. "+
	"Send fewer at a time, and apart from its puts", maxBatchSteps)

// A budget counts a proof's steps.
type budget struct {
	inSlice    int
	forRequest int // in all slices, on what the request itself brings
}

func (b *budget) sliceIsOver() bool { return b.inSlice >= sliceSteps }

func (b *budget) spendOnRow(names record) { b.inSlice += rowSteps + names.steps() }

func (b *budget) spendOnPut(names record) { b.spendOnRequest(names.steps()) }

func (b *budget) spendOnDoubts(count int, erase *wire.Op) {
	b.spendOnRequest(count * (doubtSteps + erase.Namespace.Size() + len(erase.Key)))
}

func (b *budget) spendOnRequest(steps int) {
	b.inSlice += steps
	b.forRequest += steps
}

func (r record) steps() (steps int) {
	for _, name := range r {
		steps += 1 + (name.Namespace.Size()+len(name.Key))/bytesPerStep
	}
	return steps
}
