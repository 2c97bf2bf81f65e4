// Package controller runs the control group on one of its voters. The leader gathers calls
// and reports, plans moves and splits, and logs them with one command in flight at a time.
package controller

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/wire"
)

// A Group is this node's replica of the control group.
type Group interface {
	Leading() bool
	// Ready reports whether it leads, and has applied all that earlier leaders committed.
	Ready() bool
	Leader(now time.Duration) wire.NodeID
	Roster() *wire.Roster
	// LeadsSince returns when a leader took over.
	LeadsSince() time.Duration
	// NoteTerm ends the commands of a term that is over.
	NoteTerm(now time.Duration)
	// Log reports whether the entry was proposed. If so, done follows, also if the term ends first.
	Log(e *wire.Entry, now time.Duration, done func(replies []wire.Reply, applied bool)) bool
	Confirm(arrived time.Duration, done func(leads bool))
	// Rule answers a node's question.
	Rule(to wire.NodeID, ruling *wire.Ruling)

	Present(now time.Duration) memory.Time
	MayHavePassed(memory.Time) bool
	BelowWindow() bool
	Genesis() *wire.Genesis
	NewSigningKey() wire.SigningKey
	// Nonce tells one attempt at the backup target from every other.
	Nonce() uint64
	// AtTarget runs work off the loop, and then done on it.
	AtTarget(task *wire.Task, work func(backup.Bucket) error, done func(err error, now time.Duration))
	TellKeysSaved(leader wire.NodeID, saved *wire.KeysSaved)
	TellTrial(voter wire.NodeID, topic wire.Topic, trial *wire.Trial)
	// AskPeersToProbe has the neighbours try the backup target, and PeerProbedAt is when one last said that it can use it.
	AskPeersToProbe()
	PeerProbedAt() time.Duration
	AskAboutPulse(voter wire.NodeID, pulse memory.Time)
	// Outvoted says that most voters miss what this node has sent to the target.
	Outvoted()
}

// Config is what a Controller needs of its node.
type Config struct {
	Self   wire.NodeID
	Loop   sched.Loop
	Logger *slog.Logger
	Random *rand.Rand

	StoreVersion   memory.Version
	ErrBelowWindow *memory.Error
	ReplaceAfter   time.Duration
	ShardBytes     uint64
	MeasureEvery   time.Duration // how often shards report their loads
	Secure         bool          // the cluster has TLS
	BackupKeys     []string      // the ids of this node's
}

// ErrStarting refuses a call to a cluster that has not been founded.
var ErrStarting = memory.Errorf(memory.Unavailable, "the node has not joined a cluster yet; a new cluster needs all its nodes up once")

// A Controller belongs to its node's loop.
type Controller struct {
	Config
	group   Group
	state   *control.Machine
	answers sharedAnswers // of that state

	next     wire.Command // the leader's own part of it
	queue    control.Queue
	dated    map[*wire.Call]struct{} // the calls with a not-after time, until their reply
	urgent   bool                    // more is waiting than some renewals, which can wait for a tick
	inFlight bool
	ordering bool // the latest command has moves
	leadOwed bool // a round of lead was put off for the command in flight
	raising  bool // into the window
	tickAt   time.Duration
	splitAt  time.Duration
	planner  planner
	speed    speedometer
	naming   []waitingCall // the first is having its turn

	tasks, pulses runner
	retakes       retakes
	savedKeys     savedKeys
	canvasses     []*pulseCanvass
	savedSettings []byte // that the target is known to have

	questions []question
	returns   map[wire.NodeID]comeback
	recalled  map[wire.NodeID]time.Duration // since when each has been due for a lift, though it is not well

	// What only the leader knows, from check-ins.
	heardAt map[wire.NodeID]time.Duration
	leaders map[wire.GroupID]wire.NodeID   // the latest that each group has had
	leading map[wire.NodeID][]wire.GroupID // at each node's last check-in
	loads   map[wire.GroupID]wire.ShardLoad
	reports map[wire.NodeID]wire.NodeReport // the latest, with only its losses, troubles and certificates
	wellAt  map[wire.NodeID]time.Duration   // see noteWell
	keys    map[wire.NodeID]uint64          // the revision that each has

	backupKeys map[wire.NodeID]keyReport

	trial    *trial // or nil
	givesWay bool   // see trials.go
}

