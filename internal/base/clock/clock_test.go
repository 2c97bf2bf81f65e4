package clock_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	epoch = memory.Time(1_800_000_000_000_000) // true time when the elapsed clock reads zero
	ms    = time.Millisecond
	year  = 365 * 24 * time.Hour
)

// errors says how far off each node's clock is. Node 1 is the one that decides.
type errors map[wire.NodeID]time.Duration

// look has node 1 sample the given clocks, and returns its error.
func look(a *clock.Agreement, now time.Duration, clocks errors) (time.Duration, bool) {
	for id, off := range clocks {
		a.Observe(id, epoch.Add(now+off), now, now)
	}
	a.Update(1, []wire.NodeID{2, 3}, epoch.Add(now+clocks[1]), now, now)
	present := a.Present(now)
	return present.Sub(epoch.Add(now)), present != 0
}

func TestAgreement(t *testing.T) {
	for name, tc := range map[string]struct {
		clocks errors
		want   time.Duration
		agreed bool
	}{
		"sound clocks":            {errors{1: -500 * ms, 2: 100 * ms, 3: 500 * ms}, 100 * ms, true},
		"its own is years ahead":  {errors{1: 30 * year, 2: -500 * ms, 3: 500 * ms}, 500 * ms, true},
		"a peer is years behind":  {errors{1: 200 * ms, 2: -30 * year, 3: 500 * ms}, 200 * ms, true},
		"one peer, in agreement":  {errors{1: -500 * ms, 2: 500 * ms}, -500 * ms, true},
		"one peer, and who knows": {errors{1: 0, 2: time.Hour}, 0, false},
		"alone":                   {errors{1: 0}, 0, false},
		"all apart":               {errors{1: 0, 2: time.Hour, 3: -time.Hour}, 0, false},
	} {
		if got, agreed := look(new(clock.Agreement), time.Minute, tc.clocks); agreed != tc.agreed || agreed && got != tc.want {
			t.Errorf("%s: off by %v, agreed %v; want %v, %v", name, got, agreed, tc.want, tc.agreed)
		}
	}
}

func TestSilentPeerOutvotesAClockThatGoesWild(t *testing.T) {
	a := new(clock.Agreement)
	look(a, 0, errors{1: 0, 2: 0, 3: 0})
	if got, agreed := look(a, 5*time.Minute, errors{1: year, 2: 0}); !agreed || got != 0 {
		t.Errorf("off by %v, agreed %v", got, agreed)
	}
	if _, agreed := look(a, time.Hour, errors{1: year, 2: 0}); agreed {
		t.Error("an hour-old sample still counts")
	}
}

func TestWildClocksAtDifferentTimesDoNotAgree(t *testing.T) {
	a := new(clock.Agreement)
	look(a, 0, errors{1: 0, 2: 0, 3: year})
	if got, agreed := look(a, 10*time.Second, errors{1: 0, 2: year}); agreed {
		t.Errorf("agreed on a time that is off by %v", got)
	}
}

func TestThreeClocksDoWhileMostPeersAreSilent(t *testing.T) {
	a, peers := new(clock.Agreement), []wire.NodeID{2, 3, 4, 5, 6, 7, 8, 9}
	for i, tc := range []struct {
		off    time.Duration
		agreed bool
	}{{0, false}, {year, false}, {0, true}, {year, true}, {2 * year, false}, {0, true}} {
		a.Observe(peers[i], epoch.Add(tc.off), 0, 0)
		a.Update(1, peers, epoch, 0, 0)
		if present := a.Present(0); (present != 0) != tc.agreed || tc.agreed && present != epoch {
			t.Errorf("with %d peers heard, the present is %v", i+1, present)
		}
	}
}

