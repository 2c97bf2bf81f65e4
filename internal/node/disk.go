package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/durable"
	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// disk is the node as its Syncer sees it.
type disk struct{ node *Node }

func (d disk) Save(key, value []byte) error { return d.node.save(key, value) }
func (d disk) Sync() error                  { return d.node.keys.Sync() }

func (d disk) StartSync(done func(now time.Duration)) {
	d.node.host.Sync(func(err error) {
		d.node.stop(err)
		d.node.run(done)
	})
}

func (n *Node) openSyncer(witness durable.Witness, view *wire.View) error {
	return n.read(func(r kv.Reader) error {
		found := durable.Examine(r, witness, n.cfg.Clues)
		n.held = found.DiskCurrent && view != nil && !n.inWindow(view)
		n.syncer = durable.NewSyncer(disk{n}, witness, found, n.random.Uint64())
		if !found.DiskCurrent {
			return n.forgetUnserved()
		}
		return nil
	})
}

// startSyncer runs once every replica has noted whether it must rejoin.
func (n *Node) startSyncer() error {
	if err := n.checkWitness(); err != nil {
		return err
	}
	n.cfg.Logger.Info("node opened", "disk_known_current", n.syncer.DiskCurrent, "groups", len(n.groups))
	n.warnIfBelowWindow()
	n.beginVetting()
	n.awaitFirstLook()
	return n.syncer.Start()
}

// ErrBehindWitness stops a node that has no peer to bring back what its disk has lost.
var ErrBehindWitness = errors.New("the store lacks writes that this node has confirmed: it is damaged, or an old copy")

// checkWitness deals with a disk that its witness contradicts.
func (n *Node) checkWitness() error {
	if !n.syncer.DiskBehind {
		return nil
	}
	if slices.ContainsFunc(n.groups, n.isSoleVoter) {
		return ErrBehindWitness
	}
	n.cfg.Logger.Warn("the store is behind its witness, so it is damaged or an old copy; catching up from the peers")
	return nil
}

var errUncountedSnapshot = fmt.Errorf("%w: the store's manifest had a bad record, and below store floor %d nothing shows whether that has dropped a snapshot",
	kv.ErrCorrupt, memory.CountedSnapshots)

// checkManifest refuses a store that may have lost a snapshot without a trace. A node that never had a peer has installed none.
func (n *Node) checkManifest(view *wire.View) error {
	if !n.cfg.BadManifest || view == nil {
		return nil
	}
	uncounted := view.Orders.Fences.Store < memory.CountedSnapshots
	if uncounted && len(view.Map.Members) > 1 {
		return errUncountedSnapshot
	}
	return nil
}

// DiskStalled reports whether a sync has taken so long that the node gives way as a leader.
// It is safe for concurrent use, since the loop too waits for such a disk in the end.
func (n *Node) DiskStalled() bool {
	return n.syncer.SyncingFor(n.host.Elapsed()) >= replica.StalledSync
}

// noteStall tells the operator.
func (n *Node) noteStall() {
	was := n.stalled
	if n.stalled = n.DiskStalled(); n.stalled != was {
		n.cfg.Logger.Warn("the disk's syncs have stalled, or resumed", "stalled", !was)
	}
}

// syncWait returns how long syncs take now, unless there has been none for a while.
func (n *Node) syncWait(now time.Duration) time.Duration {
	if wait, known := n.syncer.Wait(now-health.SilentAfter, now); known {
		return wait
	}
	return health.Unknown
}
