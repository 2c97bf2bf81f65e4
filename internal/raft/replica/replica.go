// Package replica is one node's part in one Raft group.
//
// It wraps etcd's Raft with what that library leaves out: elections and leader
// leases that run on real time (promise.go, campaign.go, leader.go), and a safe return from
// a disk that may be an old copy (rejoin.go, sideline.go), both through changes of membership
// (roster.go, move.go). An idle group costs no timer and no message of its own,
// because liveness rides on the nodes' heartbeats, and it sleeps through those (sleep.go).
package replica

import (
	"fmt"
	"io"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// BeatEvery is how often a node sends its heartbeats and calls Tick.
const BeatEvery = 100 * time.Millisecond

// Env is the node as a replica sees it.
type Env interface {
	// Send sends a letter about this group.
	Send(to wire.NodeID, topic wire.Topic, body codec.Codable)
	// SendRaft sends a Raft message. A MsgSnap still lacks its data.
	SendRaft(m *raftpb.Message)
	// AfterSync calls f once all log writes so far are durable, in the order asked.
	// wrote says that there are new ones. f may be nil.
	AfterSync(wrote bool, f func())
	// Prepare takes the committed entries, and reports whether Apply may have the first now. If not, the
	// node has applied some itself and called NoteApplied, or calls Advance later. Apply may follow Settle without it.
	Prepare(entries []*raftpb.Entry) bool
	// Settle ends all applying that Prepare has begun. It may call NoteApplied.
	Settle()
	// Apply adds a committed entry's effects to the batch and commits it.
	// It calls mark on the batch last.
	Apply(entry *raftpb.Entry, mark func(kv.Batch)) error
	// Preload reads the stored entries from lo up to hi off the loop, and then calls done on it.
	Preload(lo, hi uint64, done func())
	// Tired reports whether enough has been applied for one call of Advance.
	Tired() bool
	// Install replaces the state with that of the snapshot last stepped. It calls
	// mark on the batch after which that is certain, and done when it is over.
	Install(mark func(kv.Batch), done func()) error
	// RosterChanged says that the replica has other peers.
	RosterChanged()
	// Lost reports whether a node has been declared lost.
	Lost(id wire.NodeID) bool
	// Spared says that the replica rejoins without a member's answer.
	Spared(absentee wire.NodeID)
	// Sidelines returns those that stand in the node's map, which reaches the disk before any later write.
	Sidelines() *wire.Sidelines
	// Ruling returns those that stood at some time since the control group has known of the node's generation, or nil.
	Ruling() *wire.Sidelines
	// Fenced reports whether the node heeds no binary below a store version.
	Fenced(memory.Version) bool
	// Jitter returns a random duration below limit.
	Jitter(limit time.Duration) time.Duration
}

// Config describes a replica.
type Config struct {
	Self        wire.NodeID
	Group       wire.GroupID
	wire.Roster           // to begin with, unless the store has one; the replica keeps it current
	DiskCurrent bool      // the disk is known to be as the last process left it
	Held        bool      // such a replica asks as if it rejoined, but changes nothing until Rejoin
	QuorumReads bool      // take no leader lease
	Thrift      *Thrift   // the node's; without one, every append leaves at once
	Budget      *Budget   // the node's; without one, only Raft's bounds hold
	Sleepers    *Sleepers // the node's; without them, it never sleeps
}

// A Replica belongs to its node's loop. Only ServesAt and Follows are safe elsewhere.
type Replica struct {
	Config
	Preferred wire.NodeID   // as the leader
	Destined  []wire.NodeID // the voters that it is to have, once a move is over
	Answering bool          // some request that a change of leader would spoil
	Syncing   time.Duration // how long the node's running sync has taken
	// Sturdier tells the peers that have lately been far less sick than this node. It is nil if this one has not been.
	Sturdier func(wire.NodeID) bool
	Health   Health
	Unable   bool // the node can serve nothing, as without an agreed time

	env   Env
	store kv.Store
	log   *raftlog.Log

	raft       *raft.RawNode // nil until a rejoining replica has heard from every voter
	rejoin     *rejoin       // nil once the log is known to be current
	election   election
	invitation invitation
	settling   *settling
	backers    map[wire.NodeID]time.Duration // until when, in a straw poll
	leader     *leadership                   // nil unless Raft leads
	leaving    bool
	installing bool // a snapshot, until it is synced; Raft's work waits meanwhile
	behind     bool // the last Advance left committed entries for the next
	probing    bool // an empty append may be Raft's way to find where a follower's log ends
	holding    bool // Thrift has it on its list

	forgotUntil time.Duration // a promise that it no longer knows of may run until then
	spoiltTerm  uint64        // in which it holds a vote that may have been forgotten
	canvassing  int           // elections in which its requests for votes, or its vote, wait for a sync

	synced    uint64          // the log's end at the latest sync
	committed []*raftpb.Entry // that are yet to be applied
	chase     chase

	// Its part in the Budget.
	taken     int // bytes of appends, since the last advance
	backlog   int
	withheld  *raftpb.Message // the latest acknowledgement
	inLine    bool
	feedsUpTo uint64 // Raft may read the stored entries below this for an append

	servesUntil atomic.Int64
	signpost    signpost
	nap         atomic.Pointer[nap] // nil unless it sleeps
}

// Open loads a replica from the store, or starts an empty one.
func Open(cfg Config, env Env, store kv.Store, now time.Duration) (*Replica, error) {
	l, err := raftlog.Open(store, cfg.Group, cfg.Roster)
	if err == nil {
		err = l.DropUnsendable()
	}
	if err != nil {
		return nil, err
	}
	r := &Replica{Config: cfg, Preferred: l.Header.Roster.Voters[0], env: env, store: store, log: l}
	r.Roster, r.chase = l.Header.Roster, chase{reachedAt: longAgo}
	if cfg.Budget != nil {
		l.Cache = &cfg.Budget.cache
	}
	r.forgetPromises(now)
	if cfg.DiskCurrent && l.Header.Vouched && cfg.Held {
		r.rejoin = &rejoin{round: uint64(env.Jitter(never)), held: true}
		return r, nil
	}
	if cfg.DiskCurrent && l.Header.Vouched {
		return r, r.startRaft()
	}
	return r, r.beginRejoin()
}

var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func (r *Replica) startRaft() (err error) {
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.Self),
		Storage:                   pacedLog{r.log, r},
		Applied:                   r.log.Applied(),
		AsyncStorageWrites:        true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		// mayChange allows one change at a time. Raft cannot read ours, and would drop the one that ends a swap.
		DisableConfChangeValidation: true,
		// Only a leader with work to do ticks, so these pace its probes and end a
		// transfer that hangs.
		HeartbeatTick:            1,
		ElectionTick:             int(outOfTouchAfter / BeatEvery),
		MaxSizePerMsg:            maxAppendBytes,
		MaxInflightMsgs:          512,
		MaxInflightBytes:         8 << 20,
		MaxCommittedSizePerReady: applyStepBytes,
		Logger:                   quiet,
	})
	return err
}

