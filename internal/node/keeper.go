package node

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/node/upkeep"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is the node, its groups and its shards as package upkeep sees them.

func (n *Node) openKeeper() {
	c := &n.cfg
	n.keeper = upkeep.New(upkeep.Config{
		ID: c.ID, Disk: c.Disk, NewDisk: c.NewDisk, PurgeWithin: c.PurgeWithin, DigestEvery: c.DigestEvery, ReplaceAfter: c.ReplaceAfter,
		LogEntries: c.LogEntries, Cores: c.Cores, CacheBytes: c.CacheBytes, ShardBytes: c.ShardBytes, CPUOf: c.CPUOf,
		Loop: n.loop, Clock: &n.clock, Random: n.random, Keys: n.keys, Store: n.store, Pacer: n.pacer, Logger: c.Logger,
	}, kept{n})
}

// kept is an upkeep.Node.
type kept struct{ n *Node }

func (k kept) Map() *wire.Map                   { return k.n.knownMap() }
func (k kept) Load(key []byte, value any) error { return k.n.loadJSON(key, value) }
func (k kept) Save(key []byte, value any) error { return k.n.save(key, wire.JSON(value)) }
func (k kept) UseSpace(bytes int)               { k.n.space.NoteLogged(bytes) }
func (k kept) Purged()                          { k.n.space.Purged() }
func (k kept) AfterSync(then func())            { k.n.syncer.AfterSync(true, then) }

func (k kept) Migration() *wire.MigrationOrder {
	if view := k.n.view.Load(); view != nil {
		return view.Orders.Migration
	}
	return nil
}

func (k kept) Peer(id wire.NodeID, now time.Duration) upkeep.Peer {
	p := k.n.peer(id)
	return upkeep.Peer{HeardAt: p.heardAt, MailAt: k.n.mail.LastMail(id), Silent: now-p.heardAt > health.SilentAfter, MayLag: k.n.health.Peer(id).MayLag(now)}
}

func (k kept) Neighbours() []wire.NodeID { return k.n.peers.neighbours }

func (k kept) Lost(id wire.NodeID) bool { return k.n.isLost(id) }

func (k kept) Send(to wire.NodeID, topic wire.Topic, group wire.GroupID, body codec.Codable) {
	k.n.send(to, topic, group, body)
}

func (k kept) Space() upkeep.Space {
	return upkeep.Space{Spare: k.n.space.Spare(), OverBudget: k.n.space.OverBudget(), NeedsRoom: k.n.reads.NeedsRoom.Load()}
}

func (k kept) Scrub(now, mayTake time.Duration, done func()) {
	k.n.writer.Scrub(now, mayTake, func() {
		k.n.reads.Purge()
		done()
	})
}

func (k kept) Staged() []wire.Range {
	places := k.n.transfers.receiver.Holds()
	for _, g := range k.n.groups {
		if in := g.snapshots.incoming; in != nil && g.id != wire.ControlGroup {
			places = append(places, in.places)
		}
	}
	return places
}

func (k kept) KeepCopies(worth func(wire.GroupID, time.Duration) bool) {
	k.n.transfers.sender.Keep(worth)
}

func (k kept) AtTarget(location string, known wire.TargetIdentity, work func(backup.Bucket) error, done func(error, time.Duration)) {
	k.n.atTarget(location, known, work, done)
}

func (k kept) BackupOrder() *wire.BackupOrder {
	if view := k.n.view.Load(); view != nil {
		return &view.Orders.Backup
	}
	return new(wire.BackupOrder)
}

func (k kept) IdentifiedAt() time.Duration { return k.n.reach.identifiedAt }

func (k kept) Lapsed() {
	if k.n.control != nil {
		k.n.control.controller.DoubtSavedKeys()
	}
}

func (k kept) Outvoted() { k.n.suspectClone() }

func (k kept) SeesClone() bool { return k.n.reach.suspectAt != 0 }

func (k kept) Stop(err error) bool {
	k.n.stop(err)
	return k.n.err != nil
}

// Replica implements upkeep.Group.
func (g *group) Replica() *replica.Replica { return g.replica }

// LogDigest implements upkeep.Group.
func (g *group) LogDigest(now time.Duration) {
	g.propose(&wire.Entry{Kind: wire.DigestEntry}, now, proposal{done: func(*applied) {}})
}

var _ upkeep.Shard = (*shardGroup)(nil)

// Log implements upkeep.Shard.
func (s *shardGroup) Log(e *wire.Entry, now time.Duration, done func(*shard.Outcome, time.Duration)) bool {
	return s.chore(e, now, new(bool), func(result *applied) {
		if result == nil {
			done(nil, 0)
		} else {
			done(&result.Outcome, result.took)
		}
	})
}
