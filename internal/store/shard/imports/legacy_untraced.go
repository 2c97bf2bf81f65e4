package imports

import "github.com/lanternway/lethe/internal/base/memory"

// Below store floor 6 a cluster did not note all that should keep a later line out: an expired line that it
// skipped, an extension of an imported thread, or, for a restore, a line's deadline. It then knows just what a cluster
// knows that never had the line. So content from that time comes in only on the operator's word.

// checkTraced is for a copy that would be saved.
func (im *Import) checkTraced(c *candidate) *memory.Error {
	until := im.rules.UntracedUntil
	if until == 0 || !c.bringsContent() || c.Line.MayRevive {
		return nil
	}
	born, _ := c.Line.PutBetween(im.entry.Time)
	if min(born, c.Line.UpdatedAt) > until.Add(ClockError) {
		return nil
	}
	return memory.Errorf(memory.Conflict, "the memory may have been put before %s, and until then this cluster may have taken imports below store floor 6, "+
		"which did not note all that expired or was replaced. If no such import had this memory, or you accept that it comes back, say so with --may-revive (may_revive)", until)
}
