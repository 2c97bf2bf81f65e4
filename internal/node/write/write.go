// Package write takes a request that writes from its arrival at a shard's leader to its answer.
//
// Its way into the log is the list of stages in stages.go. Once it has applied, batch.go runs
// its reads, and release.go holds its answer back until it is safe to give.
package write

import (
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A Server is what the writes of all of a node's shards share.
type Server struct {
	Loop  sched.Loop
	Clock *clock.Agreement
	Store *packed.Store
	Reads *read.Server
	// Leaving says that the node is about to stop, and so takes on no batch that reads.
	Leaving bool
	// Uncarried adds up that of the writes which wait in the logs.
	Uncarried int
}

// A Log is what writes need of their replica.
type Log interface {
	State() *shard.State
	// Tenure returns the term in which the replica leads, or zero, and when it last began to.
	Tenure() (term uint64, since time.Duration)
	// Route returns a refusal unless the replica leads, has applied all that earlier leaders
	// logged, and has logged no split that takes the place away.
	Route(place memory.Hash, now time.Duration) *wire.Response
	// Redirection sends a caller on to the leader.
	Redirection() *wire.Response
	// MayHavePassed reports whether a read may have been served after a time, here or by an earlier leader.
	MayHavePassed(memory.Time) bool
	// Propose appends an entry, unless the replica cannot commit it now.
	Propose(e *wire.Entry, now time.Duration, p Proposer) bool
	// AwaitLast calls then once the last entry of some kinds is over, or reports that none waits in the log.
	AwaitLast(among func(wire.EntryKind) bool, then func()) (found bool)
	// Confirm calls done once a read that arrived at a time may be served here, or cannot be.
	Confirm(arrived time.Duration, done func(leads bool))
	// Stop ends the node if err is not nil.
	Stop(err error)
}

// A Proposer hears what becomes of its entry.
type Proposer interface {
	// Reads reports whether Before must be called just before the entry applies.
	Reads() bool
	Before()
	// Applied gets nil if the term ended first. The entry may then still apply.
	Applied(*shard.Outcome)
}

// A Gate is the stages that the node's load decides.
type Gate interface {
	// Pace may have bulk work wait.
	Pace(w *Write, now time.Duration) Verdict
	// Borrow may have touches and derived puts wait for disk space.
	Borrow(w *Write, now time.Duration) Verdict
	// Admit asks whether there is room. No earlier attempt has applied, or waits in the log.
	Admit(w *Write, now time.Duration) Verdict
	// Leave says that a write is no longer in the log, or waits for its owner instead.
	Leave(w *Write, applied bool)
}

// A Caller is the request that a Write belongs to.
type Caller interface {
	// Answer may be called from any goroutine.
	Answer(*wire.Response)
	// Renew logs a renewal, and calls done with nil once all of it has applied.
	Renew(r *shard.Renewal, now time.Duration, done func(refusal *wire.Response))
}

// A Shard is one replica's writes. It belongs to the loop, but for MayMissDue.
type Shard struct {
	*Server
	log      Log
	gate     Gate
	rows     *read.Shard
	evidence *evidence.Shipper

	logged    logged
	early     []*early
	answering map[requestID]bool    // the batches that read and write, from their proposal to their answer
	holds     map[memory.Hash]*hold // by the owner's place
	looking   map[string][]*Write   // the owners with a look on disk under way, and the writes for their next
}

// NewShard returns a Shard with no write under way.
func (s *Server) NewShard(log Log, gate Gate, rows *read.Shard, shipper *evidence.Shipper) *Shard {
	sh := &Shard{Server: s, log: log, gate: gate, rows: rows, evidence: shipper, answering: map[requestID]bool{}, holds: map[memory.Hash]*hold{}}
	sh.logged.ids = map[requestID]struct{}{}
	sh.looking = map[string][]*Write{}
	sh.Review()
	return sh
}

// Answering reports whether a change of leader would cost a batch its reads.
func (s *Shard) Answering() bool { return len(s.answering) > 0 }

// A requestID is a request's id at its owner's place.
type requestID struct{ place, id memory.Hash }

// A Write is one attempt at a request that writes.
type Write struct {
	*read.Request
	Caller Caller
	Body   []byte      // the request, as it is logged
	Place  memory.Hash // the owner's, as of this pass through the stages
	// Uncarried is the most that its puts may store beyond its Body. The Gate sets it.
	Uncarried int

	shard *Shard
	entry wire.Entry // as far as this pass has made it

	// What earlier passes have found out.
	looked     bool // for what its puts replace
	cold       bool // memory could not tell
	found      wire.Look
	followed   bool          // it has waited for the import before it
	previewed  bool          // its reads, while the present was unsure
	unshowable *memory.Error // why they cannot be answered

	awaitedTarget bool // for an erase of its owner

	refusal   *memory.Error // that its entry stands for
	stoodIn   bool          // so what was logged before it has applied
	term      uint64        // in which it was logged
	readErase bool
	hidAt     time.Duration // when its erase was applied
	followers []func()      // wait until its entry is over

	// The state just before its entry, if it also reads.
	state    *shard.State
	snapshot packed.Snapshot
	note     evidence.Note // that the backup target must have before it is answered
}

// New returns a Write that has yet to Run.
func (s *Shard) New(req *read.Request, body []byte, caller Caller) *Write {
	return &Write{Request: req, Caller: caller, Body: body, shard: s}
}

func (w *Write) wire() *wire.Request { return &w.Request.Request }

func (w *Write) id() requestID { return requestID{w.Place, w.ID} }
