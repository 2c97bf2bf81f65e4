package drill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/io/host"
)

// endure plays rounds of random releases under faults until the time is up. It
// goes on until each kind of fault, and both ends of a re-key, have had their turn.
func (d *drill) endure(ctx context.Context) error {
	var schedules []*schedule
	for lane := range lanes {
		kinds := slices.DeleteFunc(d.chosenFaults(), func(f fault) bool { return f.lane != lane })
		if len(kinds) > 0 {
			schedules = append(schedules, &schedule{kinds: kinds, rng: rand.New(rand.NewPCG(d.Seed, uint64(1+lane)))})
		}
	}
	for end, last := time.Now().Add(d.Duration), false; !last; {
		length := time.Until(end)
		if last = length < d.Round*3/2; !last {
			length = d.Round
		}
		storm := func(ctx context.Context) error { return d.storm(ctx, schedules, length, last) }
		err := d.round(ctx, func(ctx context.Context) error {
			d.heading("Round %d", d.rounds)
			defer d.watch(ctx)()
			defer d.runTransfers(ctx)()
			return inOrder(ctx, d.load, d.staff, storm, d.calm, d.fleet.retire, d.clearAway)
		})
		if err != nil {
			return err
		}
		d.say("No promise broken in %s so far.", count(d.report.judged.Calls, "call"))
	}
	return nil
}

// storm runs releases and faults side by side. Faults go on until the last release has ended.
func (d *drill) storm(ctx context.Context, schedules []*schedule, length time.Duration, last bool) error {
	all, ctx := errgroup.WithContext(ctx)
	var released atomic.Bool
	all.Go(func() error {
		defer released.Store(true)
		for end := time.Now().Add(length); time.Now().Before(end) || d.releases < len(firstReleases); {
			if err := d.release(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	for _, s := range schedules {
		all.Go(func() error {
			for !released.Load() || last && s.dealt < len(s.kinds) {
				if err := d.inflict(ctx, s); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

// calm heals all, and lets the traffic run on beyond any excuse for a failed call.
func (d *drill) calm(ctx context.Context) error {
	if err := inOrder(ctx, d.setClocksRight, d.endDrain, d.whole); err != nil {
		return err
	}
	return host.Sleep(ctx, recovery+2*time.Second)
}

// clearAway ends a round: it reads all back, erases the owners, and sees them gone.
func (d *drill) clearAway(ctx context.Context) error {
	readBack := func(ctx context.Context) error {
		_, err := d.readBack(ctx)
		return err
	}
	return inOrder(ctx, readBack, d.eraseOwners, readBack)
}

// A schedule deals its kinds of fault like cards: each once, then a new shuffle.
type schedule struct {
	kinds []fault
	rng   *rand.Rand
	dealt int
}

func (s *schedule) next() fault {
	i := s.dealt % len(s.kinds)
	if i == 0 {
		s.rng.Shuffle(len(s.kinds), func(a, b int) { s.kinds[a], s.kinds[b] = s.kinds[b], s.kinds[a] })
	}
	s.dealt++
	return s.kinds[i]
}

func upTo(rng *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(rng.Int64N(int64(most-least)))
}
