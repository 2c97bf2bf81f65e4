package barrier

import "github.com/lanternway/lethe/internal/base/kv/layout"

// Convert packs the owner's keyed rows, newest first, while the batch lasts. It returns
// what Visit does. The erase state has the cursor, so each row is in one layout at any time.
func (o *Owner) Convert() (next uint64) {
	if o.state.Keyed() == 0 {
		return 0
	}
	o.state.BeginPacking()
	next = o.Visit(o.scan(layout.RowPart, o.state.Keyed(), 0), func(row *Row) {
		if live, alive := o.Reap(row); alive {
			o.remove(row)
			o.state.Unpacked = row.revision - 1
			o.schedule(row, live.expiresAt)
			o.store(row)
		}
	})
	o.state.Unpacked = next
	o.Save()
	return next
}
