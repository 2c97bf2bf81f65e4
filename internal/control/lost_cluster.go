package control

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkVouching is the leader's, before it logs the call.
func (m *Machine) checkVouching() *memory.Error {
	if m.floors.Store.Version >= memory.PlainVersion {
		return nil
	}
	return memory.Errorf(memory.NeedsFloor, "below store floor %d a restored cluster answers no receipt of the lost one; raise the floor first", memory.PlainVersion)
}

// vouchForLostCluster takes the operator's word that the disks of all clusters before this one are gone.
func (m *Machine) vouchForLostCluster() *memory.Error {
	switch b, r := &m.backups, m.backups.Restore; {
	case r == nil || r.State != wire.Restored:
		return memory.Errorf(memory.Conflict, "this cluster has not been restored, so it stands for no lost one; to vouch for one node, give its id")
	case r.Rehearsal:
		return memory.Errorf(memory.Conflict, "this cluster is only a rehearsal, and the original answers for its own disks")
	case b.Order.LostDestroyed == 0:
		b.order(func(o *wire.BackupOrder) { o.LostDestroyed = m.time })
	}
	return nil
}
