package node

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Nodes that were taken for lost would go on serving what their successors have erased, and taking puts that
// those lack. So each node keeps looking at the backup target for another cluster's restore. While it hears
// no leader of the control group, which would bar it, it also looks for repairs of its shards.
// After a start it serves only once it has looked, or the target has had vettingPatience to answer.

const lookForSuccessorEvery = 2 * time.Second

var (
	errRestoredElsewhere = memory.Errorf(memory.Unavailable, "another cluster has been restored from this one's backup target, or is being restored; "+
		"use that one. If its restore was abandoned, run `lethe backup stop --target-lost` here")
	errUnlooked          = memory.Errorf(memory.Unavailable, "the node has just started, and is asking the backup target whether it has been replaced; try again")
	errRepairedElsewhere = memory.Errorf(memory.Unavailable, "a repair has given the shard to another replica, as the backup target shows; use the nodes that were not named as lost")
)

type succession struct {
	restored atomic.Bool // another cluster has the target of the stream
	unlooked atomic.Bool // the first look is still awaited

	stream wire.Stream
	busy   bool
	lookAt time.Duration

	patientUntil time.Duration // with the first look
}

func (n *Node) awaitFirstLook() {
	view := n.view.Load()
	if view == nil || view.Orders.Backup.Stream.ID == 0 {
		return
	}
	n.succession.unlooked.Store(true)
	n.succession.patientUntil = n.host.Elapsed() + vettingPatience
}

// refusalIfReplaced may be called from any goroutine.
func (s *shardGroup) refusalIfReplaced() *memory.Error {
	if s.node.succession.restored.Load() {
		return errRestoredElsewhere
	}
	if begun := s.repairsBegun.Load(); begun != 0 && begun > s.Shown().Repaired().Count {
		return errRepairedElsewhere
	}
	return nil
}

// lookForSuccessor runs on each tick.
func (n *Node) lookForSuccessor(now time.Duration) {
	c, view := &n.succession, n.view.Load()
	if view == nil {
		return
	}
	order := &view.Orders.Backup
	stream := order.Stream
	if stream != c.stream {
		c.stream = stream
		c.restored.Store(false)
	}
	if stream.ID == 0 || now >= c.patientUntil {
		c.unlooked.Store(false)
	}
	if stream.ID == 0 || c.busy || now < c.lookAt {
		return
	}
	c.busy = true
	tenure, shards := backup.Unknown, n.shardsInDoubt(stream, now)
	n.atTarget(stream.Location, order.Identity, func(b backup.Bucket) (err error) {
		tenure, err = backup.TenureOf(b, stream.ID)
		for i := 0; i < len(shards) && err == nil; i++ {
			err = shards[i].lookForRepair(b)
		}
		return err
	}, func(_ error, now time.Duration) {
		c.busy, c.lookAt = false, now+lookForSuccessorEvery
		if stream == c.stream {
			n.noteTenure(tenure)
		}
		c.unlooked.Store(false)
	})
}

// noteTenure lets the node serve again only if the claim has been given back.
func (n *Node) noteTenure(tenure backup.Tenure) {
	switch restored := &n.succession.restored; {
	case tenure == backup.Current:
		restored.Store(false)
	case tenure == backup.Replaced && !restored.Swap(true):
		n.cfg.Logger.Warn("the node serves nothing", "cause", errRestoredElsewhere.Message)
	}
}

// A shardInDoubt may have been repaired without this replica.
type shardInDoubt struct {
	shard *shardGroup
	watch *backup.Watch
}

func (n *Node) shardsInDoubt(stream wire.Stream, now time.Duration) (shards []shardInDoubt) {
	if heardAt := n.checkIn.heardAt; heardAt != 0 && now-heardAt < lookForSuccessorEvery {
		return nil
	}
	for _, g := range n.groups {
		if s, ok := g.machine.(*shardGroup); ok && s.state.Journal().Stream == stream && s.refusalIfReplaced() == nil {
			shards = append(shards, shardInDoubt{s, s.state.Watch(s.state.Journal())})
		}
	}
	return shards
}

// lookForRepair runs off the loop.
func (d shardInDoubt) lookForRepair(b backup.Bucket) error {
	begun, err := d.watch.RepairsBegun(b)
	if err == nil && begun > d.watch.Repairs {
		d.shard.repairsBegun.Store(begun)
	}
	return err
}