// New returns a Controller that has yet to Load its state.
func New(cfg Config, group Group) *Controller {
	return &Controller{
		Config: cfg, group: group, answers: sharedAnswers{}, dated: map[*wire.Call]struct{}{},
		heardAt: map[wire.NodeID]time.Duration{}, wellAt: map[wire.NodeID]time.Duration{}, reports: map[wire.NodeID]wire.NodeReport{},
		leaders: map[wire.GroupID]wire.NodeID{}, leading: map[wire.NodeID][]wire.GroupID{}, loads: map[wire.GroupID]wire.ShardLoad{},
		keys: map[wire.NodeID]uint64{}, backupKeys: map[wire.NodeID]keyReport{}, returns: map[wire.NodeID]comeback{},
		recalled: map[wire.NodeID]time.Duration{}, savedKeys: savedKeys{others: map[wire.NodeID]wire.KeysSaved{}},
	}
}

// Load reads the state, at a start or after a snapshot.
func (c *Controller) Load(r kv.Reader) (err error) {
	clear(c.answers)
	c.state, err = control.Load(r, c.StoreVersion)
	return err
}

// Apply takes a committed entry.
func (c *Controller) Apply(b kv.Batch, index uint64, e *wire.Entry) ([]wire.Reply, error) {
	clear(c.answers)
	return c.state.Apply(b, index, e)
}

// State returns what has been applied.
func (c *Controller) State() *control.Machine { return c.state }

// Lead does a leader's periodic work.
func (c *Controller) Lead(now time.Duration) {
	c.raiseIntoWindow(now)
	c.orderSplits(now)
	c.planMoves(now)
	c.watchMigration(now)
	if c.leadOwed = c.inFlight; c.leadOwed {
		return
	}
	if c.state.View() == nil {
		c.next.Found, c.urgent = c.group.Genesis(), true
	}
	if c.next.Found != nil && c.next.Found.StoreVersion >= memory.SignedProofs || c.state.WantsSigningKey() {
		c.next.SigningKey, c.urgent = c.group.NewSigningKey(), true
	}
	c.runTasks(now)
	c.orderSidelines(now)
	if now >= c.tickAt {
		c.next.Tick, c.urgent = true, true
		c.tickAt = max(c.tickAt, now-wire.TickPeriod/2) + wire.TickPeriod
	}
	c.submit(now)
}

func (c *Controller) submit(now time.Duration) {
	if c.inFlight || !c.urgent && c.group.Leading() || c.withdrawLowerRaise(now) {
		return
	}
	replies := c.queue.Fill(&c.next, c.state)
	c.next.Moves = c.state.SafeMoves(&c.next)
	c.ordering = len(c.next.Moves) > 0
	e := wire.JSONEntry(wire.CommandEntry, c.next)
	e.Time = c.group.Present(now)
	questions := c.questions
	c.next, c.questions, c.urgent = wire.Command{}, nil, c.queue.Len() > 0
	c.inFlight = c.group.Log(e, now, func(results []wire.Reply, applied bool) {
		if applied {
			c.rule(questions)
		}
		for i, reply := range replies {
			if !applied {
				reply(wire.Reply{Err: write.ErrUnknown})
			} else {
				results[i].Migration = c.withPass(results[i].Migration, c.Loop.Now())
				results[i].Key = c.withNodes(results[i].Key)
				reply(results[i])
			}
		}
		c.inFlight = false
		c.Loop.At(now, c.submitNext)
	})
	if !c.inFlight {
		for _, reply := range append(replies, c.queue.Drain()...) {
			c.redirect(now, reply)
		}
	}
}

// submitNext follows a command. Callers can keep one in flight for ever, and lease
// time and the backup target's tasks must not wait for a gap.
func (c *Controller) submitNext(now time.Duration) {
	if c.leadOwed && c.group.Ready() {
		c.Lead(now)
	} else {
		c.submit(now)
	}
}
