// Package evidence sends a shard's journal to the backup target, and holds back every answer
// that a restore could still undo: a write's in await.go, and a read's in overdue.go.
package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/wire"
)

// patience is how long a write waits for the backup target before its
// caller is told so.
const patience = 3 * time.Second

// probeNotes is the size of a shipment after one has failed. Notes pile up in an
// outage, and every try reads its own on the loop.
const probeNotes = 16

// Retry is the rest after a failure at the backup target.
const Retry = 500 * time.Millisecond

// A Shard is what a Shipper needs of its replica.
type Shard interface {
	State() *shard.State
	TookOver() time.Duration
	// WritesLate says why the target lacks its increments, or is empty.
	WritesLate(now time.Duration) string
	// AwaitedWrites returns how far a shipment's mark must wait for the shard's increments, or zero.
	AwaitedWrites(*backup.Shipment) memory.Time
	// Expedite sends those, once the target has the shipment's notes. It calls then even if it fails.
	Expedite(upTo memory.Time, then func())
	// ReadRows runs f on a snapshot of the shard.
	ReadRows(f func(packed.Reader) error) error
	// Outvoted says that most voters miss what this node has sent to the target.
	Outvoted()
	// Chore logs an entry, and keeps busy set until it is over.
	Chore(e *wire.Entry, now time.Duration, busy *bool, over func())
	// AtTarget runs work off the loop, and then done on it.
	AtTarget(work func(backup.Bucket) error, done func(err error, now time.Duration))
	// AtAnyTarget leaves it to the work to check the target's identity.
	AtAnyTarget(work func(backup.Bucket) error, done func(err error, now time.Duration))
	// Stop ends the node if err is not nil.
	Stop(err error)
	Roster() *wire.Roster
	// Outsiders are the cluster's other nodes.
	Outsiders() []wire.NodeID
	Tell(to wire.NodeID, topic wire.Topic, said *wire.Sighting)

	// The rest may be called from any goroutine.

	// Present is the agreed time, or zero.
	Present() memory.Time
	Random([]byte)
	// Shown is the state that reads see.
	Shown() *shard.State
	// Read runs f on a snapshot of the node's keys.
	Read(f func(kv.Reader) error) error
	// ShipperOf returns that of another shard on this node, or nil.
	ShipperOf(wire.GroupID) *Shipper
}

// A Shipper sends a shard's journal to the backup target, one shipment at a time,
// so the notes that gather meanwhile share the next. It belongs to the loop, unless a method says otherwise.
type Shipper struct {
	shard   Shard
	loop    sched.Loop
	node    wire.NodeID
	logger  *slog.Logger
	lookout *Lookout

	stream   wire.Stream
	shipped  uint64 // of that stream; the log may not say so yet
	logged   uint64 // as the last state said
	waiting  []*awaitedNote
	held     map[memory.Hash]*heldReplies
	owed     journal.Owed
	escorted shard.Escorted
	overdue  overdue
	canvass  *canvass // or nil
	sight    sight
	alarm    alarm

	heavy      *canvass // or nil; it is on its first visit of the target
	heavySince time.Duration
	overtaken  *canvass // or nil; it is still on its way, and confirms nothing

	busy, logging, tidying bool
	untidy                 *backup.Shipment // waits for its turn, and the next shipment with it
	retryAt                time.Duration
	failure                error // of the last shipment
	failingSince           time.Duration
	owedSince              time.Duration // the first try since the last success; zero if nothing is owed

	reported   string // why erases wait, as the control group is told
	reportedAt time.Duration
	reporting  bool
}

// NewShipper returns the Shipper of a shard on a node.
func NewShipper(of Shard, loop sched.Loop, node wire.NodeID, logger *slog.Logger, lookout *Lookout) *Shipper {
	return &Shipper{shard: of, loop: loop, node: node, logger: logger, lookout: lookout, held: map[memory.Hash]*heldReplies{}}
}

// read reports whether f and the disk have succeeded, and otherwise stops the node.
func (s *Shipper) read(f func(kv.Reader) error) (ok bool) {
	err := s.shard.Read(f)
	s.shard.Stop(err)
	return err == nil
}

