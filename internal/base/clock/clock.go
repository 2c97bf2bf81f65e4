// Package clock agrees on the present among nodes whose clocks differ, so that
// one wild clock neither revives nor destroys a record.
//
// A node never uses a wall clock directly. It keeps, for itself and each peer,
// the wall time at which its own elapsed clock read zero, and takes the median.
package clock

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// MaxError is how far a sound clock may be from true time, either way.
	MaxError = 500 * time.Millisecond
	// A sample is known only to within its round trip.
	maxRoundTrip = 200 * time.Millisecond
	// MaxSpread is the most by which samples of two sound clocks differ.
	MaxSpread = 2*MaxError + maxRoundTrip

	// The drift of this long fits into the 2 s after a deadline. An older sample
	// proves less, and an older agreement nothing.
	freshFor = 10 * time.Second
	// A silent peer's clock still helps to outvote a wild one for this long.
	soundSampleLife = 10 * time.Minute
	// A wild one must be forgotten soon, or it could side with the next.
	wildSampleLife = time.Second

	// So many clocks need not be a majority of the silent ones too. Most of a
	// node's peers may lie in the one zone that is down.
	enoughClocks = 3
	// Two that agree do as well, since only one may be wild. But two on one host are
	// often wrong together, so a node that has just started gives the others time to outvote them.
	waitForOthers = 10 * time.Second

	// Elapsed clocks drift by at most one part in this.
	driftRatio = 1000
	// The median passes on only part of each sample's lean, so that is several times as fast.
	leanRatio = driftRatio / 5
)

var errNoMajority = memory.Errorf(memory.Unavailable, "no majority of the node's peers agrees on the time; check that they are up, and then their clocks")

type sample struct {
	origin  memory.Time // that clock's reading when our elapsed clock read zero
	takenAt time.Duration
}

// Agreement is one node's agreed present. Only Present, Latest, Doubt and Refusal are safe for concurrent use.
type Agreement struct {
	samples   map[wire.NodeID]sample
	peersLast map[wire.NodeID]sample // the agreements that they have told of, until it has one of its own
	last      sample                 // the latest agreement that was believed
	settled   memory.Time            // its origin, as far as that has lasted
	step      *step                  // or nil
	start     start
	refused   sample        // the latest agreement, if it was not believed
	undoneAt  time.Duration // when a clock was last seen to leave such an agreement
	twoDoFrom time.Duration // zero unless two clocks agree and it waits for others

	origin  atomic.Int64 // zero while there is no present
	until   atomic.Int64 // when it is no longer fresh
	latest  atomic.Int64 // the origin of Latest
	unsure  atomic.Int64 // how far that is ahead
	refusal atomic.Pointer[memory.Error]
}

// Observe notes a peer's clock, which it read between sentAt and now.
func (a *Agreement) Observe(peer wire.NodeID, wall memory.Time, sentAt, now time.Duration) {
	if now-sentAt > maxRoundTrip || sentAt < a.undoneAt {
		return
	}
	a.noteUndoing(peer, wall.Add(-now), now)
	if a.samples == nil {
		a.samples = map[wire.NodeID]sample{}
	}
	// Of all that the round trip allows, take what is nearest the last agreement,
	// so that a spell of lopsided trips adds little error. But lean toward the
	// middle faster than the elapsed clock can drift, or drift would go unchecked.
	earliest, latest := wall.Add(-now), wall.Add(-sentAt)
	expected := a.last.origin
	if expected != 0 {
		var lean time.Duration
		if previous, ok := a.samples[peer]; ok {
			lean = (now - previous.takenAt) / leanRatio
		}
		expected = nearest((earliest+latest)/2, expected.Add(-lean), a.Latest(lean))
	}
	a.samples[peer] = sample{nearest(expected, earliest, latest), now}
}

// Update decides anew from the node's own clock, which it read between before
// and now, and the samples of its peers.
func (a *Agreement) Update(self wire.NodeID, peers []wire.NodeID, wall memory.Time, before, now time.Duration) {
	a.Observe(self, wall, before, now)
	clocks := append(slices.Clone(peers), self)
	heard, origins := make([]sample, 0, len(clocks)), make([]memory.Time, 0, len(clocks))
	for _, id := range clocks {
		if s, ok := a.samples[id]; ok && now-s.takenAt <= a.life(s) {
			heard, origins = append(heard, s), append(origins, s.origin)
		} else {
			delete(a.samples, id)
		}
	}
	origin := a.vote(origins, len(clocks), now)
	refusal := errNoMajority
	if origin != 0 {
		refusal = a.checkStep(origin, len(clocks), now)
		a.refused = sample{origin, now} // until it is believed, below
	}
	if refusal != nil {
		a.refusal.Store(refusal)
		a.origin.Store(0)
		return
	}
	atLeast, atMost := a.bounds(heard, now)
	a.last, a.refused = sample{min(max(origin, atLeast), atMost), now}, sample{}
	a.latest.Store(int64(max(a.last.origin, atLeast)))
	a.unsure.Store(int64(max(atLeast.Sub(a.last.origin), 0)))
	a.origin.Store(int64(a.last.origin))
	a.until.Store(int64(now + freshFor))
	a.refusal.Store(nil)
}

