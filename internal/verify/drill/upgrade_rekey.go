package drill

import (
	"cmp"
	"context"

	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// openRekey starts one so slow that it is still moving rows when the floor rises.
func (u *upgrade) openRekey(ctx context.Context) (*wire.MigrationStatus, error) {
	u.newest++
	rekey, err := u.startRekey(ctx, u.newest, max(u.world.Records()/50, 1), workload.Keys, workload.Namespaces, workload.Everything)
	if err == nil {
		u.say("A re-key of %s to %s is %s.", inWords(rekey.From), inWords(rekey.To), rekey.State)
	}
	return rekey, err
}

// crashAndRollBack kills the upgraded nodes just after the raise, and then rolls back the re-key
// that began below it. The fleet writes and erases throughout.
func (u *upgrade) crashAndRollBack(ctx context.Context, rekey *wire.MigrationStatus) error {
	upgraded, back := u.cluster.Nodes[:u.Nodes-1], u.beginIncident("kill-all", check.Crash)
	if err := cmp.Or(kill(upgraded...), start(upgraded...)); err != nil {
		return err
	}
	u.say("Every upgraded node is killed and started again.")
	if _, err := u.follow(ctx, rekey.Name, wire.Moving, wire.Moved, wire.Refused); err != nil && rekey.State != wire.Refused {
		return err
	}
	if back(); rekey.State == wire.Refused {
		return nil
	}
	rekey, err := u.rollBack(ctx, rekey.Name, false)
	if err == nil {
		u.say("The re-key is rolled back: %s restored, %d left out as erased.", count(rekey.Restored, "row"), rekey.LeftOutErased)
	}
	return err
}
