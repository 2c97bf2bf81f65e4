package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// SettledSince returns the era since which no migration can have changed a name in or below a
// namespace. That era is Open while one still can.
func (h *History) SettledSince(ns memory.Namespace) Era {
	if !h.renamesRows() {
		return 0
	}
	for i, s := range slices.Backward(h.rows) {
		_, leaves := s.from.matchLabels(ns, new(bindings))
		if _, enters := s.to.matchLabels(ns, new(bindings)); leaves || enters {
			return min(openEra(i)+1, h.Era())
		}
	}
	return 0
}