// vote returns the origin on which enough of those that were heard agree, or zero.
func (a *Agreement) vote(origins []memory.Time, clocks int, now time.Duration) memory.Time {
	among := func(enough int) memory.Time {
		return agree(origins, max(len(origins)/2+1, min(clocks/2+1, enough)), a.last.origin)
	}
	origin := among(2)
	switch {
	case origin == 0 || among(enoughClocks) != 0:
		a.twoDoFrom = 0
	case a.last.origin == 0:
		if a.twoDoFrom = cmp.Or(a.twoDoFrom, now+waitForOthers); now < a.twoDoFrom {
			return 0
		}
	case a.last.apart(origin, maxStep, now): // two keep the time, but do not overturn it
		return 0
	}
	return origin
}

// bounds returns an origin that surely is not behind every sound clock, and one that
// surely is not ahead of them all. Three fresh samples put the median between the two.
// With fewer they may cross, since nothing shows which of two clocks is a little wild.
func (a *Agreement) bounds(heard []sample, now time.Duration) (atLeast, atMost memory.Time) {
	lows, highs := make([]memory.Time, len(heard)), make([]memory.Time, len(heard))
	for i, s := range heard {
		drift := maxDrift(max(now-s.takenAt-freshFor, 0))
		lows[i], highs[i] = s.origin.Add(-drift), s.origin.Add(drift)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	wild := min(1, len(heard)-1) // either end may be, unless it is a sole voter's own
	if last := len(heard) - 1; last > 0 && lows[last].Sub(highs[last-1]) > MaxSpread {
		lows, highs, wild = lows[:last], highs[:last], 0 // it agrees with none, so the others are sound
	} else if last > 0 && lows[1].Sub(highs[0]) > MaxSpread {
		lows, highs, wild = lows[1:], highs[1:], 0
	}
	atLeast, atMost = highs[wild], lows[len(lows)-1-wild]
	if a.last.origin != 0 {
		drift := maxDrift(now - a.last.takenAt)
		atLeast, atMost = min(atLeast, a.Latest(drift)), max(atMost, a.last.origin.Add(-drift))
	}
	return atLeast, atMost
}

// maxDrift rounds up, since it is added up over many short spans.
func maxDrift(elapsed time.Duration) time.Duration {
	return (elapsed/(driftRatio-1) + time.Microsecond - 1).Truncate(time.Microsecond)
}

func (a *Agreement) life(s sample) time.Duration {
	if agreed := memory.Time(a.origin.Load()); agreed != 0 && s.origin.Sub(agreed).Abs() <= MaxSpread {
		return soundSampleLife
	}
	return wildSampleLife
}

// agree returns the median, or zero unless a majority lie close together.
// The last agreement breaks a tie: of two clocks one may be wild, and their mean
// would follow it halfway.
func agree(origins []memory.Time, majority int, last memory.Time) memory.Time {
	slices.Sort(origins)
	for i := 0; i+majority <= len(origins); i++ {
		if origins[i+majority-1].Sub(origins[i]) <= MaxSpread {
			return nearest(last, origins[(len(origins)-1)/2], origins[len(origins)/2])
		}
	}
	return 0
}

// nearest returns the time from low to high that is nearest to last, or the
// middle if there is no last.
func nearest(last, low, high memory.Time) memory.Time {
	return min(max(cmp.Or(last, (low+high)/2), low), high)
}

// Present returns the agreed time at a reading of the elapsed clock, or zero if
// there is none. The node must then neither stamp nor serve.
func (a *Agreement) Present(now time.Duration) memory.Time {
	fresh := now <= time.Duration(a.until.Load())
	origin := memory.Time(a.origin.Load())
	if origin == 0 || !fresh {
		return 0
	}
	return origin.Add(now)
}

// Latest is the present, unless too few clocks are heard to be sure of it. The present
// is then early enough to stamp a deadline, and this is late enough to end a reply by one.
func (a *Agreement) Latest(now time.Duration) memory.Time {
	return memory.Time(a.latest.Load()).Add(now)
}

// Doubt is how far Latest is ahead of Present. After a wait of that length,
// the present is surely not behind what every sound clock showed before the wait.
func (a *Agreement) Doubt() time.Duration { return time.Duration(a.unsure.Load()) }

// Refusal says why Present has returned zero.
func (a *Agreement) Refusal() *memory.Error { return cmp.Or(a.refusal.Load(), errNoMajority) }
