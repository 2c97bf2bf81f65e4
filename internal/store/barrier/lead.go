package barrier

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Rows lie by revision, and no index may hold their keys in order, since it would hold names.
// But the keys of a thread mostly rise. So each row of a shared lifetime says how far back
// its key is the highest, and a search for the highest keys jumps over the rest.

// A lead is a row's claim: of the so many revisions before it, none has a higher key in or below its namespace.
type lead struct {
	revisions uint64
	era       rekey.Era // since which that namespace was settled; in another the claim is void
}

// maxLeadSteps bounds what a put looks at. Where there are no leads, as after a restore or
// a re-key of the thread, each put thus reaches so many rows further back than the last.
const maxLeadSteps = 64

// maxLeadBytes bounds what the puts of one entry read for that, from store version 6 on. The rest look at two rows each.
const maxLeadBytes = 4 << 20

// leadOf is for a row that is about to be stored under the last revision.
func (o *Owner) leadOf(name memory.Name, revision uint64) lead {
	ns, steps := name.Namespace, 0
	era := o.Names.SettledSince(ns)
	if era.Open() {
		return lead{}
	}
	for older := range o.rowsFrom(ns, era, func() string { return name.Key }) {
		o.leadBytes += int(older.packedBytes)
		if steps++; older.name.Key > name.Key || steps > maxLeadSteps || steps > 1 && o.Whole && o.leadBytes > maxLeadBytes {
			return lead{revision - 1 - older.revision, era}
		}
	}
	return lead{revision - 1, era}
}

// RowsFromKey yields the rows that a namespace may show, newest first, less some of those whose
// key is below the lowest that is wanted. That is asked after each row, and may rise.
func (o *Owner) RowsFromKey(ns memory.Namespace, lowest func() string) iter.Seq[*Row] {
	return o.rowsFrom(ns, o.Names.SettledSince(ns), lowest)
}

func (o *Owner) rowsFrom(ns memory.Namespace, era rekey.Era, lowest func() string) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		reach := o.Names.Reach(ns, false)
		for from := Newest; from > 0; {
			rows := o.Rows(reach, from)
			from = 0
			for row := range rows {
				if !yield(row) {
					return
				}
				if row.leads(ns, era) && row.name.Key < lowest() {
					from = row.revision - 1 - row.sharing.lead.revisions
					break
				}
			}
		}
	}
}

func (r *Row) leads(ns memory.Namespace, era rekey.Era) bool {
	return r.sharing != nil && r.sharing.lead.revisions > 0 && r.sharing.lead.era == era && r.name.Namespace == ns
}
