package drill

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/workload"
)

// A fleet is the reader/writer processes. Each works in a slot, and every third
// slot calls through the gateway.
type fleet struct {
	// staffing is held while slots change hands.
	staffing sync.Mutex
	slots    []*member
	binary   string // of the workers to come

	mu       sync.Mutex
	hired    int
	members  []*member // all of this round, in a slot or not
	releases workload.Releases
}

func (d *drill) usesGateway(slot int) bool { return d.gateway != "" && slot%3 == 2 }

func (d *drill) assign(version memory.Version, gateway string) assignment {
	job := assignment{
		Name: d.fleet.newName("app"), Version: version, Clock: d.clock, Nodes: d.addresses, Gateway: gateway,
		Rate: float64(d.Rate) / float64(d.Processes), Workload: d.world.Config, Input: d.world.Input,
		binary: d.fleet.binary,
	}
	if job.binary == d.OldBinary {
		job.storeVersion = d.storeFloor
	}
	return job
}

// fill puts a new worker in a slot, and returns the one that was there. The
// caller holds the staffing lock.
func (d *drill) fill(ctx context.Context, slot int, version memory.Version) (former *member, err error) {
	var gateway string
	if d.usesGateway(slot) {
		gateway = d.gateway
	}
	m, err := d.hire(d.assign(version, gateway))
	if err != nil {
		return nil, err
	}
	former, d.fleet.slots[slot] = d.fleet.slots[slot], m
	return former, await(ctx, m.Name+" to start", d.fleet.join(m))
}

func (f *fleet) newName(role string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hired++
	return fmt.Sprintf("%s-%d", role, f.hired)
}

func (f *fleet) join(m *member) (pending func() error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.members = append(f.members, m)
	return m.command(func(o *order) { o.Releases = f.releases })
}

// roll brings the slots from first up to end to a version, one at a time. Each
// new process is at work before the old one stops.
func (d *drill) roll(ctx context.Context, version memory.Version, first, end int) error {
	var leaving errgroup.Group
	for slot := first; slot < end; slot++ {
		var former *member
		var err error
		d.fleet.staffing.Lock()
		if m := d.fleet.slots[slot]; m == nil || m.Version != version {
			former, err = d.fill(ctx, slot, version)
		}
		d.fleet.staffing.Unlock()
		if former != nil {
			leaving.Go(func() error { return former.retire(ctx) })
		}
		if err != nil {
			return err
		}
	}
	return leaving.Wait()
}

// rebuild replaces each worker with one of another binary, at the same app version.
func (d *drill) rebuild(ctx context.Context, binary string) error {
	d.fleet.staffing.Lock()
	defer d.fleet.staffing.Unlock()
	d.fleet.binary = binary
	for slot, m := range d.fleet.slots {
		if _, err := d.fill(ctx, slot, m.Version); err != nil {
			return err
		}
		if err := m.retire(ctx); err != nil {
			return err
		}
	}
	return nil
}

// staff brings the whole fleet to the drill's version.
func (d *drill) staff(ctx context.Context) error { return d.roll(ctx, d.version, 0, d.Processes) }

// retire stops the whole fleet in good order.
func (f *fleet) retire(ctx context.Context) error {
	f.staffing.Lock()
	defer f.staffing.Unlock()
	var all errgroup.Group
	for _, m := range f.everyone() {
		all.Go(func() error { return m.retire(ctx) })
	}
	clear(f.slots)
	return all.Wait()
}

// kill ends the round for every worker.
func (f *fleet) kill() {
	for _, m := range f.everyone() {
		m.kill()
	}
	f.members = nil
}

func (f *fleet) everyone() []*member {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.members)
}

// oldest returns the version of the slot that is the last to take a release.
func (f *fleet) oldest() memory.Version {
	f.staffing.Lock()
	defer f.staffing.Unlock()
	return f.slots[0].Version
}

// names returns what the records are called at present.
func (f *fleet) names() *workload.Releases {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &workload.Releases{Rekeys: slices.Clone(f.releases.Rekeys)}
}

// announce tells every worker of a change in the names.
func (f *fleet) announce(releases *workload.Releases) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.Equal(releases.Rekeys, f.releases.Rekeys) {
		return
	}
	f.releases = *releases
	for _, m := range f.members {
		m.command(func(o *order) { o.Releases = *releases })
	}
}
