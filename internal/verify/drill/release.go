package drill

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// A plot is what becomes of one release.
type plot func(d *drill, ctx context.Context, version memory.Version) error

var (
	// firstReleases open every history, so that even the shortest tests each promise.
	firstReleases = []plot{(*drill).rekeyAndRollBack, (*drill).rekeyAndCommit}
	laterReleases = []plot{
		(*drill).rekeyAndRollBack, (*drill).rekeyAndRollBack, (*drill).rekeyAndCommit, (*drill).rekeyAndCommit,
		(*drill).capLifetimes, (*drill).capLifetimes, (*drill).rollOut,
	}
)

// release draws the next release of a random history and sees it through.
func (d *drill) release(ctx context.Context) error {
	play := laterReleases[d.rng.IntN(len(laterReleases))]
	if d.releases < len(firstReleases) {
		play = firstReleases[d.releases]
	}
	d.releases++
	d.newest++
	return play(d, ctx, d.newest)
}

func (d *drill) oneIn(n int) bool { return d.rng.IntN(n) == 0 }

func (d *drill) dwell(ctx context.Context) error {
	return host.Sleep(ctx, upTo(d.rng, time.Second, 5*time.Second))
}

// canary starts a re-key and gives its version to some of the fleet. It returns
// nil if the re-key was refused, as it is when a late write has taken a new name.
func (d *drill) canary(ctx context.Context, version memory.Version) (*wire.MigrationStatus, error) {
	// The slow pace lets faults and rollbacks meet rows that are still moving.
	pace := []int{100, 0, wire.Unthrottled}[d.rng.IntN(3)]
	rekey, err := d.startRekey(ctx, version, pace)
	if err != nil {
		return nil, err
	}
	if rekey.State == wire.Refused {
		d.say("Release %d: its re-key to %s is refused, since records have, or have had, its new names.", version, inWords(rekey.To))
		return nil, nil
	}
	d.say("Release %d: re-keying %s to %s.", version, inWords(rekey.From), inWords(rekey.To))
	if err := d.roll(ctx, version, max(1, d.rng.IntN(d.Processes)), d.Processes); err != nil {
		return nil, err
	}
	return rekey, d.dwell(ctx)
}

func (d *drill) rekeyAndRollBack(ctx context.Context, version memory.Version) error {
	rekey, err := d.canary(ctx, version)
	if rekey == nil || err != nil {
		return err
	}
	evict := d.oneIn(3)
	if evict {
		defer d.excuse(func(m *member) bool { return m.Version == version })()
	} else if err := d.staff(ctx); err != nil {
		return err
	}
	if rekey, err = d.rollBack(ctx, rekey.Name, evict); err != nil {
		return err
	}
	d.say("Release %d: rolled back; %s restored, %d left out as erased.", version, count(rekey.Restored, "row"), rekey.LeftOutErased)
	if err := d.staff(ctx); err != nil {
		return err
	}
	_, err = d.readBack(ctx)
	return err
}

func (d *drill) rekeyAndCommit(ctx context.Context, version memory.Version) error {
	rekey, err := d.canary(ctx, version)
	if rekey == nil || err != nil {
		return err
	}
	if err := d.rollOut(ctx, version); err != nil {
		return err
	}
	if d.oneIn(2) { // the floor alone makes it forward-only
		if _, err := d.rollBackInVain(ctx, rekey.Name); err != nil {
			return err
		}
	}
	if err := d.commit(ctx, rekey.Name); err != nil {
		return err
	}
	d.say("Release %d: its re-key is committed.", version)
	_, err = d.rollBackInVain(ctx, rekey.Name)
	return err
}

// rollOut brings all but one process to the version, evicts that one, and lets it
// knock on the raised floor for a while. Sometimes a first raise is withdrawn.
func (d *drill) rollOut(ctx context.Context, version memory.Version) error {
	if d.oneIn(4) {
		if err := d.falseStart(ctx, version); err != nil {
			return err
		}
	}
	if err := d.roll(ctx, version, 1, d.Processes); err != nil {
		return err
	}
	d.version = version
	defer d.excuseBelow(version)()
	if _, err := d.pursue(ctx, raising(version, true), floorRaised); err != nil {
		return err
	}
	d.say("Release %d: the floor has risen.", version)
	return cmp.Or(host.Sleep(ctx, time.Second), d.staff(ctx))
}

// excuseBelow is for as long as a raise has closed the door, and no longer.
func (d *drill) excuseBelow(version memory.Version) (end func()) {
	return d.excuse(func(m *member) bool { return m.Version < version })
}

func (d *drill) falseStart(ctx context.Context, version memory.Version) error {
	defer d.excuseBelow(version)()
	if _, err := d.pursue(ctx, raising(version, false), answered); err != nil {
		return err
	}
	_, err := d.pursue(ctx, wire.Call{Verb: wire.WithdrawRaise, Fleet: memory.AppFleet}, answered)
	if errors.Is(err, memory.Conflict) {
		return nil // too late: faults had ended every old lease
	}
	return err
}

// capLifetimes ships a policy that hides records, then changes and removes it.
func (d *drill) capLifetimes(ctx context.Context, version memory.Version) error {
	policy := d.world.DrawPolicy(d.fleet.names(), d.rng, version)
	if policy.Namespace.IsRoot() { // the input has no namespaces
		return d.rollOut(ctx, version)
	}
	_, err := d.pursue(ctx, wire.Call{Verb: wire.SetPolicy, Policy: &policy}, answered)
	if errors.Is(err, memory.NeedsFloor) { // the checker demands the cause
		d.say("Release %d: its policy needs a higher store floor after these re-keys.", version)
		return d.rollOut(ctx, version)
	} else if err != nil {
		return err
	}
	if err := d.rollOut(ctx, version); err != nil {
		return err
	}
	changed := d.world.DrawPolicy(d.fleet.names(), d.rng, version)
	changed.Namespace = policy.Namespace
	for _, call := range []wire.Call{
		{Verb: wire.SetPolicy, Policy: &policy},
		{Verb: wire.SetPolicy, Policy: &changed},
		{Verb: wire.DeletePolicy, Policy: &wire.Policy{Namespace: policy.Namespace}},
	} {
		_, err := d.pursue(ctx, call, func(r wire.Reply) bool { return r.Policy.State != wire.PolicyWaiting })
		if err := cmp.Or(err, d.dwell(ctx)); err != nil {
			return err
		}
	}
	d.say("Release %d: a policy capped %s at %d s, then at %d s, and is removed.",
		version, show.Namespace(policy.Namespace.Labels()), policy.MaxTTLSeconds, changed.MaxTTLSeconds)
	return nil
}
