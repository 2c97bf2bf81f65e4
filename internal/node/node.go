// Package node is a storage node without its I/O: it routes requests and peers'
// mail to the replicas of many Raft groups, and syncs and beats once for all.
//
// Everything runs on one loop, which the Host provides, except reads and long runs of writes. Package
// server hosts a Node on real clocks, sockets and disks, and package sim hosts
// the same code on simulated ones.
package node

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node/apply"
	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/node/durable"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/node/rounds"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/node/space"
	"github.com/lanternway/lethe/internal/node/upkeep"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/node/writeback"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// TickEvery is how often a host must call Tick if it does not go by NextTick.
const TickEvery = 25 * time.Millisecond

// Config describes a node.
type Config struct {
	ID wire.NodeID
	// Founders are the cluster's first nodes. Each of them is given the same ones,
	// though their addresses may change between runs.
	Founders []wire.Member
	// A node that joined later has its own address instead, and the members that it
	// has heard of, by id.
	Address   string
	Contacts  []wire.Member
	Seeds     []string // where the operator says that some members are now
	ClusterID string   // of the cluster that it joined
	// Disk changes whenever the node starts on a new store, unless it has deleted the last one itself. Zero is unknown.
	Disk uint64
	// NewDisk says that the store began empty under an id that may have had another.
	NewDisk bool
	// BadManifest says that the store has dropped the end of its list of tables, after a power loss or damage.
	BadManifest bool
	// Boot names this run of the machine, throughout which the Host's elapsed clock goes on. Empty is unknown.
	Boot string
	// OpeningSince is when the process began to open its store, on that clock. Zero is now. Replicas count the promise
	// that they may have forgotten from then, so the process must already have held the node's directory and address.
	OpeningSince time.Duration
	// TrustClocks takes the first agreed time however late it is. See clock.MaxGap.
	TrustClocks bool

	Shards       int           // at founding
	LeasePeriod  time.Duration // at founding
	FoundAfter   time.Duration // of listening for a cluster that runs already
	StoreVersion memory.Version
	QuorumReads  bool          // confirm every read with a quorum, not a leader lease
	LogEntries   int           // applied entries that a group keeps at most; 0 goes by what its replicas lack
	DigestEvery  time.Duration // how often the replicas of a small node compare their state; 0 is an hour
	CacheBytes   int64         // for the owners' tails and caches; 0 is 128 MiB
	PageBytes    int           // of packed rows; 0 is 16 KiB
	ShardBytes   uint64        // above which a shard splits; 0 goes by the disk
	Cores        int           // that the node may use; they bound its long reads and jobs
	LongRun      int           // committed writes from which a shard applies them in a job; 0 is apply.LongRun
	PurgeWithin  time.Duration // how soon dead rows leave the files; 0 is a day
	ReplaceAfter time.Duration // how long a node may be silent; 0 is five minutes
	// It is off because followers then read the disk for each put: 6.2 reads a turn, against 3.8 (journal/segments.md).
	// Turn it on in tests, on some replicas only, as the simulator does. What it catches was not measured.
	AlwaysLooks bool // take no leader's word that a name is new, so that state hashes check it
	// It is off because a short scan costs less than a place on the shelf (journal/long-reads-by-key.md).
	// Turn it on in tests whose namespaces are short, as the simulator does.
	SortsEagerly bool // have every list by key ask for its namespace's sorted keys
	Logger       *slog.Logger
	Observer     Observer // may be nil
	// BeforeLowering may be nil. It sees the exact epochs of a reply that will show lower ones, for the simulator's checker.
	BeforeLowering func(exact *wire.Response, present memory.Time)
	// MarkFloor may be nil. It durably notes the store floor beside the store.
	MarkFloor func(memory.Version) error
	// OpenTarget returns the backup target at a location. It is called off the loop.
	OpenTarget func(location string) (backup.Bucket, error)
	BackupKeys vault.Keys // the one that the target should have comes first
	Secure     bool       // the cluster has TLS, so a new target is plain only on request
	// CPU returns the processor time that the node has used. Without it, the node gathers no leaders.
	CPU func() time.Duration
	// CPUOf runs work, and returns its processor time. Without it, that is all the time that the work has taken.
	CPUOf func(work func()) time.Duration
	// CoreWait may be nil. It returns how long the node's threads have had to wait for a core, on average since its last call.
	CoreWait func() time.Duration
	// Certificates is nil without TLS. It returns those in use, and must not block.
	Certificates func() wire.NodeCertificates
	durable.Clues
}

