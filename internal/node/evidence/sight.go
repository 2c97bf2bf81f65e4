package evidence

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A leader may see a clone of the target. So a shipment counts only once most of the shard's voters have
// found it, each at the target that it sees. And every replica keeps looking whether its target still has
// all that was shipped, since that may be put back at any time.

// A target that loses anything loses the latest shipment too, so a node looks for that one often.
// A look at a bucket costs money.
const (
	lookOften  = 2 * time.Second
	lookSeldom = 2 * time.Minute
)

// A Lookout is shared by a node's Shippers.
type Lookout struct {
	latest   *Shipper
	latestAt memory.Time // when that shipped
	turn     int         // of the outsider to tell next
	tellAt   time.Duration
	checking bool // for a shard of which the node has no replica
}

// A canvass is a shipment that waits to be seen.
type canvass struct {
	*backup.Shipment
	finished bool          // by the leader, which must have read the claim too
	seenBy   []wire.NodeID // of the others
	missedBy []wire.NodeID // of those that have looked; silence or a failure says nothing of this node's target
	doubt    error         // a voter's last answer, if that was no
	endsAt   time.Duration // if one has said no; a slow answer must still find the canvass

	escorted   shard.Escorted
	escortsAll bool
}

// sight is what a replica knows of its own target.
type sight struct {
	seen      uint64 // the highest note that it has looked for
	asked     uint64 // the last note that a leader has asked about
	undated   bool   // only its log has told it of the last shipment, as after a start, so that may be of any age
	lookedAt  time.Duration
	looking   bool
	answering bool
	behind    bool
}

func (s *Shipper) watch() *backup.Watch { return s.shard.State().Watch(s.journal()) }

// ask goes on with the canvass, if there is one. Mail may be lost, so it runs on each tick.
func (s *Shipper) ask(now time.Duration) {
	c := s.canvass
	if c == nil || s.endCanvass(now) {
		return
	}
	question := &wire.Sighting{Stream: c.Stream.ID, Note: c.Last.Note}
	if c.Hurried {
		question.First = c.Shipped + 1
	}
	for _, id := range s.shard.Roster().Voters {
		if id != s.node && !slices.Contains(c.seenBy, id) {
			s.shard.Tell(id, wire.SightAskTopic, question)
		}
	}
}

func (s *Shipper) endCanvass(now time.Duration) (ended bool) {
	c, roster := s.canvass, s.shard.Roster()
	if !c.finished {
		return false
	}
	agrees := func(id wire.NodeID) bool { return id == s.node || slices.Contains(c.seenBy, id) }
	if roster.HasQuorum(agrees) {
		c.doubt = nil
	} else if (now < c.endsAt || errors.Is(c.doubt, errUnanswered)) && c.Stream == s.journal().Stream {
		return false
	}
	if c.doubt != nil && roster.HasQuorum(wire.Among(c.missedBy)) {
		s.shard.Outvoted()
	}
	s.canvass = nil
	if c.doubt == nil {
		s.rememberEscorts(c)
	}
	s.shipmentEnded(c.Shipment, c.doubt, now)
	return true
}

// Asked answers a leader's question.
func (s *Shipper) Asked(from wire.NodeID, ask *wire.Sighting) {
	w := s.watch()
	if !w.On() || w.Stream.ID != ask.Stream {
		return
	}
	s.sight.asked = ask.Note
	if s.sight.answering {
		return
	}
	s.sight.answering = true
	s.shard.AtAnyTarget(func(b backup.Bucket) error { return w.Sees(b, ask.First, ask.Note) }, func(err error, _ time.Duration) {
		if s.sight.answering = false; err != nil {
			ask.Problem = err.Error()
		} else if w.Stream == s.stream {
			s.saw(ask.Note)
		}
		s.shard.Tell(from, wire.SightingTopic, ask)
	})
}

// saw is for a shipment that has just been made.
func (s *Shipper) saw(note uint64) {
	s.sight.seen, s.sight.undated = max(s.sight.seen, note), false
	s.lookout.latest, s.lookout.latestAt = s, s.shard.Present()
}

// dated is for one that may be old.
func (s *Shipper) dated(at memory.Time) {
	s.sight.undated = false
	if l := s.lookout; l.latest == nil || at >= l.latestAt {
		l.latest, l.latestAt = s, at
	}
}

