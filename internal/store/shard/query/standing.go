package query

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// The first pages of a long listing of namespaces have lapsed by its end, and to read them again would take
// as long. So its cursor holds what it takes to tell, without a scan, that none of their namespaces has gone.

// A standing changes with all that can take away an owner's record before its deadline.
type standing struct{ epoch, shortened, era, policies, restored uint64 }

// A pagesSoFar is what a cursor says of the pages before it.
type pagesSoFar struct {
	standing             // at the first
	until    memory.Time // the earliest deadline of the records by which their namespaces were listed
}

// Code is the binary form.
func (p *pagesSoFar) Code(c *codec.Coder) {
	for _, count := range []*uint64{&p.epoch, &p.shortened, &p.era, &p.policies, &p.restored} {
		codec.Uint(c, count)
	}
	codec.Word(c, &p.until)
}

func (r *reading) standing() standing {
	return standing{r.owner.Epoch(), r.owner.Shortened(), r.rules.Era(), r.rules.PolicyRevision, r.rules.RevisionBase}
}

// pagesBefore returns the zero value, which never holds, unless all their namespaces are still there.
func (r *reading) pagesBefore(cursor *namespaceCursor) (_ pagesSoFar, hold bool) {
	switch before := cursor.before; {
	case cursor.first:
		return pagesSoFar{r.standing(), memory.UntilErased}, true
	case before != nil && before.standing == r.standing() && before.until > max(r.present, r.owner.Now):
		return *before, true
	}
	return pagesSoFar{}, false
}
