package rounds_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node/rounds"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	step   = 100 * time.Microsecond
	commit = 500 * time.Microsecond
)

// A caller makes its next write a pause after the last was answered.
type caller struct {
	pause          time.Duration
	reads, roams   bool // its owner before each write; to a new owner each time
	dueAt          time.Duration
	writes, waited int
}

// play runs callers for ten seconds, beside turns that come at a fixed gap unless that is zero. It returns the commits.
func play(t *testing.T, gap time.Duration, callers ...*caller) (commits int) {
	t.Helper()
	round := new(rounds.Round)
	var waiting []*caller
	var now, busyUntil, oldest time.Duration
	end := func() {
		round.End(now)
		for _, c := range waiting {
			c.dueAt = now + commit + c.pause
		}
		waiting, busyUntil, oldest, commits = nil, now+commit, 0, commits+1
	}
	write := func(c *caller, owner string) {
		if c.reads {
			round.NoteRead(owner)
		}
		c.writes, c.dueAt, waiting, oldest = c.writes+1, sched.Never, append(waiting, c), cmp.Or(oldest, now)
		if round.EndsTurn(owner, false, now) && round.Join(now < busyUntil, now) {
			c.waited++
		} else {
			end()
		}
	}
	for now = time.Second; now < 11*time.Second; now += step {
		if now >= round.EndsAt() {
			end()
		}
		if oldest != 0 && now-oldest > rounds.Length {
			t.Fatalf("a write has waited for %v", now-oldest)
		}
		if gap != 0 && now%gap == 0 {
			write(&caller{reads: true}, now.String())
		}
		for i, c := range callers {
			if now >= c.dueAt && c.roams {
				write(c, fmt.Sprint(i, c.writes))
			} else if now >= c.dueAt {
				write(c, fmt.Sprint(i))
			}
		}
	}
	return commits
}

func TestTurnsShareCommits(t *testing.T) {
	if commits := play(t, 4*step); commits > 25_000/10 {
		t.Errorf("25,000 turns took %d commits", commits)
	}
}

func TestASeriesOfWritesDoesNotWaitBesideTurns(t *testing.T) {
	for _, c := range []*caller{{}, {roams: true}, {reads: true}, {reads: true, pause: 15 * time.Millisecond}} {
		if play(t, 4*step, c); c.waited > 1 {
			t.Errorf("%+v", *c)
		}
	}
}

func TestCallersWhoWaitForEachAnswerMeetHardlyAnyRound(t *testing.T) {
	for _, count := range []int{1, 2, 4, 16} {
		var callers []*caller
		for i := range count {
			callers = append(callers, &caller{reads: true, roams: true, pause: time.Duration(i) * step})
		}
		play(t, 0, callers...)
		if c := callers[count-1]; 200*c.waited > c.writes || count == 1 && c.waited > 0 {
			t.Errorf("as one of %d: %+v", count, *c)
		}
	}
}

// invitations gives a host an hour of load, which takes more cores while it invites.
func invitations(s rounds.Sample, rate uint64, spread, gathered float64) (count int, last wire.Mood) {
	const tick = 100 * time.Millisecond
	host := rounds.Host{Cores: 8}
	for s.At = tick; s.At < time.Hour; s.At += tick {
		cores, was := spread, host.Mood()
		if was == wire.Inviting {
			cores = gathered
		}
		s.CPU, s.Requests = s.CPU+time.Duration(cores*float64(tick)), s.Requests+rate/10
		if host.Note(s); was != wire.Inviting && host.Mood() == wire.Inviting {
			count++
		}
	}
	return count, host.Mood()
}

func TestLeadersGatherOnlyUnderLightLoadAndComeToRest(t *testing.T) {
	well := rounds.Sample{Well: true}
	for name, c := range map[string]struct {
		sample           rounds.Sample
		rate             uint64
		spread, gathered float64
		count            int
		last             wire.Mood
	}{
		"light":       {well, 3000, 0.2, 0.5, 1, wire.Inviting},
		"idle":        {well, 10, 0.01, 0.01, 0, wire.Content},
		"heavy":       {well, 30000, 1, 2, 0, wire.Busy},
		"sick":        {rounds.Sample{}, 3000, 0.2, 0.5, 0, wire.Content},
		"a busy peer": {rounds.Sample{Well: true, PeerBusy: true}, 3000, 0.2, 0.5, 0, wire.Content},
		"a re-key":    {rounds.Sample{Well: true, Rekeying: true}, 3000, 0.6, 1.2, 1, wire.Inviting},
		"deceptive":   {well, 3000, 0.3, 1, 5, wire.Content},
	} {
		if count, last := invitations(c.sample, c.rate, c.spread, c.gathered); count != c.count || last != c.last {
			t.Errorf("%s: %d invitations and mood %d, want %d and %d", name, count, last, c.count, c.last)
		}
	}
}

func TestAnOwnerWhoseTurnsOverlapHasNoSeries(t *testing.T) {
	round, now := new(rounds.Round), time.Second
	turn := func(overlaps bool) bool {
		now += time.Millisecond
		round.NoteRead("team")
		return round.EndsTurn("team", overlaps, now)
	}
	got := []bool{turn(false), turn(false), turn(true), turn(false)}
	now += time.Minute
	if got = append(got, turn(false), turn(false)); !slices.Equal(got, []bool{true, false, true, true, true, false}) {
		t.Errorf("these may wait: %v", got)
	}
}

func TestTurnsOfOneOwnerThatInterleaveAllWait(t *testing.T) {
	round := new(rounds.Round)
	round.NoteRead("team")
	round.NoteRead("team")
	write := func() bool { return round.EndsTurn("team", true, time.Second) }
	if got := []bool{write(), write(), write()}; !slices.Equal(got, []bool{true, true, false}) {
		t.Errorf("after two reads these may wait: %v", got)
	}
}

func TestThinTrafficSharesCommitsAndWaitsLittle(t *testing.T) {
	const writes, perSecond = 10_000, 400
	round, random := new(rounds.Round), rand.New(rand.NewPCG(1, 2))
	var waiting []time.Duration
	var waited time.Duration
	now, commits := time.Second, 0
	for range writes {
		gap := time.Duration(random.ExpFloat64() * float64(time.Second) / perSecond)
		if now += gap; now >= round.EndsAt() {
			for _, since := range waiting {
				waited += round.EndsAt() - since
			}
			round.End(round.EndsAt())
			waiting, commits = nil, commits+1
		}
		if round.Join(gap < commit, now) {
			waiting = append(waiting, now)
		} else {
			commits++
		}
	}
	if 2*commits > writes || waited/writes > 3500*time.Microsecond {
		t.Errorf("%d writes took %d commits, and waited %v each", writes, commits, waited/writes)
	}
}
