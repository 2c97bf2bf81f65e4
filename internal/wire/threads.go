package wire

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A KeyOrder has a List go by key, and then by namespace. It needs store version 5.
type KeyOrder struct {
	Descending bool
	Start, End string // in either direction, Start <= key < End; an empty one is no bound
}

// Has reports whether a key is within the bounds.
func (o *KeyOrder) Has(key string) bool { return o.Start <= key && (o.End == "" || key < o.End) }

func (o *KeyOrder) check() (err *memory.Error) {
	if o != nil && o.Start != "" {
		err = memory.CheckText("start", o.Start)
	}
	if o != nil && o.End != "" {
		err = cmp.Or(err, memory.CheckText("end", o.End))
	}
	return err
}

func (op *Op) codeOrder(c *codec.Coder) {
	if c.Decoding() {
		op.Order = new(KeyOrder)
	}
	codec.Bool(c, &op.Order.Descending)
	codec.String(c, &op.Order.Start)
	codec.String(c, &op.Order.End)
}

// checkExpiresWith leaves a line to the shard's leader, which knows whether it is a repeat.
func (op *Op) checkExpiresWith() *memory.Error {
	switch {
	case op.ExpiresWith == nil:
		return nil
	case op.Line == nil && !op.ExpiresWith.Covers(op.Namespace):
		return memory.Errorf(memory.InvalidRequest, "expires_with must be the memory's namespace, or its first labels")
	}
	return op.ExpiresWith.Check()
}

// JoinsThreads reports whether any of its puts shares a lifetime.
func (r *Request) JoinsThreads() bool {
	for i := range r.Ops {
		if r.Ops[i].ExpiresWith != nil {
			return true
		}
	}
	return false
}

func (op *Op) isForThreads() bool {
	return op.Kind == CheckKey || op.Order != nil || op.ExpiresWith != nil
}
