package proof

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A proof holds a lane and a snapshot during each slice, and its owner's turn throughout. Its work grows with
// the product of a batch's erases, their doubts and the names that they are held against, so all of that is counted.
// A step is about what it takes to compare one short name.
const (
	bytesPerStep = 64  // of a longer name
	doubtSteps   = 256 // to raise one, beside a step for each byte of the erase's name
	rowSteps     = 16  // to judge a live row, beside its names
	diskSteps    = 512 // to read any row

	sliceSteps    = 512 * diskSteps
	maxBatchSteps = 16 << 20
)

var errTooMuchProof = memory.Errorf(memory.TooLarge, "to check the batch's erases would take more than %d steps; nothing was changed. "+
	"Send fewer at a time, and apart from its puts", maxBatchSteps)

// A budget counts a proof's steps.
type budget struct {
	inSlice int
	inAll   int // but for diskSteps, or dead rows that await the sweeper could get an ordinary batch refused
}

func (b *budget) sliceIsOver() bool { return b.inSlice >= sliceSteps }

func (b *budget) spend(steps int) {
	b.inSlice += steps
	b.inAll += steps
}

func (b *budget) spendOnDisk() { b.inSlice += diskSteps }

func (b *budget) spendOnDoubts(count int, erase *wire.Op) {
	b.spend(count * (doubtSteps + erase.Namespace.Size() + len(erase.Key)))
}

func (r record) steps() (steps int) {
	for _, name := range r {
		steps += 1 + (name.Namespace.Size()+len(name.Key))/bytesPerStep
	}
	return steps
}
