package barrier

import "github.com/lanternway/lethe/internal/base/memory"

// maxLentLooks bounds the rows that a View reads for HasOtherThread, since a lifetime of store version 5 does not list its own.
const maxLentLooks = 10_000

// HasOtherThread reports whether the live lifetime that store version 5 gives a record has another which Regroup would part from it.
func (o *Owner) HasOtherThread(record memory.Name, origin memory.Namespace) (has, known bool) {
	threads := o.Names.Threads(true)
	homeOf := func(name memory.Name) memory.Namespace {
		if home, ok := threads.Home(name, origin); ok {
			return home
		}
		return origin
	}
	home := homeOf(record)
	o.RowsBetween(Anywhere, Newest, o.lifetime(origin).first-1, func(row *Row) bool {
		if row.name.Namespace != record.Namespace && (Live{row: row}).Shares(&origin) && homeOf(row.name) != home {
			_, fate := o.Judge(row)
			has = fate == Alive
		}
		o.budget.rows++
		return !has && o.budget.rows <= maxLentLooks
	})
	return has, has || o.budget.rows <= maxLentLooks
}
