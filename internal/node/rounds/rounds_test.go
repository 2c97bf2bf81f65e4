package rounds_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node/rounds"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARoundEndsByItsLengthOrItsSize(t *testing.T) {
	round := new(rounds.Round)
	if round.EndsAt() != sched.Never {
		t.Fatal("an empty round has an end")
	}
	waiting := 0
	for now := time.Second; round.Join(now); now += time.Microsecond {
		if waiting++; round.EndsAt() != time.Second+rounds.Length {
			t.Fatalf("with %d writes it ends at %v", waiting, round.EndsAt())
		}
	}
	if round.End(); waiting != 31 || round.EndsAt() != sched.Never {
		t.Errorf("%d writes waited, and the next round ends at %v", waiting, round.EndsAt())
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
		"few turns":   {well, 150, 0.1, 0.2, 1, wire.Inviting},
		"idle":        {well, 10, 0.01, 0.01, 0, wire.Content},
		"heavy":       {well, 30000, 1, 2, 0, wire.Busy},
		"sick":        {rounds.Sample{}, 3000, 0.2, 0.5, 0, wire.Content},
		"a busy peer": {rounds.Sample{Well: true, PeerBusy: true}, 3000, 0.2, 0.5, 0, wire.Content},
		"a re-key":    {rounds.Sample{Well: true, Rekeying: true}, 3000, 0.6, 1.2, 1, wire.Inviting},
		"controls 9":  {rounds.Sample{Well: true, Controls: 9}, 3000, 0.2, 0.5, 1, wire.Inviting},
		"controls 99": {rounds.Sample{Well: true, Controls: 99}, 3000, 0.2, 0.5, 0, wire.Content},
		"deceptive":   {well, 3000, 0.3, 1, 5, wire.Content},
	} {
		if count, last := invitations(c.sample, c.rate, c.spread, c.gathered); count != c.count || last != c.last {
			t.Errorf("%s: %d invitations and mood %d, want %d and %d", name, count, last, c.count, c.last)
		}
	}
}
