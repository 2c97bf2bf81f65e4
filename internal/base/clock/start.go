package clock

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A start with all clocks far ahead looks like a start after a long stop. It would expire live
// records, and expiry cannot be undone. So a node keeps the latest time that is known to have
// been reached, and its first present may be at most MaxGap past that. It learns of such times
// from its store, the machine's boot clock, its peers, the backup target and the operator.

const (
	// MaxGap is how far a node's first present may be past all that bears it out.
	MaxGap = time.Hour
	// BookmarkEvery keeps an idle node's stored time well within MaxGap.
	BookmarkEvery = 5 * time.Minute
)

// A Bookmark is a present that a node has stored for its next start.
type Bookmark struct {
	Time    memory.Time   `json:"time"`
	Boot    string        `json:"boot,omitempty"` // names the run of the machine, if that is known
	Elapsed time.Duration `json:"elapsed"`        // the elapsed clock at Time
}

// At returns the time that has surely been reached by now. Within one boot the elapsed clock has counted the stop.
func (b Bookmark) At(boot string, now time.Duration) memory.Time {
	sameBoot := boot != "" && boot == b.Boot && now >= b.Elapsed
	if sameBoot {
		return b.Time.Add(now - b.Elapsed)
	}
	return b.Time
}

// start is what a node knows until its first present. Its times are origins.
type start struct {
	trusting bool
	reached  memory.Time // zero if nothing is known, as in a new cluster
	gap      *step       // the agreement that nothing bears out, or nil
}

// TrustFirstTime has the node take its first present without question.
func (a *Agreement) TrustFirstTime() { a.start.trusting = true }

// NoteReached notes that the true time is at least t by now. Zero says nothing.
func (a *Agreement) NoteReached(t memory.Time, now time.Duration) {
	if t != 0 {
		a.start.reached = max(a.start.reached, t.Add(-now))
	}
}

// Reached returns the latest such time, for a peer whose disk may be empty or older.
// It returns zero once the node has had a present, since LastTime then says more.
func (a *Agreement) Reached(now time.Duration) memory.Time {
	if a.start.reached == 0 || a.last.origin != 0 {
		return 0
	}
	return a.start.reached.Add(now)
}

// InGap reports whether the node waits for something to bear out its first present.
func (a *Agreement) InGap() bool { return a.start.gap != nil }

// checkGap returns why a first agreement cannot be believed yet, or nil.
func (s *start) checkGap(origin memory.Time, now time.Duration) *memory.Error {
	borneOut := s.reached == 0 || origin.Sub(s.reached) <= MaxGap
	if borneOut || s.trusting {
		s.gap = nil
		return nil
	}
	if s.gap == nil || s.gap.apart(origin, maxStep, now) {
		s.gap = &step{sample{origin, now}, errGap(origin.Add(now), origin.Sub(s.reached))}
	}
	return s.gap.refusal
}

func errGap(present memory.Time, size time.Duration) *memory.Error {
	return memory.Errorf(memory.Unavailable, "at the node's start the clocks said %s, which is %v past the last time that it knows of, and wrong clocks would expire memories for good; "+
		"if they are wrong, set them right; if the cluster was stopped for that long, run `lethe node accept-time TIME --peers ...` with the true time",
		present, size.Round(time.Minute))
}

// Accept takes the operator's word for the present, if the clocks agree with it. A node that is not InGap needs none.
func (a *Agreement) Accept(said memory.Time, now time.Duration) *memory.Error {
	if !a.InGap() {
		return nil
	}
	clocks := a.start.gap.origin.Add(now)
	if clocks.Sub(said).Abs() > MaxGap {
		return memory.Errorf(memory.Conflict, "the nodes' clocks say %s, which is over %v from %s; set them right, or give the true time", clocks, MaxGap, said)
	}
	a.NoteReached(said, now)
	return nil
}

// ObserveLastTime notes what a peer's LastTime returned between sentAt and now.
func (a *Agreement) ObserveLastTime(peer wire.NodeID, last memory.Time, sentAt, now time.Duration) {
	if a.last.origin != 0 || now-sentAt > maxRoundTrip {
		return
	}
	if a.peersLast == nil {
		a.peersLast = map[wire.NodeID]sample{}
	}
	a.peersLast[peer] = sample{last.Add(-now), now}
	a.NoteReached(last, now)
}