func (r *Replica) saveHeader() error {
	b := r.store.Batch()
	r.log.SaveHeader(b)
	r.env.AfterSync(true, nil)
	return b.Commit()
}

// Log returns the replica's log.
func (r *Replica) Log() *raftlog.Log { return r.log }

// Close ends the replica's part in its group.
func (r *Replica) Close() {
	r.Wake()
	r.env.Settle()
	r.raft, r.rejoin, r.leader, r.election, r.committed = nil, nil, nil, election{}, nil
	r.withheld, r.settling = nil, nil
	r.account()
	r.publish()
}

// Peers returns the other members.
func (r *Replica) Peers() []wire.NodeID {
	return slices.DeleteFunc(r.Members(), func(id wire.NodeID) bool { return id == r.Self })
}

// Term returns the replica's Raft term.
func (r *Replica) Term() uint64 {
	if r.raft == nil {
		return r.log.Header.Term
	}
	return r.raft.BasicStatus().GetTerm()
}

// Tick runs the replica's timers.
func (r *Replica) Tick(now time.Duration) error {
	r.Wake()
	switch {
	case r.leader != nil:
		r.tickLeader(now)
	case r.raft != nil:
		r.tickFollower(now)
	}
	if r.rejoin != nil {
		return r.tickRejoin(now)
	}
	return nil
}

// Step takes a peer's Raft message.
func (r *Replica) Step(m *raftpb.Message, now time.Duration) {
	r.Wake()
	if r.raft == nil || r.installing || r.ignores(wire.NodeID(m.GetFrom())) || r.fromEarlierStint(m) || !r.admits(m, now) || !r.affords(m) {
		return
	}
	r.step(m, now)
}

func (r *Replica) step(m *raftpb.Message, now time.Duration) {
	deposed := r.leader != nil && m.GetType() == raftpb.MsgAppResp && m.GetTerm() > r.leader.term
	r.probing = r.probing || m.GetType() == raftpb.MsgHeartbeatResp || m.GetReject()
	if m.GetType() == raftpb.MsgAppResp {
		r.acknowledged(m, now)
	}
	_ = r.raft.Step(m) // refuses only what no member sends
	r.noteRole(now)
	if deposed {
		// A returning replica asked for a new term. The followers' promises are
		// to this node, so it alone can be elected at once.
		r.election.campaignAt = now
	}
}

