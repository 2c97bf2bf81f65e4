package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// evidencePatience is how long a write waits for the backup target before its
// caller is told so.
const evidencePatience = 3 * time.Second

// probeNotes is the size of a shipment after one has failed. Notes pile up in an
// outage, and every try reads its own on the loop.
const probeNotes = 16

// A shipper sends a shard's journal to the backup target, one shipment at a time,
// so the notes that gather meanwhile share the next.
type shipper struct {
	stream  wire.Stream
	shipped uint64 // of that stream; the log may not say so yet
	waiting []*awaitedNote
	owed    shard.Owed
	overdue overdue

	busy, logging bool
	retryAt       time.Duration
	failure       error // of the last shipment
	failingSince  time.Duration
	owedSince     time.Duration // the first try since the last success; zero if nothing is owed

	reported   string // why erases wait, as the control group is told
	reportedAt time.Duration
	reporting  bool
}

type awaitedNote struct {
	stream wire.Stream
	note   uint64
	done   func(unconfirmed *memory.Error)
}

var errStateGone = memory.Errorf(memory.OutcomeUnknown, "the replica was deleted or replaced before the backup target had the evidence")

// settle ends a wait if the target has the note or has been given up since, or if
// this replica can no longer tell.
func (s *shardGroup) settle(a *awaitedNote) (ended bool) {
	switch j := s.journal(); {
	case !s.state.Founded(): // and so has no journal, whether or not the shard has
		a.done(errStateGone)
	case a.stream != j.Stream || a.note <= j.Shipped:
		a.done(nil)
	default:
		return false
	}
	return true
}

// journal returns the shard's, with all that this node knows to be shipped.
func (s *shardGroup) journal() backup.Journal {
	j, sh := s.state.Journal(), &s.shipper
	if j.Stream != sh.stream {
		sh.stream, sh.shipped, sh.failure = j.Stream, 0, nil
	}
	j.Shipped = max(j.Shipped, sh.shipped)
	return j
}

// noteFor returns the note that the answer to an applied request must wait for, or zero.
func (s *shardGroup) noteFor(req *wire.Request, outcome *shard.Outcome) uint64 {
	j := s.journal()
	if outcome.Note >= j.Last.Note {
		return outcome.Note
	}
	if s.isOverdue(req, outcome.Response) || outcome.Response.Err == nil && s.owes(s.state, req) {
		return j.Last.Note
	}
	return outcome.Note
}

// owes reports whether the target may lack a note that bears on the deadlines of a
// request, which this shard or a child of it has applied.
func (s *shardGroup) owes(writer *shard.State, req *wire.Request) (owes bool) {
	n, j := s.node, s.journal()
	if j.Shipped >= j.Last.Note {
		s.shipper.owed = shard.Owed{}
		return false
	}
	if j.AwaitsParent() {
		if parent := s.parentOf(j); parent == nil || parent.owes(writer, req) {
			return true
		}
	}
	n.stop(n.read(func(r kv.Reader) (err error) {
		owes, err = s.shipper.owed.Concerns(r, s.state, j.Shipped, writer, req)
		return err
	}))
	return owes || n.err != nil
}

// parentOf returns the shard that a journal was split off from, or nil if this node lacks its notes.
func (s *shardGroup) parentOf(j backup.Journal) *shardGroup {
	parent := (*s.node.shards.Load())[j.Parent.Shard]
	if parent == nil || !holdsSplit(parent.state, j) {
		return nil
	}
	return parent
}

// indexOwed does a turn's work on the indexes that noteFor needs, and reports whether more is left.
// A write that applied before then would have to wait for every note.
func (s *shardGroup) indexOwed() (more bool) {
	n, j := s.node, s.journal()
	if j.Shipped >= j.Last.Note {
		return false
	}
	if s.state.MayBeOverdue() && s.indexOverdue() {
		return true
	}
	if j.AwaitsParent() {
		if parent := s.parentOf(j); parent != nil && parent.indexOwed() {
			return true
		}
	}
	n.stop(n.read(func(r kv.Reader) (err error) {
		more, err = s.shipper.owed.CatchUp(r, s.state, j.Shipped)
		return err
	}))
	return more
}

