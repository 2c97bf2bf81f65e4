package controller

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// besideUpgrade are the operator's calls that the upgrade itself may need. Its raise ends only once
// the backup target has the fence, and that target may be lost.
var besideUpgrade = []wire.Verb{
	wire.JoinNode, wire.DrainNode, wire.UndrainNode, wire.RemoveNode, wire.DeclareDestroyed,
	wire.CreateKey, wire.RevokeKey, wire.SetTarget, wire.StopBackups,
}

// awaitsWindow reports whether a call must wait, since an older version's rules would decide it.
func (c *Controller) awaitsWindow(call *wire.Call) bool {
	return call.Verb.Administers() && !slices.Contains(besideUpgrade, call.Verb) && c.state.StoreFloor() < c.StoreVersion.OldestFloor()
}

// raiseIntoWindow has the leader log that raise, once it is due.
func (c *Controller) raiseIntoWindow(now time.Duration) {
	if call := c.state.RaiseIntoWindow(); call != nil && !c.raising && c.group.Ready() {
		c.raising = true
		c.Logger.Warn("every node runs this binary, so the store floor rises; there is no way back", "from", c.state.StoreFloor(), "to", call.Version)
		c.enqueue(call, now, func(wire.Reply) { c.raising = false })
	}
}
