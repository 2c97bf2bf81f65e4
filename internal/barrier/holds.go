package barrier

import "github.com/lanternway/lethe/internal/memory"

// maxProbed bounds the rows that Holds looks at, since it runs while an entry applies.
const maxProbed = 64

// Holds reports whether an erase of the namespace would cover a live record. It is
// not sure if it gave up among dead rows.
func (o *Owner) Holds(ns memory.Namespace) (holds, sure bool) {
	probed := 0
	for row := range o.Rows(o.Names.Reach(ns, true), Newest) {
		if _, fate := o.Judge(row); fate == Alive && o.Names.current.reaches(ns, row.name) {
			return true, true
		}
		if probed++; probed == maxProbed {
			return false, false
		}
	}
	return false, true
}
