package drill

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// story is the main job: recall during change.
func (d *drill) story(ctx context.Context) error {
	defer d.runTransfers(ctx)()
	return inOrder(ctx, d.prologue, d.straggler, d.badRekey, d.goodRekey, d.oldNames, d.expiry, d.fleet.retire, d.epilogue)
}

// beat lets the traffic run for a moment.
func beat(ctx context.Context) error { return host.Sleep(ctx, 2*time.Second) }

func (d *drill) prologue(ctx context.Context) error {
	d.say("The cluster is up. Saving %s of %s.", show.Count(d.world.Records(), "memory", "memories"), count(d.world.Owners, "owner"))
	if err := inOrder(ctx, d.load, d.staff); err != nil {
		return err
	}
	d.say("The fleet is at work on version 1: assistant turns and erases, %s a second.", count(d.Rate, "call"))
	return beat(ctx)
}

func (d *drill) straggler(ctx context.Context) error {
	d.heading("1. A release, and a process that sleeps through it")
	d.version, d.newest = 2, 2
	m := d.fleet.slots[0]
	d.fleet.slots[0] = nil
	if err := d.staff(ctx); err != nil {
		return err
	}
	d.say("The fleet has rolled to version 2, all but %s.", m.Name)
	woken := d.ledger.beginFault(check.ProcessPaused, m.Name)
	if err := inOrder(ctx, m.holdReply, m.pause); err != nil {
		return err
	}
	d.say("%s is paused (SIGSTOP) with a reply in hand. Raising the floor to 2.", m.Name)
	told := false
	reply, err := d.pursue(ctx, raising(d.version, false), func(r wire.Reply) bool {
		for _, h := range r.Floor.Holdouts {
			if h.Process == m.Name && !told {
				d.say("The floor waits for %s, whose lease has %.1f s to run.", m.Name, h.LapsesIn)
				told = true
			}
		}
		return floorRaised(r)
	})
	if err != nil {
		return err
	}
	proof := reply.Floor.Proof
	d.say("The floor is 2. Its proof shows %s ended and %s fenced.", count(len(proof.Leases), "old lease"), count(len(proof.Shards), "shard"))

	resumed := d.clock.now()
	if err := m.resume(); err != nil {
		return err
	}
	woken()
	return d.awaitShutOut(ctx, m, resumed)
}

// badRekey is a release that goes to a few processes and is taken back.
func (d *drill) badRekey(ctx context.Context) error {
	d.heading("2. A re-key that is rolled back, and one that is committed")
	rekey, err := d.moveRows(ctx, workload.Everything)
	if err != nil {
		return err
	}
	canaries := (d.Processes + 2) / 3
	if err := d.roll(ctx, rekey.Version, 0, canaries); err != nil {
		return err
	}
	d.say("%s moved. Versions %d and %d run side by side.", count(rekey.Moved, "row"), d.version, rekey.Version)

	sample := d.sample()
	err = d.withClerk(ctx, len(sample), func(ctx context.Context, c *clerk, i int) error {
		next := c.byKey(wire.EraseKey, sample[i])
		if i%2 == 1 {
			next = c.put(sample[i], forEver)
		}
		_, _, err := c.insist(ctx, next)
		return err
	})
	if err := cmp.Or(err, beat(ctx), beat(ctx)); err != nil {
		return err
	}
	d.say("Erases and writes land on moved rows. Then version %d turns out bad: rolling back.", rekey.Version)
	if err := d.staff(ctx); err != nil {
		return err
	}
	if rekey, err = d.rollBack(ctx, rekey.Name, false); err != nil {
		return err
	}
	d.say("Rolled back: %s restored, with %s made meanwhile; %s left out.",
		count(rekey.Restored, "row"), count(rekey.MappedBack, "write"), count(rekey.LeftOutErased, "erased row"))
	_, err = d.readBack(ctx)
	return cmp.Or(err, beat(ctx))
}

func (d *drill) goodRekey(ctx context.Context) error {
	rekey, err := d.moveRows(ctx, workload.Namespaces)
	if err != nil {
		return err
	}
	d.say("%s moved. The fleet rolls to version %d, and the floor follows.", count(rekey.Moved, "row"), rekey.Version)
	if err := d.goForward(ctx, rekey); err != nil {
		return err
	}
	d.say("Committed: the old names are retired.")
	refusal, err := d.rollBackInVain(ctx, rekey.Name)
	if err != nil {
		return err
	}
	cause, _, _ := strings.Cut(refusal.Message, ";")
	d.say("A rollback now is refused: %s.", cause)
	return beat(ctx)
}