// A Host is a node's world. Its methods are safe for concurrent use.
type Host interface {
	// Elapsed reads a clock that never goes back and counts pauses.
	Elapsed() time.Duration
	// ElapsedUnderLock is Elapsed for a caller that others may wait for, so a simulation must not pause it.
	ElapsedUnderLock() time.Duration
	// Wall reads the machine's clock, which may be anything.
	Wall() memory.Time
	Random(b []byte)
	// Send never blocks, and may drop the frame.
	Send(to wire.NodeID, address string, frame []byte)
	// SendExpress is Send on a connection that carries no bulk.
	SendExpress(to wire.NodeID, address string, frame []byte)
	// Call sends a frame on another connection than Send does, and never blocks. It calls done at most once, from any goroutine.
	Call(to wire.NodeID, address string, frame []byte, done func(reply []byte, err error))
	// Post runs f on the loop, in order. It never blocks.
	Post(f func())
	// Sync syncs the node's store off the loop, and then posts then. Only the loop calls it, for one sync at a time.
	Sync(then func(error))
	// Go runs f off the loop.
	Go(f func())
}

// A Node is one storage node. Handle is safe for concurrent use; its other
// methods belong to the loop.
type Node struct {
	cfg       Config
	host      Host
	loop      *sched.Scheduler
	keys      kv.Store // for all but the shards' state
	store     *packed.Store
	random    *rand.Rand
	startedAt time.Duration
	leaveBy   time.Duration // in a planned stop, when it waits for batches no longer

	// What reads use, off the loop.
	view      atomic.Pointer[wire.View]
	keyring   atomic.Pointer[access.Keyring]
	shards    atomic.Pointer[map[wire.GroupID]*shardGroup]
	cluster   atomic.Uint64 // from the view's map; zero before the first
	tick      atomic.Uint64 // lease time, as last heard
	clock     clock.Agreement
	reads     *read.Server
	admission admission
	pacer     *admit.Pacer
	delays    delays
	stopped   atomic.Bool

	held       bool // see window.go
	eraseAges  eraseAges
	vetting    vetting
	succession succession
	firstTime  firstTime
	lookout    evidence.Lookout
	reach      targetReach
	vaults     vault.Keeper

	writes         write.Server
	identity       identity
	syncer         *durable.Syncer
	stalled        bool // the disk was, at the last tick
	health         *health.Monitor
	appliers       apply.Pool
	mail           *peers.Office
	peers          neighbourhood
	thrift         replica.Thrift
	round          rounds.Round
	inRound        []*group // whose proposals wait for its end
	hosting        rounds.Host
	budget         *replica.Budget
	inbox          inbox
	lateAt         time.Duration // when a follower that writes wait for will be late
	checkIn        checkIn
	sidelines      sidelines
	relay          controller.Relay
	deltas         deltas
	rest           rest
	keeper         *upkeep.Keeper
	transfers      transfers
	writer         *writeback.Writer
	space          *space.Guard
	waitingReplies int            // bytes, of the reads that wait for room to renew
	installs       uint64         // snapshots that it has switched to
	control        *controlGroup  // nil unless this node votes there
	groups         []*group       // by id
	ids            []wire.GroupID // theirs, for searches
	sleep          sleep
	reports        reports
	dirty          []*group      // those that may have work for Flush
	turnAt         time.Duration // when the work on the loop began
	entryRoom      [4 << 10]byte
	beatAt         time.Duration
	latestPresent  memory.Time // that a read may have had, though the clock has since gone back
	markedFloor    memory.Version
	err            error
}