func TestTwoClocksOfFiveDoOnlyIfNoOthersAnswer(t *testing.T) {
	type spell struct {
		seconds int
		clocks  errors
		agreed  bool // throughout, and on the true time
	}
	alone, two := errors{1: 0}, errors{1: 0, 2: 0}
	for name, spells := range map[string][]spell{
		"after a start":                 {{10, two, false}, {60, two, true}},
		"the wait begins with a second": {{60, alone, false}, {10, two, false}, {1, two, true}},
		"beside a wild one":             {{10, errors{1: year, 2: 0, 3: 0}, false}, {60, errors{1: year, 2: 0, 3: 0}, true}},
		"the others fall silent":        {{1, errors{1: 0, 2: 0, 3: 0}, true}, {3600, two, true}},
		"wrong together, and outvoted":  {{9, errors{1: year, 2: year}, false}, {1, errors{1: year, 2: year, 3: 0, 4: 0, 5: 0}, true}},
		"two against two":               {{60, errors{1: year, 2: year, 3: 0, 4: 0}, false}},
		"they step together":            {{10, two, false}, {1, two, true}, {60, errors{1: year, 2: year}, false}},
		"outvoted, and then cut off": {{1, errors{1: time.Minute, 2: time.Minute, 3: 0, 4: 0, 5: 0}, true},
			{600, errors{1: time.Minute, 2: time.Minute}, true}, {3600, errors{1: time.Minute, 2: time.Minute}, false}},
		"they differ": {{60, errors{1: 0, 2: year}, false}},
	} {
		a, now := new(clock.Agreement), time.Minute
		for i, s := range spells {
			for range s.seconds {
				now += time.Second
				for id, off := range s.clocks {
					a.Observe(id, epoch.Add(now+off), now, now)
				}
				a.Update(1, []wire.NodeID{2, 3, 4, 5}, epoch.Add(now+s.clocks[1]), now, now)
				if present := a.Present(now); (present != 0) != s.agreed || s.agreed && present.Sub(epoch.Add(now)).Abs() > clock.MaxSpread {
					t.Errorf("%s: in spell %d, at %v, the present is %v", name, i, now, present)
					break
				}
			}
		}
	}
}

func TestSlowRoundTripIsNoSample(t *testing.T) {
	a := new(clock.Agreement)
	a.Observe(2, epoch, 0, time.Second)
	if _, agreed := look(a, time.Second, errors{1: 0}); agreed {
		t.Error("a sample that may be 500 ms stale counts")
	}
}

func TestLastAgreementBreaksTheTieOfTwoClocks(t *testing.T) {
	a := new(clock.Agreement)
	look(a, 0, errors{1: 500 * ms, 2: 500 * ms})
	look(a, time.Second, errors{1: 500 * ms, 2: year})
	if got, agreed := look(a, 2*time.Second, errors{1: 500 * ms, 2: 1600 * ms}); !agreed || got != 500*ms {
		t.Errorf("off by %v, agreed %v", got, agreed)
	}
}

// Both peers are as slow as a sound clock may be, and their answers are held up
// on the way back, which makes them look slower still.
func TestLopsidedRoundTripAddsLittleError(t *testing.T) {
	a, slow := new(clock.Agreement), errors{1: -500 * ms, 2: -500 * ms, 3: -500 * ms}
	look(a, 0, slow)
	const sentAt, now = time.Second, time.Second + 190*ms
	a.Observe(2, epoch.Add(sentAt+slow[2]), sentAt, now)
	a.Observe(3, epoch.Add(sentAt+slow[3]), sentAt, now)
	if got, agreed := look(a, now, errors{1: slow[1]}); !agreed || (got+500*ms).Abs() > 10*ms {
		t.Errorf("off by %v, agreed %v", got, agreed)
	}
}

// Every round trip is slow enough to hide the drift of the elapsed clock, half of
// the samples are lost, and the node's own clock may be no help.
func TestDriftDoesNotHideInSlowRoundTrips(t *testing.T) {
	const trip = 190 * ms
	random := rand.New(rand.NewPCG(1, 1))
	for _, tc := range [][2]time.Duration{{1000, 0}, {-1000, 0}, {1000, year}, {1000, -year}, {-1000, year}, {-1000, -year}} {
		drift, own := tc[0], tc[1]
		for _, lopsided := range []time.Duration{0, trip / 2, -trip / 2} {
			a := new(clock.Agreement)
			truth := func(elapsed time.Duration) memory.Time { return epoch.Add(elapsed + elapsed/drift) }
			for now := time.Second; now < 10*time.Minute; now += 100 * ms {
				for _, peer := range []wire.NodeID{2, 3} {
					if now == time.Second || random.IntN(2) == 0 {
						a.Observe(peer, truth(now-trip/2+lopsided), now-trip, now)
					}
				}
				a.Update(1, []wire.NodeID{2, 3}, truth(now).Add(own), now, now)
				if off := a.Present(now).Sub(truth(now)); off.Abs() > lopsided.Abs()+5*ms {
					t.Fatalf("drift 1/%d, trips lopsided by %v: off by %v after %v", drift, lopsided, off, now)
				}
			}
		}
	}
}