// moveRows starts a re-key for the next release and waits until its rows have moved.
func (d *drill) moveRows(ctx context.Context, form workload.Form) (*wire.MigrationStatus, error) {
	d.newest++
	rekey, err := d.startRekey(ctx, d.newest, 0, form)
	if err != nil {
		return nil, err
	}
	if rekey.State == wire.Refused {
		return nil, errors.New("a re-key to unused names was refused: " + *rekey.Refusal)
	}
	d.say("A re-key for version %d starts: %s becomes %s.", rekey.Version, inWords(rekey.From), inWords(rekey.To))
	return d.follow(ctx, rekey.Name, wire.Moved)
}

func inWords(p wire.Pattern) string {
	var parts []string
	if p.Owner != nil {
		parts = append(parts, *p.Owner)
	}
	if p.Namespace != nil {
		parts = append(parts, *p.Namespace...)
	}
	if p.Key != nil {
		parts = append(parts, *p.Key)
	}
	return strings.Join(parts, "/")
}

var forEver = memory.Lifetime{Deadline: memory.UntilErased}

// sample picks some of the records.
func (d *drill) sample() []int {
	return d.rng.Perm(d.world.Records())[:min(d.world.Records(), 200)]
}

func (d *drill) expiry(ctx context.Context) error {
	d.heading("3. Lifetimes run out while a leader is down")
	const lifetime, grace = 3 * time.Second, 2 * time.Second
	sample := d.sample()
	saved := make([]check.Result, len(sample))
	if err := inOrder(ctx, d.whole, d.omitLifetime); err != nil {
		return err
	}
	err := d.withClerk(ctx, len(sample), func(ctx context.Context, c *clerk, i int) (err error) {
		_, saved[i], err = c.insist(ctx, c.put(sample[i], memory.Lifetime{TTL: lifetime}))
		return err
	})
	if err != nil {
		return err
	}
	d.say("Saved %s for %.0f s.", show.Count(len(sample), "memory", "memories"), lifetime.Seconds())
	if err := d.crashLeader(ctx, lifetime+grace); err != nil {
		return err
	}

	var returned atomic.Int64
	err = d.withClerk(ctx, len(sample), func(ctx context.Context, c *clerk, i int) error {
		_, found, err := c.insist(ctx, c.byKey(wire.Get, sample[i]))
		if len(found.Rows) == 0 || found.Rows[0].Revision != saved[i].Revision {
			return err
		}
		// One that the fleet has renewed has not expired. The checker holds its deadline to those reads.
		if found.Rows[0].ExpiresAt <= saved[i].ExpiresAt || !d.world.MayBeRenewed(sample[i]) {
			returned.Add(1)
		}
		return err
	})
	if err != nil {
		return err
	}
	d.say("Asked for each of the expired memories: %d came back.", returned.Load())
	return beat(ctx)
}

func (d *drill) omitLifetime(ctx context.Context) error {
	return d.withClerk(ctx, 1, func(ctx context.Context, c *clerk, i int) error {
		if _, _, err := c.insist(ctx, c.put(i, memory.Lifetime{})); !errors.Is(err, memory.ExpiryRequired) {
			return cmp.Or(err, errors.New("a put without a lifetime was accepted"))
		}
		d.say("A put without a lifetime is refused with expiry_required.")
		return nil
	})
}

func (d *drill) crashLeader(ctx context.Context, down time.Duration) error {
	const firstShard = 1
	leader, shards, err := d.leaderOf(ctx, firstShard)
	if err != nil {
		return err
	}
	defer d.beginIncident("kill", check.Crash)()
	if err := kill(leader); err != nil {
		return err
	}
	d.say("%s, the leader of %s, is killed (SIGKILL).", leader.Name, count(shards, "shard"))
	if err := host.Sleep(ctx, down); err != nil {
		return err
	}
	if err := leader.Start(); err != nil {
		return err
	}
	if err := d.whole(ctx); err != nil {
		return err
	}
	d.say("%s has restarted and caught up.", leader.Name)
	return nil
}

func (d *drill) epilogue(ctx context.Context) error {
	rows, err := d.readBack(ctx)
	if err == nil {
		d.say("The fleet has stopped. Read back all that is left: %s.", show.Count(rows, "memory", "memories"))
	}
	return err
}
