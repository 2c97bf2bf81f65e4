// Package upkeep is the work that a node does of its own accord: sweeps, re-keys, conversions, purges,
// backups, increments, digests, trimming logs and measuring shards. One admit.Pacer says how much time it gets.
//
// All of it belongs to the node's loop, unless a method says otherwise.
package upkeep

import (
	"cmp"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/node/space"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// moment is how long work waits before it looks again.
const moment = 25 * time.Millisecond

// Config is a node's settings, which node.Config explains, and the parts of it that upkeep uses.
type Config struct {
	ID                                     wire.NodeID
	PurgeWithin, DigestEvery, ReplaceAfter time.Duration
	LogEntries, Cores                      int
	CacheBytes                             int64
	Disk, ShardBytes                       uint64
	NewDisk                                bool                            // as in node.Config
	CPUOf                                  func(work func()) time.Duration // likewise

	Loop   sched.Loop
	Clock  Clock
	Random *rand.Rand
	Keys   kv.Store
	Store  *packed.Store
	Pacer  *admit.Pacer
	Logger *slog.Logger
}

// A Clock tells the agreed present, or zero.
type Clock interface {
	Present(now time.Duration) memory.Time
}

// A Node is what upkeep asks of the rest of its node.
type Node interface {
	Map() *wire.Map
	Migration() *wire.MigrationOrder // or nil
	Lost(wire.NodeID) bool
	Neighbours() []wire.NodeID // that share a group with it
	Peer(id wire.NodeID, now time.Duration) Peer
	Send(to wire.NodeID, topic wire.Topic, group wire.GroupID, body codec.Codable)

	Space() Space
	// UseSpace counts rows that are about to be logged against what the replicas can spare.
	UseSpace(bytes int)
	// Purged says that a pass has freed what it could.
	Purged()
	// Load leaves the value as it is if the key has none. Both use JSON.
	Load(key []byte, value any) error
	Save(key []byte, value any) error
	AfterSync(then func())
	// Scrub calls done once the store has no row that is deleted or lapsed now. It is late after mayTake.
	Scrub(now, mayTake time.Duration, done func())

	// Staged returns the places of the snapshots that are arriving.
	Staged() []wire.Range
	// KeepCopies ends the snapshots that are being sent, unless they are worth their files.
	KeepCopies(worth func(group wire.GroupID, openedAt time.Duration) bool)
	// AtTarget runs work off the loop, and then done on it.
	AtTarget(location string, known wire.TargetIdentity, work func(backup.Bucket) error, done func(err error, now time.Duration))
	BackupOrder() *wire.BackupOrder
	// IdentifiedAt returns when such work last found that the target is no copy, or zero if any has failed since.
	IdentifiedAt() time.Duration
	// Lapsed says that the target has turned out to lack increments.
	Lapsed()
	// Outvoted says that most nodes miss what this one has sent to the target.
	Outvoted()
	// SeesClone reports whether it has been outvoted, and has not found its peers' target since.
	SeesClone() bool
	// Stop ends the node if err is not nil, and reports whether it has ended.
	Stop(err error) bool
}

// A Peer is what a node knows of another.
type Peer struct {
	HeardAt, MailAt time.Duration // when it last answered a heartbeat, and sent anything
	Silent          bool
	MayLag          bool // it has lately been silent, or behind in some shard
}

// Space is the state of a node's disk.
type Space struct {
	Spare      uint64 // zero if it is full
	OverBudget bool   // rewrites wait for room
	NeedsRoom  bool   // and have done so for a while
}

// A Group is what upkeep asks of any Raft group.
type Group interface {
	Replica() *replica.Replica
	// TrimLimit is the last entry that no receiver of a snapshot needs.
	TrimLimit() uint64
	LogDigest(now time.Duration)
	// OpenState returns the state as of now, in the form that all replicas share.
	OpenState() Pieces
}

// Pieces are read off the loop. Next overwrites what it has returned.
type Pieces interface {
	Next() (piece []byte, more bool)
	Close() error
}

// A Shard is what it asks of those that hold memories.
type Shard interface {
	State() *shard.State
	// Tenure returns the term in which the replica leads, or zero, and when it last began to.
	Tenure() (term uint64, since time.Duration)
	// OldestProposal returns the time of the first entry that it has yet to apply as the leader, or memory.LastTime.
	OldestProposal() memory.Time
	// HoldStill calls look while a snapshot of the store would agree with State.
	HoldStill(look func())
	// Claim returns the places that the replica holds or is about to.
	Claim() (wire.Range, bool)
	// Log proposes an entry, unless it is nil or cannot be committed now. Done gets nil
	// if the term ends first, and otherwise how long the entry took to evaluate.
	Log(e *wire.Entry, now time.Duration, done func(_ *shard.Outcome, work time.Duration)) bool
	// Space tells whether the voters' disks have room.
	Space() *space.Replica
}

// A Keeper is one node's upkeep.
type Keeper struct {
	cfg       Config
	node      Node
	startedAt time.Duration
	replicas  []*Replica    // by id
	awake     []*Replica    // those of them that do not sleep
	served    atomic.Uint64 // requests

	sweeper rota
	mover   mover
	purger  purger
	gauges  gauges

	sender        sender
	corroborators corroborators
	bookmark      bookmark
	watermarks    watermarks
	bundler       bundler
	deliveries    deliveries

	copying int // shards that it is backing up or restoring
	hashing int // digests under way
}

// New returns a Keeper without replicas.
func New(cfg Config, node Node) *Keeper {
	return &Keeper{cfg: cfg, node: node, startedAt: cfg.Loop.Now(), sweeper: rota{chore: admit.Sweep}, mover: mover{rota: rota{chore: admit.Rekey}}}
}

// A Replica is the upkeep of one group.
type Replica struct {
	keeper *Keeper
	id     wire.GroupID
	group  Group
	shard  Shard // nil for the control group

	digests  digests
	trimming trimming

	// Of a shard:
	meter            meter
	sweeping         sweeping
	conversion       conversion
	batches          [admit.Chores]int // entries in the log
	atDeadRow        bool              // which a migration's check must pass through the log
	askAboutPurgesAt time.Duration
	copying          bool
	copyAt           time.Duration
	owing            owing
	watermark        watermark
}

// NewReplica returns one that is left alone until Add.
func (k *Keeper) NewReplica(id wire.GroupID, group Group, shard Shard) *Replica {
	return &Replica{keeper: k, id: id, group: group, shard: shard}
}

// Add takes on a replica that has opened.
func (k *Keeper) Add(r *Replica) {
	i, _ := k.index(r.id)
	k.replicas, k.awake = slices.Insert(k.replicas, i, r), append(k.awake, r)
	k.purger.noteNewReplica(r.id)
}

// Remove forgets one.
func (k *Keeper) Remove(r *Replica) {
	same := func(other *Replica) bool { return other == r }
	k.replicas, k.awake = slices.DeleteFunc(k.replicas, same), slices.DeleteFunc(k.awake, same)
}

func (k *Keeper) index(id wire.GroupID) (int, bool) {
	return slices.BinarySearchFunc(k.replicas, id, func(r *Replica, id wire.GroupID) int { return cmp.Compare(r.id, id) })
}

func (k *Keeper) replica(id wire.GroupID) *Replica {
	if i, ok := k.index(id); ok {
		return k.replicas[i]
	}
	return nil
}

func shardsAmong(replicas []*Replica) iter.Seq[*Replica] {
	return func(yield func(*Replica) bool) {
		for _, r := range replicas {
			if r.shard != nil && !yield(r) {
				return
			}
		}
	}
}

// Tick runs on every beat.
func (k *Keeper) Tick(now time.Duration) {
	k.boundLongLogs()
	k.measureIfDue(now)
	k.measureRoom(now)
	k.shareOutRekey(now)
	k.tickPurge(now)
	k.tickIncrements(now)
}

// Turn logs the batches that are due. It runs in every turn of the loop.
func (k *Keeper) Turn(now time.Duration) {
	k.moveRows(now)
	k.sweepRows(now)
}

// Tick runs on every beat.
func (r *Replica) Tick(now time.Duration) {
	if r.group.Replica().Ready() {
		if r.shard != nil {
			r.askAboutPurges(now)
			r.startCopying(now)
		}
		r.proposeDigestIfDue(now)
	}
	r.keeper.node.Stop(r.trim(now))
}

func (r *Replica) send(to wire.NodeID, topic wire.Topic, body codec.Codable) {
	r.keeper.node.Send(to, topic, r.id, body)
}
