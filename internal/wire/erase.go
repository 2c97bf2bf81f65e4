package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// withTerms marks the kind of an erase that says more than its scope, which needs store version 5.
// The form of an erase had no flag to spare.
const withTerms OpKind = 0x40

// MaxReferenceBytes bounds Op.Reference.
const MaxReferenceBytes = 256

func (op *Op) hasTerms() bool { return op.Kind.Erases() && (op.Reference != "" || op.CloseFor != 0) }

// codeKind also codes the terms of an erase.
func (op *Op) codeKind(c *codec.Coder) {
	kind := op.Kind
	if op.hasTerms() {
		kind |= withTerms
	}
	if codec.Uint(c, &kind); c.Decoding() {
		op.Kind = kind &^ withTerms
	}
	if kind&withTerms != 0 {
		codec.String(c, &op.Reference)
		codec.Int(c, &op.CloseFor)
		c.Require(op.hasTerms())
	}
}

func (op *Op) checkTerms() *memory.Error {
	switch {
	case op.Reference == "":
		return nil
	case len(op.Reference) > MaxReferenceBytes:
		return memory.Errorf(memory.TooLarge, "reference has %d bytes; the limit is %d", len(op.Reference), MaxReferenceBytes)
	}
	return memory.CheckText("reference", op.Reference)
}
