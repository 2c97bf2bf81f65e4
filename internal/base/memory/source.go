package memory

import (
	"cmp"
	"strings"

	"github.com/lanternway/lethe/internal/base/codec"
)

// Limits on what one record is derived from. Its ancestors are its sources, their
// sources, and so on.
const (
	MaxSources       = 256
	MaxDepth         = 32
	MaxAncestors     = 1024
	MaxAncestorBytes = 64 << 10 // their names together
	// MaxCopiedAncestorBytes is for a copy, whose ancestors come by the names that re-keys have given them.
	MaxCopiedAncestorBytes = 1 << 20
)

// A Source names a record that another of the same owner is derived from.
type Source struct {
	Namespace Namespace
	Key       string
}

// Source returns the name without its owner.
func (n Name) Source() Source { return Source{n.Namespace, n.Key} }

// Of returns the source's name under an owner.
func (s Source) Of(owner string) Name { return Name{owner, s.Namespace, s.Key} }

// Compare orders sources, in no useful way.
func (s Source) Compare(other Source) int {
	return cmp.Or(strings.Compare(s.Namespace.packed, other.Namespace.packed), strings.Compare(s.Key, other.Key))
}

// Code is the binary form.
func (s *Source) Code(c *codec.Coder) {
	s.Namespace.Code(c)
	codec.String(c, &s.Key)
}

// CodeSources codes a list that is no longer than any limit allows. With codec.Each,
// the Coder of every record would escape to the heap.
func CodeSources(c *codec.Coder, sources *[]Source) {
	count := uint64(len(*sources))
	codec.Uint(c, &count)
	c.Require(count <= MaxAncestors)
	for i := uint64(0); i < count && !c.Failed(); i++ {
		if c.Decoding() {
			*sources = append(*sources, Source{})
		}
		(*sources)[i].Code(c)
	}
}

// CheckSourceCounts refuses a put that names too many sources or ancestors.
func CheckSourceCounts(sources, ancestors int) *Error {
	switch {
	case sources > MaxSources:
		return Errorf(TooLarge, "derived_from has %d sources; the limit is %d", sources, MaxSources)
	case ancestors > MaxAncestors:
		return Errorf(TooLarge, "ancestors has %d names; the limit is %d", ancestors, MaxAncestors)
	}
	return nil
}

// CheckSources refuses a list with a name that no record can have.
func CheckSources(field string, sources []Source) *Error {
	for i, s := range sources {
		if err := cmp.Or(s.Namespace.Check(), CheckText("key", s.Key)); err != nil {
			return Errorf(err.Code, "name %d of %s: %s", i+1, field, err.Message)
		}
	}
	return nil
}