// Open loads a node from its store, which may be empty or an old copy.
func Open(cfg Config, host Host, keys kv.Store, witness durable.Witness) (*Node, error) {
	cfg.DigestEvery = cmp.Or(cfg.DigestEvery, time.Hour)
	cfg.PurgeWithin = cmp.Or(cfg.PurgeWithin, 24*time.Hour)
	cfg.ReplaceAfter = cmp.Or(cfg.ReplaceAfter, 5*time.Minute)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.CacheBytes = cmp.Or(cfg.CacheBytes, 128<<20)
	store, err := openRows(cfg, keys)
	if err != nil {
		return nil, err
	}
	if cfg.ShardBytes == 0 {
		cfg.ShardBytes = defaultShardBytes(keys, store)
	}
	var seed [32]byte
	host.Random(seed[:])
	n := &Node{cfg: cfg, host: host, keys: keys, store: store, random: rand.New(rand.NewChaCha8(seed)), startedAt: host.Elapsed()}
	n.loop = sched.New(host, n.run)
	n.vaults.Keys, n.vaults.Random = cfg.BackupKeys, host.Random
	n.hosting.Cores = cfg.Cores
	n.reads = read.NewServer(host, store, cfg.CacheBytes, cfg.Cores)
	n.reads.SortsEagerly = cfg.SortsEagerly
	n.appliers = apply.Pool{Loop: n.loop, Store: store, LongRun: cmp.Or(cfg.LongRun, apply.LongRun), Jobs: max(cfg.Cores, 2), AlwaysLooks: cfg.AlwaysLooks}
	n.writes = write.Server{Loop: n.loop, Clock: &n.clock, Store: store, Reads: n.reads}
	n.health = health.NewMonitor(healthNode{n}, cfg.Logger)
	n.openGates()
	n.pacer = admit.NewPacer()
	n.openKeeper()
	n.space = newSpaceGuard(n)
	n.writer = writeback.New(n.loop, store, writerNode{n})
	n.openTransfers()
	n.budget = replica.NewBudget(n.replicationBytes())
	n.keyring.Store(new(access.Keyring))
	n.shards.Store(&map[wire.GroupID]*shardGroup{})

	view, err := n.loadIdentity()
	if err == nil {
		err = n.checkManifest(view)
	}
	if err == nil {
		n.relay = controller.Relay{Self: n.cfg.ID, Incarnation: n.mail.Incarnation(), Loop: n.loop, Send: n.send}
		err = n.openSyncer(witness, view)
	}
	if err == nil {
		err = n.openGenerations()
	}
	if err == nil && view == nil && slices.Contains(n.identity.Control, cfg.ID) {
		err = n.openControl(wire.Roster{Voters: n.identity.Control})
	}
	if err == nil && view != nil {
		err = n.openStored()
	}
	if err == nil && view != nil {
		err = n.useView(view)
	}
	if err == nil {
		err = n.startSyncer()
	}
	if err != nil {
		return nil, err
	}
	n.recallTime()
	return n, nil
}

// Tick runs the node's timers.
func (n *Node) Tick() {
	n.run(func(now time.Duration) {
		if now < n.beatAt {
			return
		}
		n.noteStall()
		n.judgeHealth(now)
		n.wakeForTick(now)
		n.health.Advise(n.sleep.allowed, n.syncer.SyncingFor(now), now)
		for _, g := range n.sleep.awake {
			g.giveWayIfFull(now)
		}
		n.giveWayIfCutFromTarget(now)
		n.saveKeys(now)
		n.gatherLeaders(now)
		n.beatAt = now + replica.BeatEvery - TickEvery/2
		n.keepTime(now)
		n.bookmarkTime(now)
		n.askTargetForTime(now)
		n.vet(now)
		n.lookForSuccessor(now)
		for _, g := range n.sleep.awake {
			g.tick(now)
		}
		n.transfers.tick(now)
		n.dropReplicas(now)
		n.beatAll(now)
		n.keeper.Tick(now)
		n.space.Tick(now)
		n.tellPacer(now)
		n.tickGates(now)
		n.checkInIfDue(now)
		n.relay.Expire(n.controlLeader(now), now)
	})
}

