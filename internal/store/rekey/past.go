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
	names := []memory.Name{n}
	for i, s := range p {
		if s.Side(n) != Neither {
			names = p.appendNames(p.appendNames(names, n, i), n, i+1)
		}
	}
	return p.appendNames(names, n, len(p))
}

// appendNames adds those of the record that was called n before step i.
func (p Past) appendNames(names []memory.Name, n memory.Name, i int) []memory.Name {
	add := func(name memory.Name) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	earlier := n
	for _, s := range slices.Backward(p[:i]) {
		if side, twin, ok := s.pair(earlier); ok && side == New {
			add(twin)
			earlier = twin
		} else if ok && s.state != wire.NewNames {
			add(twin)
		}
	}
	for _, s := range p[i:] {
		if side, twin, ok := s.pair(n); ok && side == New {
			break // the step gave the name to another record
		} else if ok {
			if add(twin); s.state == wire.NewNames {
				n = twin
			}
		}
	}
	return names
}