// journal returns the shard's, with all that this node knows to be shipped.
func (s *Shipper) journal() backup.Journal {
	j := s.shard.State().Journal()
	if j.Stream != s.stream {
		s.stream, s.shipped, s.failure = j.Stream, 0, nil
		s.sight.seen, s.sight.asked, s.escorted = 0, 0, nil
	}
	j.Shipped = max(j.Shipped, s.shipped)
	return j
}

func (s *Shipper) cause() string {
	if s.failure != nil {
		return s.failure.Error()
	}
	if s.canvass != nil {
		return s.canvass.doubt.Error()
	}
	return "it is slow to answer"
}

// Problem is why erases wait, as the control group is to be told, or empty.
func (s *Shipper) Problem() string { return s.reported }

// Lag is for how long this leader has had notes that the target lacks.
func (s *Shipper) Lag(now time.Duration) time.Duration {
	if s.owedSince == 0 {
		return 0
	}
	return now - max(s.owedSince, s.shard.TookOver())
}

// reportDelay keeps the shard's report saying whether erases wait for the target. The
// control group believes only a report with a higher index, so a change takes an entry.
func (s *Shipper) reportDelay(now time.Duration) {
	delay := ""
	if s.Lag(now) >= patience {
		delay = fmt.Sprintf("erases wait for the target, as node %d cannot send their evidence: %s", s.node, s.cause())
	}
	s.overdue.lasting.Store(delay != "")
	delay = cmp.Or(delay, s.alarmAt(now), s.shard.WritesLate(now))
	if delay == s.reported || s.reporting || delay != "" && now < s.reportedAt+patience {
		return
	}
	s.shard.Chore(&wire.Entry{Kind: wire.TimeEntry}, now, &s.reporting, func() { s.reported, s.reportedAt = delay, now })
}

// Ship logs what has been shipped, and ships what has not.
func (s *Shipper) Ship(now time.Duration) {
	j := s.journal()
	s.Settle()
	s.reportDelay(now)
	s.logShipped(now)
	if j.Shipped >= j.Last.Note {
		s.owedSince = 0
		return
	}
	s.overtakeIfSlow(now)
	if s.owedSince = cmp.Or(s.owedSince, now); s.busy || now < s.retryAt {
		return
	}
	if s.failure != nil {
		j.Last.Note = min(j.Last.Note, j.Shipped+probeNotes)
	}
	var shipment *backup.Shipment
	if !s.read(func(r kv.Reader) error { shipment = j.Unshipped(r); return nil }) {
		return
	}
	s.busy, shipment.Watch, shipment.Present = true, *s.shard.State().Watch(shipment.Journal), s.shard.Present
	shipment.Hurried = s.failure == nil && j.Shipped > 0
	if c := (&canvass{Shipment: shipment, doubt: errUnanswered}); s.escort(c) {
		if c.IsHeavy() {
			s.heavy, s.heavySince = c, now
		}
		s.send(c)
	}
}

// send takes three requests in a row, if the shipment is hurried:
//
//	Leader                         Another voter
//	1. checks, and puts the notes
//	2. puts their mark             reads the notes
//	3. reads the claim             checks, and reads the claim
//
// Each reads the claim only after the notes are at the target that it sees.
// Escorts take a read of their key first. If any is left out, the leader sends the increments that the erases spare before the mark, and asks after it.
func (s *Shipper) send(c *canvass) {
	var awaited memory.Time
	if !c.escortsAll {
		awaited = s.shard.AwaitedWrites(c.Shipment)
	}
	c.Early = awaited != 0
	finished := func(err error, now time.Duration) { s.finish(c, err, now) }
	s.shard.AtAnyTarget(func(b backup.Bucket) error {
		if err := c.Send(b); err != nil {
			return err
		}
		if c.Hurried && !c.Early && !c.Light { // voters look for the final run
			s.loop.Post(func(now time.Duration) { s.openCanvass(c, now) })
		}
		if awaited != 0 {
			return nil
		}
		return c.Finish(b)
	}, func(err error, now time.Duration) {
		if s.overtaken == c {
			s.logger.Info("that upload of records has ended", "group", c.Last.Shard, "error", err)
			s.overtaken = nil
			return
		}
		if s.heavy = nil; awaited == 0 || err != nil {
			finished(err, now)
			return
		}
		s.shard.Expedite(awaited, func() {
			if c.Stream != s.journal().Stream {
				finished(errGivenUp, s.loop.Now())
				return
			}
			s.shard.AtTarget(c.Finish, finished)
		})
	})
}

