package barrier

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A stub is a packed row without its name and content: all that a put needs of the row that it replaces.

// HasStub reports whether the row has one.
func (r *Row) HasStub() bool { return r.flags&namesOthers == 0 }

// IsStoredAs tells under which of its names a row was found.
func (r *Row) IsStoredAs(name memory.Name) bool { return r.name == name }

const namesOthers = derived | shares

// CodeStub is the binary form.
func (r *Row) CodeStub(c *codec.Coder) {
	codec.Uint(c, &r.revision)
	codec.Uint(c, &r.packedBytes)
	codec.Word(c, &r.createdAt)
	codec.Word(c, &r.updatedAt)
	codec.Word(c, &r.deadline)
	r.codeUnsent(c)
}

// FindStub is Find for a name whose row was a decoded stub, and has not been written since.
// It also returns the bytes that Find would have read.
func (o *Owner) FindStub(name memory.Name, stub *Row) (_ *Row, bytes int) {
	if stub.name = name; stub.lapsesAt() <= o.Now {
		return nil, 0
	}
	return stub, int(stub.packedBytes)
}

// Settled reports whether all the owner's rows are packed, and no erase waits for the sweeper.
// Its erase state then holds no name.
func (o *Owner) Settled() bool { return o.state.Keyed() == 0 && !o.Unfinished() }