// awaitNote calls done once the target has a note of the journal of the stream,
// or with a refusal if that takes too long.
func (s *shardGroup) awaitNote(stream wire.Stream, note uint64, done func(unconfirmed *memory.Error)) {
	sh, now := &s.shipper, s.node.host.Elapsed()
	awaited, giveUpAt := &awaitedNote{stream, note, done}, now+evidencePatience
	if s.settle(awaited) {
		return
	}
	if sh.failure != nil {
		giveUpAt = max(sh.failingSince+evidencePatience, now+2*targetRetry)
	}
	sh.waiting = append(sh.waiting, awaited)
	s.node.loop.At(giveUpAt, func(time.Duration) {
		if i := slices.Index(sh.waiting, awaited); i >= 0 {
			sh.waiting = slices.Delete(sh.waiting, i, i+1)
			done(sh.unconfirmed())
		}
	})
	s.node.loop.At(now, s.ship) // after the other entries that apply with this one
}

func (sh *shipper) cause() string {
	if sh.failure != nil {
		return sh.failure.Error()
	}
	return "it is slow to answer"
}

func (sh *shipper) unconfirmed() *memory.Error {
	return memory.Errorf(wire.Unconfirmed, "this has taken effect, and no read returns what it erased or ended. "+
		"But its acknowledgement waits for the backup target (%s), and until then a restore could undo it. "+
		"Repeat it once the target is back; `lethe backup status` shows when", sh.cause())
}

// reportDelay keeps the shard's report saying whether erases wait for the target. The
// control group believes only a report with a higher index, so a change takes an entry.
func (s *shardGroup) reportDelay(now time.Duration) {
	sh, delay := &s.shipper, ""
	if sh.owedSince != 0 && now >= max(sh.owedSince, s.tookOver)+evidencePatience {
		delay = fmt.Sprintf("erases wait for the target, as node %d cannot send their evidence: %s", s.node.cfg.ID, sh.cause())
	}
	sh.overdue.lasting.Store(delay != "")
	if delay == sh.reported || sh.reporting || delay != "" && now < sh.reportedAt+evidencePatience {
		return
	}
	s.chore(&wire.Entry{Kind: wire.TimeEntry}, now, &sh.reporting, func(*applied) { sh.reported, sh.reportedAt = delay, now })
}

// ship logs what has been shipped, and ships what has not.
func (s *shardGroup) ship(now time.Duration) {
	n, sh, j := s.node, &s.shipper, s.journal()
	s.settleNotes()
	s.reportDelay(now)
	if !sh.logging && j.Shipped > s.state.Journal().Shipped {
		s.chore(s.state.Shipped(j.Shipped), now, &sh.logging, func(*applied) {})
	}
	if j.Shipped >= j.Last.Note {
		sh.owedSince = 0
		return
	}
	if sh.owedSince = cmp.Or(sh.owedSince, now); sh.busy || now < sh.retryAt {
		return
	}
	if sh.failure != nil {
		j.Last.Note = min(j.Last.Note, j.Shipped+probeNotes)
	}
	var shipment *backup.Shipment
	if n.stop(n.read(func(r kv.Reader) error { shipment = j.Unshipped(r); return nil })); n.err != nil {
		return
	}
	sh.busy, shipment.Unserved = true, s.state.Closed()
	n.atTarget(j.Stream.Location, s.state.TargetIdentity(), shipment.Ship, func(err error, now time.Duration) {
		rest := targetRetry
		if shipment.AwaitsParent() && sh.failure == nil { // most likely it has only overtaken the parent's
			rest = 0
		}
		s.shipmentEnded(shipment, err, now)
		if err != nil {
			sh.busy, sh.retryAt = false, now+rest
			return
		}
		// A mark that is left behind does no harm, and goes with the next.
		n.atTarget(j.Stream.Location, s.state.TargetIdentity(), shipment.Tidy, func(_ error, now time.Duration) {
			if sh.busy = false; len(sh.waiting) > 0 {
				s.ship(now)
			}
		})
	})
}

func (s *shardGroup) shipmentEnded(shipment *backup.Shipment, err error, now time.Duration) {
	sh := &s.shipper
	if shipment.Stream != sh.stream {
		return
	}
	if err != nil && sh.failure == nil {
		s.node.cfg.Logger.Warn("evidence cannot reach the backup target, so erases are not acknowledged", "group", s.id, "error", err)
		sh.failingSince = now
	}
	if sh.failure = err; err != nil {
		return
	}
	sh.shipped, sh.owedSince = max(sh.shipped, shipment.Last.Note), 0
	sh.overdue.shipped(sh.stream, sh.shipped)
	s.settleNotes()
}

func (s *shardGroup) settleNotes() {
	sh := &s.shipper
	waiting := sh.waiting
	sh.waiting = nil
	for _, awaited := range waiting {
		if !s.settle(awaited) {
			sh.waiting = append(sh.waiting, awaited)
		}
	}
}
