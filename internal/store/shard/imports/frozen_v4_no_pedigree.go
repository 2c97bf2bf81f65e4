package imports

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Frozen, as frozen_v4.go says.
//
// A line from below store floor 4 has no pedigree. Its content was put at some time from
// its created_at to its updated_at. It is judged by the latest, and refused if that matters.

var errNoPedigree = memory.Errorf(memory.Conflict, "the memory was written below store floor %d, so nothing shows that this line is not a touch or a re-key of content "+
	"that has been erased, ended or replaced here"+orForce, memory.MendedVersion)

// earliestContent is when a line's content was put at the earliest.
func earliestContent(line *wire.Line) memory.Time {
	if p := line.Pedigree; p != nil && p.WrittenAt != 0 {
		return p.WrittenAt
	}
	return cmp.Or(line.CreatedAt, line.UpdatedAt)
}

// latestLiveContent is when a live record without a pedigree got its content at the latest. An edit
// left only the time at which its row was stored, which a line without origin is not held to.
func (c *candidate) latestLiveContent() memory.Time {
	if c.Line.Record == (memory.Hash{}) {
		return c.live.Header().UpdatedAt
	}
	return max(c.live.Header().UpdatedAt, c.live.MovedAt())
}

// mayBeOlderContent reports whether a line that would be saved as a put would stay out as a touch.
func (im *Import) mayBeOlderContent(c *candidate) bool {
	line, last, earliest := c.Line, c.imported, earliestContent(c.Line)
	mayBeTouch := earliest < line.UpdatedAt || line.UpdatedAt == 0
	switch {
	case line.Pedigree.WrittenAt == 0 && im.mayHaveExported(c) && (mayBeTouch || line.First != memory.Hash{}):
		return true
	case c.isIntact() && c.hasSameSource() && (len(line.Clusters) <= 1 || earliest >= c.live.Header().CreatedAt):
		return false
	case c.alive && im.pedigreeOf(c.live).WrittenAt == 0 && earliest <= c.latestLiveContent():
		return true
	case line.Pedigree.WrittenAt != 0, !mayBeTouch:
		return false
	case c.alive:
		return max(c.live.Header().UpdatedAt, im.pedigreeOf(c.live).WrittenAt) >= earliest
	}
	// A source that has had imports may have gone back to older content.
	mayResume := c.hasSameSource() && len(line.Clusters) <= 1 && im.ranOut(last)
	return im.isErased(c, earliest) || last != nil && last.UpdatedAt >= earliest && !mayResume
}