// Told takes an answer or, without a note, word of a target that is behind.
func (s *Shipper) Told(from wire.NodeID, said *wire.Sighting, now time.Duration) {
	switch c := s.canvass; {
	case said.Stream != s.journal().Stream.ID:
	case said.Note == 0:
		if said.Adoptions == s.watch().Adoptions && (s.alarmAt(now) == "" || from <= s.alarm.from) { // one of several, so that the report is steady
			s.alarm = alarm{said, from, now + 3*lookOften}
		}
	case c == nil || c.Stream.ID != said.Stream || c.Last.Note != said.Note:
	case said.Problem != "":
		c.doubt = fmt.Errorf("node %d cannot confirm it: %s", from, said.Problem)
		if said.Problem == backup.ErrUnseen.Error() && !slices.Contains(c.missedBy, from) {
			c.missedBy = append(c.missedBy, from)
		}
	default:
		c.seenBy = append(c.seenBy, from)
		s.endCanvass(now)
	}
}

type alarm struct {
	*wire.Sighting
	from  wire.NodeID
	until time.Duration
}

func (s *Shipper) alarmAt(now time.Duration) string {
	if a := s.alarm; now < a.until && a.Stream == s.stream.ID && a.Adoptions == s.watch().Adoptions {
		return fmt.Sprintf("node %d finds that %s", a.from, a.Problem)
	}
	return ""
}

// nextLookAt is when the replica is to look at its target.
func (s *Shipper) nextLookAt() time.Duration {
	switch shipped := s.journal().Shipped; {
	case s.sight.looking || shipped == 0:
		return sched.Never
	case shipped > s.sight.seen:
		return 0
	case s.lookout.latest == s || s.sight.behind || s.sight.undated:
		return s.sight.lookedAt + lookOften
	}
	return s.sight.lookedAt + lookSeldom
}

// IdleUntil returns when Tick, or a leader's Ship, will next have work, unless the shard applies an entry or is told something.
func (s *Shipper) IdleUntil(leads bool, now time.Duration) time.Duration {
	visiting := s.busy || s.tidying || s.canvass != nil || s.sight.looking || s.sight.answering
	if visiting {
		return now
	}
	j := s.shard.State().Journal()
	owes := j.Shipped < j.Last.Note || len(s.waiting) > 0 || s.owedSince != 0
	troubled := s.reported != "" || s.alarmAt(now) != "" || s.overdue.lasting.Load()
	if leads && (owes || troubled) {
		return now
	}
	return s.nextLookAt()
}

// Tick is for every replica, whether or not it leads.
func (s *Shipper) Tick(now time.Duration) {
	s.ask(now)
	if now < s.nextLookAt() {
		return
	}
	w := s.watch()
	s.learnOf(w.Shipped)
	s.sight.looking = true
	s.tellOutsider(w, now)

	undated, shippedAt := s.sight.undated, memory.Time(0)
	look := func(b backup.Bucket) error {
		err := w.Check(b)
		if err == nil && undated {
			shippedAt, err = w.LastShipped(b)
		}
		return err
	}
	s.shard.AtTarget(look, func(err error, now time.Duration) {
		s.sight.looking, s.sight.lookedAt, s.sight.behind = false, now, errors.Is(err, backup.ErrBehind)
		if err == nil && undated {
			s.dated(shippedAt)
		}
		if !s.sight.behind {
			return
		}
		said := wordOfLoss(w)
		s.Told(s.node, said, now)
		for _, id := range s.shard.Roster().Voters {
			if id != s.node {
				s.shard.Tell(id, wire.SightingTopic, said)
			}
		}
	})
}

// learnOf takes how far the log says that the journal has been shipped.
func (s *Shipper) learnOf(shipped uint64) {
	switch {
	case shipped <= s.sight.seen:
	case shipped <= s.sight.asked:
		s.saw(shipped)
	default:
		mayBeLatest := s.shard.State().Time() >= s.lookout.latestAt
		s.sight.seen, s.sight.undated = shipped, mayBeLatest
	}
}

func wordOfLoss(w *backup.Watch) *wire.Sighting {
	return &wire.Sighting{Stream: w.Stream.ID, Adoptions: w.Adoptions, Problem: backup.ErrBehind.Error()}
}
