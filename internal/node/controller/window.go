package controller

import (
	"fmt"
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

// withdrawLowerRaise reports whether it has logged that withdrawal. It goes first and alone,
// since any tick or report may end the raise's drain, after which its fence cannot be undone.
func (c *Controller) withdrawLowerRaise(now time.Duration) bool {
	call := c.state.WithdrawLowerRaise()
	if call == nil {
		return false
	}
	e := wire.JSONEntry(wire.CommandEntry, wire.Command{Calls: []wire.Call{*call}})
	e.Time = c.group.Present(now)
	c.inFlight = c.group.Log(e, now, func([]wire.Reply, bool) {
		c.inFlight = false
		c.Loop.At(now, c.submitNext)
	})
	return c.inFlight
}

// refuseNewerBackup drops the plan for a backup from above the store floor, since it was made and checked by the rules of this floor.
func refuseNewerBackup(task *wire.Task, result wire.TaskResult) (wire.TaskResult, error) {
	if result.Plan == nil || result.Plan.Fences.Store <= task.Floor {
		return result, nil
	}
	return wire.TaskResult{}, fmt.Errorf("the backup's cluster had a store floor of %[1]d, and this one has %[2]d; upgrade every node, "+
		"run `lethe floor raise --fleet store %[1]d`, and restore again", result.Plan.Fences.Store, task.Floor)
}
