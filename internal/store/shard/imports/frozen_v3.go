package imports

import (
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// Frozen, as frozen_v4.go says.

// judgeAsVersion3 is how a copy applies below store floor 4.
// It takes updated_at for the time of the content, and any difference for an edit.
func (im *Import) judgeAsVersion3(c *candidate) wire.Verdict {
	if c.Lifetime.Deadline <= im.entry.Time {
		return wire.LineExpired
	}
	im.identify(c)
	live, alive := im.owner.Alive(c.names[0])
	switch {
	case alive && im.isSameWrite(c, live):
		return im.judgeEdit(c, live)
	case im.isErased(c, c.Line.UpdatedAt):
		return wire.LineErased
	case c.ours, c.returned, c.wasSaved(), c.Line.Former.Imported >= earliestWrite(c.Line.UpdatedAt), alive && !c.supersedes(live):
		return wire.LineChanged
	case im.isCapped(c):
		return wire.LineExpired
	}
	return wire.LineSaved
}

// supersedes reports whether a line that has not been saved before is newer than a live record.
func (c *candidate) supersedes(live barrier.Live) bool {
	return c.hasSameSource() && live.Revision() == c.imported.SavedAs || c.Line.UpdatedAt > live.Header().UpdatedAt
}
