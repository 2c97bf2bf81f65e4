package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Past answers for a name that comes from a file. Nobody knows when the name
// was current, so it stands for every record that has ever had it.
type Past []step

// Past returns the migrations, oldest first.
func (h *History) Past() Past {
	if h == nil {
		return nil
	}
	return h.all
}

// Names returns n, and every other name of each record that has had it.
func (p Past) Names(n memory.Name) []memory.Name {
	names, walked := []memory.Name{n}, map[crossing]bool{}
	for i, s := range p {
		if s.Side(n) != Neither {
			names = p.appendNames(p.appendNames(names, n, i, walked), n, i+1, walked)
		}
	}
	return p.appendNames(names, n, len(p), walked)
}

// A crossing is a walk's way through one step. A second walk that comes to it would find nothing new.
type crossing struct {
	step     int
	name     memory.Name
	backward bool
}

// appendNames adds those of the record that was called n before step i.
func (p Past) appendNames(names []memory.Name, n memory.Name, i int, walked map[crossing]bool) []memory.Name {
	add := func(name memory.Name) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	again := func(c crossing) bool {
		before := len(walked)
		walked[c] = true
		return len(walked) == before
	}
	for at, earlier := i-1, n; at >= 0; at-- {
		if side, twin, ok := p[at].pair(earlier); ok && again(crossing{at, earlier, true}) {
			break
		} else if ok && side == New {
			add(twin)
			earlier = twin
		} else if ok && p[at].state != wire.NewNames {
			add(twin)
		}
	}
	for at := i; at < len(p); at++ {
		// On the side New, the step gave the name to another record.
		if side, twin, ok := p[at].pair(n); ok && (side == New || again(crossing{at, n, false})) {
			break
		} else if ok {
			if add(twin); p[at].state == wire.NewNames {
				n = twin
			}
		}
	}
	return names
}
