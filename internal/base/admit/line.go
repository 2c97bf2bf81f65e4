package admit

import "time"

// A Line is a Gate's queue as one owner's work of one class finds it.
type Line struct {
	Waited       time.Duration // by the owner's oldest
	TenantWaited time.Duration // by the tenant's
	Owners       int           // of the tenant, that wait for a turn
	Others       int           // waiters that are not the owner's
}

// Line returns the one that such work would join.
func (g *Gate) Line(w Work) (line Line) {
	if !g.Crowded() {
		return line
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	owner, now := g.ownerOf(&w), g.config.Now()
	defer g.review(owner)
	if first := owner.oldest(); first != nil {
		line.Waited = now - first.since
	}
	if first := owner.parent.oldest(); first != nil {
		line.TenantWaited = now - first.since
	}
	line.Owners, line.Others = len(owner.parent.ready), g.root.waiting-owner.waiting
	return line
}
