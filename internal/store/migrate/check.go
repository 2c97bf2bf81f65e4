package migrate

import (
	"cmp"

	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// check counts the rows to move and those in the way. It also deletes dead
// rows, so that none lies under a new name when that comes into use.
func (p pass) check(o *barrier.Owner, from uint64) uint64 {
	return o.Visit(o.All(from), func(row *barrier.Row) {
		live, alive := o.Reap(row)
		if !alive {
			return
		}
		var problem string
		switch p.mapping.Side(live.Name()) {
		case rekey.New:
			problem = "its name fits the new layout already"
		case rekey.Old:
			p.ToMove++
			_, _, problem = Translate(p.mapping, live.Name(), live.Value())
		case rekey.Neither:
		}
		if problem = cmp.Or(problem, Strands(p.mapping, live.Ancestors())); problem == "" && p.strict {
			problem = Takes(p.mapping, o.Names, append(live.Ancestors(), live.Name())...)
		}
		if problem != "" {
			p.object(o, row, problem)
		}
	})
}

func (p pass) object(o *barrier.Owner, row *barrier.Row, reason string) {
	if p.Collisions++; p.Collision == nil {
		p.Collision = &wire.Collision{Row: wire.RowRef{Place: o.Place(), Revision: row.Revision()}, Reason: reason}
	}
}
