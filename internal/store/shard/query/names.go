package query

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// While a migration is open a record has two names. This file says which a caller is shown.

// layout stands for the re-keys whose new names the caller is shown. It is alike in all shards that have come as far.
func (r *reading) layout() []byte {
	count, last := 0, ""
	for i := range r.rules.Renames {
		if m := &r.rules.Renames[i]; m.State == wire.NewNames || m.State == wire.BothNames && r.req.Lease.Versions.App >= m.Version {
			count, last = count+1, m.Name
		}
	}
	sum := r.rules.Hasher.Text(fmt.Sprint("layout ", count, " ", last))
	return sum[:]
}

// A naming changes whenever a row may have got another name or layout without a write.
type naming struct {
	names    erase.Moment
	restored uint64
}

func (r *reading) naming() naming { return naming{r.view.Names.Moment(0), r.rules.RevisionBase} }

// shownAs picks which of a record's live names a scan shows: the one that fits
// what was asked for or, if both do, the one of the caller's version.
func (r *reading) shownAs(stored memory.Name, fits func(memory.Name) bool) (memory.Name, bool) {
	open := r.view.Names.Open()
	if open == nil {
		return stored, fits(stored)
	}
	other, ok := r.twins.Of(open, stored)
	switch {
	case !ok || !fits(other):
		return stored, fits(stored)
	case !fits(stored):
		return other, true
	}
	wantsNew := r.req.Lease.Versions.App >= r.rules.Migration.Version
	if wantsNew == (r.rules.Mapping().Side(stored) == rekey.New) {
		return stored, true
	}
	return other, true
}

// ancestorsAs names a record's ancestors in the layout that the record is shown
// in or, if the open migration leaves it alone, in that of the caller's version.
func (r *reading) ancestorsAs(h hit) (sources []memory.Source) {
	open := r.view.Names.Open()
	wantsNew := open != nil && !open.RenamesOwners() &&
		(open.Side(h.name) == rekey.New || open.Side(h.name) == rekey.Neither && r.req.Lease.Versions.App >= r.rules.Migration.Version)
	for _, name := range h.Ancestors() {
		if wantsNew {
			if other, ok := open.Twin(name); ok {
				name = other
			}
		}
		sources = append(sources, name.Source())
	}
	return sources
}