// The 2 s leave 250 ms for the error of the clock that stamps and the one that reads.
func TestDriftCarriesNoPresentAway(t *testing.T) {
	const allowed = clock.MaxError + 25*ms
	for name, tc := range map[string]struct {
		peers []wire.NodeID // all but the first fall silent
		wild  time.Duration // the first one's error from then on, beside the others'
	}{
		"most peers are silent":    {[]wire.NodeID{2, 3, 4, 5}, 0},
		"the other clock is wild":  {[]wire.NodeID{2, 3}, year},
		"it is only slightly wild": {[]wire.NodeID{2, 3}, 1190 * ms},
	} {
		for _, sign := range []int{1, -1} {
			signed := func(d time.Duration) time.Duration { return d * time.Duration(sign) }
			a := new(clock.Agreement)
			for truly := time.Second; truly < 30*time.Minute; truly += 100 * ms {
				now, wall := truly+signed(truly/1000), epoch.Add(truly+signed(clock.MaxError))
				if truly < 10*time.Second {
					for _, peer := range tc.peers {
						a.Observe(peer, wall, now, now)
					}
				} else {
					a.Observe(tc.peers[0], wall.Add(signed(tc.wild)), now, now)
				}
				a.Update(1, tc.peers, wall, now, now)
				if present := a.Present(now); present == 0 && truly < 10*time.Minute {
					t.Fatalf("%s: no present after %v", name, truly)
				} else if ahead, behind := present.Sub(epoch.Add(truly)), epoch.Add(truly).Sub(a.Latest(now)); present != 0 && max(ahead, behind) > allowed {
					t.Fatalf("%s: after %v, stamps are %v ahead, and reads %v behind", name, truly, ahead, behind)
				}
			}
		}
	}
}

func TestAnAgreementDoesNotOutlastALongPause(t *testing.T) {
	a := new(clock.Agreement)
	if look(a, 0, all(0)); a.Present(time.Second) == 0 || a.Present(time.Hour) != 0 {
		t.Errorf("after a second the present is %v, and after an hour %v", a.Present(time.Second), a.Present(time.Hour))
	}
}

func TestAPlainlyWildClockLeavesNoDoubtAboutTheOthers(t *testing.T) {
	for _, wild := range []time.Duration{year, -year} {
		a, peers := new(clock.Agreement), []wire.NodeID{2, 3}
		a.Observe(3, epoch, 0, 0) // and falls silent
		for now := time.Duration(0); now < 9*time.Minute; now += 100 * ms {
			wall := epoch.Add(now)
			a.Observe(2, wall.Add(wild), now, now)
			if a.Update(1, peers, wall, now, now); a.Present(now) != wall || a.Latest(now) != wall {
				t.Fatalf("after %v beside a clock that is off by %v, stamps are off by %v, and reads by %v", now, wild, a.Present(now).Sub(wall), a.Latest(now).Sub(wall))
			}
		}
	}
}

// No round trip is quick enough for a sample, and the elapsed clock is as slow as it may be.
func TestAWaitMakesUpForOldSamples(t *testing.T) {
	a, peers := new(clock.Agreement), []wire.NodeID{2, 3}
	look(a, 0, all(-clock.MaxError))
	for truly := time.Second; truly < 10*time.Minute; truly += time.Second {
		now, wall := truly-truly/1000, epoch.Add(truly-clock.MaxError)
		a.Update(1, peers, wall, now, now)
		if stamp := a.Present(now + a.Doubt()); wall.Sub(stamp) > 25*ms || a.Doubt() > clock.MaxSpread {
			t.Fatalf("after %v and a wait of %v, a stamp is %v behind the slowest sound clock", truly, a.Doubt(), wall.Sub(stamp))
		}
	}
}
