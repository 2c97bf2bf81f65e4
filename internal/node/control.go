package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/node/upkeep"
	"github.com/lanternway/lethe/internal/wire"
)

// A controlGroup joins package controller to this node's replica of the control group.
type controlGroup struct {
	*group
	controller *controller.Controller
}

func (n *Node) openControl(roster wire.Roster) error {
	c := new(controlGroup)
	c.controller = controller.New(controller.Config{
		Self: n.cfg.ID, Loop: n.loop, Logger: n.cfg.Logger, Random: n.random,
		StoreVersion: n.cfg.StoreVersion, ErrBelowWindow: n.errBelowWindow(),
		ReplaceAfter: n.cfg.ReplaceAfter, ShardBytes: n.cfg.ShardBytes, MeasureEvery: upkeep.MeasureEvery,
		Secure: n.cfg.Secure, BackupKeys: n.cfg.BackupKeys.IDs(),
	}, c)
	c.group = n.newGroup(wire.ControlGroup, c)
	if err := c.start(roster, n.syncer.DiskCurrent); err != nil {
		return err
	}
	n.control = c
	n.meetPeers()
	return nil
}

func (c *controlGroup) apply(raw *raftpb.Entry, mark func(kv.Batch)) (applied, error) {
	var e wire.Entry
	if err := codec.Decode(raw.GetData(), &e); err != nil {
		return applied{}, err
	}
	b := c.node.store.Batch()
	replies, err := c.controller.Apply(b, raw.GetIndex(), &e)
	if err != nil {
		return applied{}, discard(b, err)
	}
	mark(b)
	if err := b.Commit(); err != nil {
		return applied{}, err
	}
	state := c.controller.State()
	return applied{replies: replies}, c.node.learn(state.Tick(), state.View())
}

func (c *controlGroup) load(r kv.Reader) error { return c.controller.Load(r) }

func (c *controlGroup) clear(b kv.Batch) error { return b.Commit() }

func (c *controlGroup) snapshot() kv.Snapshot { return c.node.keys.Snapshot() }

func (c *controlGroup) spans(kv.Reader) []kv.Span { return []kv.Span{layout.Control()} }

func (c *controlGroup) lead(now time.Duration) { c.controller.Lead(now) }

func (n *Node) takePassedCall(from wire.NodeID, call *wire.Passed, now time.Duration) {
	switch reply := n.relay.Take(from, call); {
	case reply == nil:
	case n.control == nil || n.control.replica.Leader(now) != n.cfg.ID:
		reply(wire.JSON(wire.Reply{Err: errNotLeader, Leader: n.controlLeader(now)}))
	default:
		n.HandleAs(access.Standing(call.Standing), call.Frame, wire.ReplyFunc(reply))
	}
}

// The rest make it a controller.Group.

func (c *controlGroup) Leading() bool                         { return c.replica.Leading() }
func (c *controlGroup) Ready() bool                           { return c.replica.Ready() }
func (c *controlGroup) Leader(now time.Duration) wire.NodeID  { return c.replica.Leader(now) }
func (c *controlGroup) NoteTerm(now time.Duration)            { c.noteTerm(now) }
func (c *controlGroup) Present(now time.Duration) memory.Time { return c.node.clock.Present(now) }
func (c *controlGroup) BelowWindow() bool                     { return c.node.belowWindow() }
func (c *controlGroup) Nonce() uint64                         { return c.node.nonce() }

func (c *controlGroup) LeadsSince() time.Duration {
	_, since := c.replica.Tenure()
	return since
}

func (c *controlGroup) Log(e *wire.Entry, now time.Duration, done func([]wire.Reply, bool)) bool {
	return c.propose(e, now, proposal{done: func(result *applied) {
		if result == nil {
			done(nil, false)
		} else {
			done(result.replies, true)
		}
	}})
}

func (c *controlGroup) AtTarget(task *wire.Task, work func(backup.Bucket) error, done func(error, time.Duration)) {
	c.node.atTarget(task.Target.Location, task.Identity, work, done)
}

func (c *controlGroup) Roster() *wire.Roster { return &c.replica.Roster }

func (c *controlGroup) TellKeysSaved(leader wire.NodeID, saved *wire.KeysSaved) {
	c.node.send(leader, wire.KeysSavedTopic, wire.ControlGroup, saved)
}

func (c *controlGroup) TellTrial(voter wire.NodeID, topic wire.Topic, trial *wire.Trial) {
	c.node.send(voter, topic, wire.ControlGroup, trial)
}

func (c *controlGroup) AskPeersToProbe() {
	if view := c.node.view.Load(); view != nil {
		c.node.tellNeighbours(wire.ProbeAskTopic, &view.Orders.Backup)
	}
}

func (c *controlGroup) PeerProbedAt() time.Duration { return c.node.reach.peerProbedAt }

func (c *controlGroup) NewSigningKey() wire.SigningKey {
	key := make(wire.SigningKey, wire.SigningKeyBytes)
	c.node.host.Random(key)
	return key
}

func (c *controlGroup) Genesis() *wire.Genesis {
	n := c.node
	genesis := &wire.Genesis{
		Members: n.cfg.Founders, Control: n.identity.Control, Shards: n.cfg.Shards,
		LeaseTicks:   wire.Tick((n.cfg.LeasePeriod + wire.TickPeriod - 1) / wire.TickPeriod),
		StoreVersion: n.cfg.StoreVersion,
	}
	n.host.Random(genesis.Hasher.Key[:])
	return genesis
}