// SnapshotSent tells Raft how sending a snapshot ended.
func (r *Replica) SnapshotSent(to wire.NodeID, delivered bool) {
	status := raft.SnapshotFailure
	if delivered {
		status = raft.SnapshotFinish
	}
	r.raft.ReportSnapshot(uint64(to), status)
}

// Advance does all that Raft has ready: it sends, writes the log and applies.
// But a follower that is far behind catches up over many calls, or its node would
// miss the heartbeats of the groups that it leads.
func (r *Replica) Advance(now time.Duration) error {
	r.Wake()
	defer r.account()
	r.behind = false
	if err := r.applyCommitted(true, now); err != nil {
		return fmt.Errorf("group %d: %w", r.Group, err)
	}
	for r.submitIfDue(); r.raft != nil && !r.installing && r.raft.HasReady(); r.submitIfDue() {
		r.noteRole(now)
		var requests []*raftpb.Message // for votes
		for _, m := range r.raft.Ready().Messages {
			var err error
			switch {
			case m.GetTo() == raft.LocalAppendThread:
				err = r.append(m)
			case m.GetTo() == raft.LocalApplyThread:
				r.committed = append(r.committed, m.GetEntries()...)
				err = r.applyCommitted(true, now)
			case m.GetType() == raftpb.MsgVote:
				requests = append(requests, m)
			case !r.holdInvitation(m, now):
				r.send(m, now)
			}
			if err != nil {
				return fmt.Errorf("group %d: %w", r.Group, err)
			}
		}
		if requests != nil {
			r.canvass(requests, now)
		}
	}
	r.probing = false
	r.invite(now)
	return r.vouchIfCaughtUp()
}

// Behind reports whether Advance has left work undone.
func (r *Replica) Behind() bool { return r.behind }

// send calls no entry committed before this replica has synced it. Two followers
// are a majority for Raft, but one of them may since have come back on an old
// disk, and it relies on finding in the leader's log all that it helped to commit.
// Nor does it before it has applied the entry: after a split, others could then elect
// a leader for owners whom this one still serves.
func (r *Replica) send(m *raftpb.Message, now time.Duration) {
	if known := min(r.synced, r.log.Applied()); m.GetCommit() > known {
		m.Commit = new(known)
	}
	if !r.onlyAnnouncesCommit(m) && !answersClaim(m) && !r.hold(m, now) {
		r.env.SendRaft(m)
	}
}

// onlyAnnouncesCommit picks the empty appends that Raft sends after each commit,
// which would double the messages. Followers serve no reads, so they can learn of
// it from the next append or heartbeat.
func (r *Replica) onlyAnnouncesCommit(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp && len(m.GetEntries()) == 0 && !r.probing
}

func (r *Replica) append(m *raftpb.Message) error {
	// The responses are the acknowledgements and votes, ours to ourselves included.
	respond := func(wrote bool) {
		last := r.log.Last().Index
		r.env.AfterSync(wrote, func() {
			r.synced = last
			r.deliver(m.GetResponses())
		})
	}
	voted := m.Term != nil && (m.GetTerm() != r.log.Header.Term || m.GetVote() != r.log.Header.Vote)
	var err error
	if voted {
		r.log.Header.Term, r.log.Header.Vote = m.GetTerm(), m.GetVote()
		err = r.saveHeader()
	}
	if voted && m.GetVote() != raft.None && m.GetVote() != uint64(r.Self) {
		r.awaitOwnVote()
	}
	if snapshot := m.GetSnapshot(); snapshot != nil && err == nil {
		at := wire.LogPosition{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
		r.installing = true
		err = r.env.Install(func(b kv.Batch) { r.log.Restart(b, at) }, func() {
			r.env.AfterSync(true, func() { r.installing = false })
			respond(false)
		})
	}
	if err == nil {
		err = r.adoptPremises(m.GetEntries())
	}
	if len(m.GetEntries()) > 0 && err == nil {
		b := r.store.Batch()
		if r.log.Append(b, m.GetEntries()); r.leader == nil {
			r.log.Detach(len(m.GetEntries()))
		}
		err = b.Commit()
	}
	if !r.installing && len(m.GetResponses()) > 0 { // it has none if only the commit index is new
		respond(len(m.GetEntries()) > 0)
	}
	return err
}

// deliver passes on the messages that have waited for a sync.
func (r *Replica) deliver(messages []*raftpb.Message) {
	for _, m := range messages {
		switch {
		case r.raft == nil: // closed
		case wire.NodeID(m.GetTo()) != r.Self:
			if r.markStint(m); m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
				r.acknowledge(m)
			} else {
				r.env.SendRaft(m)
			}
		case m.GetType() == raftpb.MsgPreVoteResp && r.election.campaigns == 0:
			// It has promised while its own pre-vote waited for a sync.
		default:
			_ = r.raft.Step(m) // Raft takes its own responses
		}
	}
}
