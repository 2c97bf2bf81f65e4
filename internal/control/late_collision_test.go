package control_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

func TestACollisionAfterTheOrderToMoveRollsARekeyBack(t *testing.T) {
	g := genesis(3, 3, 3)
	g.StoreVersion = memory.LateCollisions
	c := found(t, g)
	held := grant("new", 2)
	held.Lease.Versions.Store = memory.LateCollisions
	c.ok(held)
	c.ok(start("m", 2))
	for i := range c.shards {
		c.report(c.follow(i, true))
	}
	c.settle(0, 1)
	c.wantMigration(wire.Preparing, "")

	repaired := &c.shards[2]
	repaired.Index++
	repaired.Migration.Collision = &wire.Collision{Reason: "it has both fields"}
	c.report(repaired)
	if order := c.View().Orders.Migration; order.Phase != wire.Audit || !order.Collided {
		t.Fatalf("the order is %s", wire.JSON(order))
	}
	c.settle()
	status := c.wantMigration(wire.RolledBack, "")
	if err := control.VerifyRollback(status.Report); err != nil || !strings.Contains(*status.Refusal, "it has both fields") {
		t.Errorf("the status is %s: %v", wire.JSON(status), err)
	}
}
