package sim

import (
	"strings"

	"github.com/lanternway/lethe/internal/wire"
)

const patternsSearched Case = "renames of one owner whose disks were searched"

// searchForPatterns wants no disk to have the owners that a migration spells out.
// Their records have the names too, but only a pattern has them as JSON. A cluster that
// began at an older store version may keep them until its floor is raised, and a pass later.
func (w *world) searchForPatterns(spec *wire.Migration) {
	if spec.To.Owner == nil || strings.HasSuffix(*spec.To.Owner, "{owner}") {
		return
	}
	w.count(patternsSearched)
	for _, m := range w.machines {
		for _, pattern := range []wire.Pattern{spec.From, spec.To} {
			if text := string(wire.JSON(pattern)); m.holds(text) {
				w.fail("%s holds %s, which no erase of that owner would take away", m.name, text)
			}
		}
	}
}
