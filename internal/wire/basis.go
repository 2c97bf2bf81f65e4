package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Basis is a record that a Put was made from, and the epoch at which it was read.
type Basis struct {
	memory.Source
	Epoch uint64
}

func (b *Basis) code(c *codec.Coder) {
	b.Code(c)
	codec.Uint(c, &b.Epoch)
}

// ErrAnotherOwner refuses a Put whose IfOwnerID is not its owner's.
var ErrAnotherOwner = memory.Errorf(memory.Conflict, "the name stands for another owner than if_owner_id; read again")

// MaxBases bounds those of one Put.
const MaxBases = 1024

// CheckBasisCount refuses a put that has too many.
func CheckBasisCount(count int) *memory.Error {
	if count > MaxBases {
		return memory.Errorf(memory.TooLarge, "based_on has %d names; the limit is %d", count, MaxBases)
	}
	return nil
}

func (op *Op) checkBases() *memory.Error {
	var sources []memory.Source
	for _, basis := range op.BasedOn {
		sources = append(sources, basis.Source)
	}
	return memory.CheckSources("based_on", sources)
}

// codeBases avoids codec.Each, as memory.CodeSources does.
func (op *Op) codeBases(c *codec.Coder) {
	count := uint64(len(op.BasedOn))
	codec.Uint(c, &count)
	c.Require(count <= MaxBases)
	for i := uint64(0); i < count && !c.Failed(); i++ {
		if c.Decoding() {
			op.BasedOn = append(op.BasedOn, Basis{})
		}
		op.BasedOn[i].code(c)
	}
}

func (op *Op) codeOwnerID(c *codec.Coder) {
	given := op.IfOwnerID != nil
	if codec.Bool(c, &given); given {
		if c.Decoding() {
			op.IfOwnerID = new(memory.Hash)
		}
		codec.Fixed(c, op.IfOwnerID[:])
	}
}

// LastEpoch is later than any owner's, and still exact as a JSON number.
const LastEpoch = 1<<53 - 1

// AsksOtherNames reports whether a put wants to be refused if a basis of its request is its record under another
// name. It asks by a condition that cannot fail, which older gateways and nodes take too.
func (op *Op) AsksOtherNames() bool {
	return op.Kind == Put && op.IfEpoch != nil && *op.IfEpoch == LastEpoch
}