var errGivenUp = errors.New("the shard no longer sends to that target")

// finish follows the leader's own requests.
func (s *Shipper) finish(c *canvass, err error, now time.Duration) {
	if c.finished = true; err != nil {
		s.canvass = nil
		s.shipmentEnded(c.Shipment, err, now)
		return
	}
	c.endsAt = now + patience
	if s.canvass == c {
		s.endCanvass(now)
		return
	}
	s.canvass = c
	s.ask(now)
}

func (s *Shipper) openCanvass(c *canvass, now time.Duration) {
	if !c.finished {
		s.canvass = c
		s.ask(now)
	}
}

var errUnanswered = errors.New("no other node has said that it finds the evidence at the target")

func (s *Shipper) shipmentEnded(shipment *backup.Shipment, err error, now time.Duration) {
	s.noteOutcome(shipment, err, now)
	if err != nil {
		rest := Retry
		if shipment.AwaitsParent() { // most likely it has only overtaken the parent's, so its rests begin short
			rest = min((now-s.failingSince)/2, Retry)
		}
		s.busy, s.retryAt = false, now+rest
		return
	}
	s.tidy(shipment, now)
}

// tidy runs beside the next shipment, but not beside another tidying. A mark that is left behind does no harm, and goes with the next.
func (s *Shipper) tidy(shipment *backup.Shipment, now time.Duration) {
	if s.tidying {
		s.untidy = shipment
		return
	}
	s.tidying = true
	s.shard.AtTarget(shipment.Tidy, func(_ error, now time.Duration) {
		next := s.untidy
		if s.tidying, s.untidy = false, nil; next != nil {
			s.tidy(next, now)
		}
	})
	if s.busy = false; len(s.waiting) > 0 {
		s.Ship(now)
	}
}

func (s *Shipper) noteOutcome(shipment *backup.Shipment, err error, now time.Duration) {
	if shipment.Stream != s.stream {
		return
	}
	if err != nil && s.failure == nil {
		s.logger.Warn("evidence cannot reach the backup target, so erases are not acknowledged", "group", shipment.Last.Shard, "error", err)
		s.failingSince = now
	}
	if s.failure = err; err != nil {
		return
	}
	s.shipped, s.owedSince = max(s.shipped, shipment.Last.Note), 0
	s.saw(s.shipped)
	s.overdue.shipped(s.stream, s.shipped)
	s.logShipped(now)
	s.Settle()
}

// logShipped comes before the answers that rest on a shipment, so that the next leader knows of it too.
func (s *Shipper) logShipped(now time.Duration) {
	j := s.journal()
	if s.logging || j.Shipped <= s.shard.State().Journal().Shipped {
		return
	}
	over := func() {
		switch {
		case s.journal().Stream != j.Stream:
		case j.Shipped > s.shard.State().Journal().Shipped:
			s.passOn(s.journal())
		case s.shipped > j.Shipped:
			s.loop.At(now, s.logShipped)
		}
		s.Settle()
	}
	if s.shard.Chore(s.shard.State().Shipped(j.Shipped), now, &s.logging, over); !s.logging {
		over()
	}
}

// passOn is for a leader whose term has ended first. It has the next one log the shipment, and confirms nothing until then:
// if that one did not hear of it and the target went away, it would take those erases for unconfirmed.
func (s *Shipper) passOn(j backup.Journal) {
	for _, id := range s.shard.Roster().Voters {
		if id != s.node {
			s.shard.Tell(id, wire.ShippedTopic, &wire.Sighting{Stream: j.Stream.ID, Note: j.Shipped, Adoptions: s.watch().Adoptions})
		}
	}
	for _, awaited := range s.waiting {
		if !s.Lacks(awaited.Note) {
			s.giveUp(awaited, s.loop.Now()+2*Retry)
		}
	}
}

// TakeShipped takes another replica's word of a shipment that counts.
func (s *Shipper) TakeShipped(said *wire.Sighting) {
	if j := s.journal(); said.Stream == j.Stream.ID && said.Note > j.Shipped {
		s.shipped = said.Note
		s.overdue.shipped(s.stream, s.shipped)
	}
}