// Flush does the work that events have left: it advances Raft, sends the mail
// and starts a sync. An error means that the node has stopped for good.
func (n *Node) Flush() error {
	n.run(func(now time.Duration) {
		n.appliers.BeginTurn()
		if now >= n.round.EndsAt() {
			n.endRound()
		}
		for more := true; more && n.err == nil; more = len(n.dirty) > 0 {
			for i := 0; i < len(n.dirty) && n.err == nil; i++ {
				n.dirty[i].advance(now)
				n.writer.AwaitRoom()
			}
			n.dirty = n.dirty[:0]
			n.loop.Fire(now)
			n.keeper.Turn(now)
			n.budget.CatchUp(now, func(id wire.GroupID) { n.group(id).touch() })
		}
		if n.err == nil {
			n.writer.AwaitRoom()
			n.writer.Turn(now)
			n.lateAt = n.thrift.Release(now)
			n.flushMail(now)
			n.lull(now)
			n.stop(n.syncer.SyncIfNeeded(n.host.Elapsed()))
		}
	})
	return n.err
}

// NextTick is when the host must next call Tick. It may change at any Flush.
func (n *Node) NextTick() time.Duration {
	at := n.beatAt + TickEvery/2
	if later := at - replica.BeatEvery + calmTickEvery; n.calmUntil(later) {
		at = later
	}
	at = min(at, n.loop.Next(), n.round.EndsAt())
	// Setting an alarm is a system call, so many writes share one time.
	at = min(at, (n.lateAt + time.Millisecond - 1).Truncate(time.Millisecond))
	return at
}

// run is the way into every piece of work on the loop.
func (n *Node) run(f func(now time.Duration)) {
	if n.err != nil {
		return
	}
	defer func() {
		if cause := recover(); cause != nil {
			err, _ := cause.(error)
			if !errors.Is(err, raftlog.ErrUnreadable) {
				panic(cause)
			}
			n.stop(err)
		}
	}()
	n.turnAt = n.host.Elapsed()
	f(n.turnAt)
}

// stop ends the node if err is not nil. A node that cannot trust its disk or its
// state must give no further answer.
func (n *Node) stop(err error) {
	if err != nil && n.err == nil {
		n.err = err
		n.stopped.Store(true)
	}
}

// read runs f on a snapshot of the keys, on the loop.
func (n *Node) read(f func(kv.Reader) error) error {
	snapshot := n.keys.Snapshot()
	err := f(snapshot)
	return cmp.Or(snapshot.Close(), err)
}

func (n *Node) group(id wire.GroupID) *group {
	if i, ok := n.groupIndex(id); ok {
		return n.groups[i]
	}
	return nil
}

func (n *Node) groupIndex(id wire.GroupID) (int, bool) {
	return slices.BinarySearch(n.ids, id)
}

func (n *Node) addGroup(g *group) {
	i, _ := n.groupIndex(g.id)
	n.groups, n.ids = slices.Insert(n.groups, i, g), slices.Insert(n.ids, i, g.id)
	n.sleep.awake, n.sleep.alarms = append(n.sleep.awake, g), slices.Insert(n.sleep.alarms, i, sched.Never)
	n.keeper.Add(g.upkeep)
}

// removeGroup is for one that is awake.
func (n *Node) removeGroup(g *group) {
	i, _ := n.groupIndex(g.id)
	n.groups, n.ids = slices.Delete(n.groups, i, i+1), slices.Delete(n.ids, i, i+1)
	n.sleep.alarms = slices.Delete(n.sleep.alarms, i, i+1)
	n.sleep.awake = slices.DeleteFunc(n.sleep.awake, func(other *group) bool { return other == g })
	n.keeper.Remove(g.upkeep)
	n.reports.noteLeading(g.id, false)
	n.reports.withdraw(g.id)
}
