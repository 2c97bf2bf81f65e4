package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
)

var errUnfit = errors.New("the drill cannot use that cluster")

// join takes up a running cluster. The drill raises its floor and renames its
// records for good, so it accepts only one that has never been put to use.
func (d *drill) join(ctx context.Context) (err error) {
	if d.admin, err = client.Dial(ctx, client.Options{Nodes: d.Addresses}); err != nil {
		return fmt.Errorf("%w: %w", errUnfit, err)
	}
	if err := d.unused(ctx); err != nil {
		return fmt.Errorf("%w: %w", errUnfit, err)
	}
	for _, m := range d.admin.Members() {
		if !m.Lost {
			d.addresses = append(d.addresses, m.Address)
		}
	}
	d.gateway = d.Gateway
	if d.gateway != "" {
		// Asked as a client would, so that a gateway of another cluster is caught.
		through, err := client.Dial(ctx, client.Options{Endpoint: d.gateway})
		if err != nil {
			return fmt.Errorf("%w: %w", errUnfit, err)
		}
		defer through.Close()
		if through.ClusterID() != d.admin.ClusterID() {
			return fmt.Errorf("%w: --gateway belongs to another cluster than --nodes", errUnfit)
		}
	}
	d.heading("Lethe drill, seed %d: %s on a running cluster of %s. Make the faults from outside.",
		d.Seed, count(d.Processes, "reader/writer"), count(len(d.addresses), "node"))
	return nil
}

func (d *drill) unused(ctx context.Context) error {
	const advice = "; a drill changes floors, names and policies for good, so give it a new, empty cluster"
	status, err := d.admin.Status(ctx)
	if err != nil {
		return err
	}
	if status.Floors.App > 1 || len(status.Raises)+len(status.Migrations)+len(status.Policies)+len(status.Leases) > 0 {
		return errors.New("it has leases, a raised floor, migrations or policies" + advice)
	}
	looker, err := client.Dial(ctx, client.Options{Nodes: d.Addresses})
	if err != nil {
		return err
	}
	defer looker.Close() // its lease would hold up the first raise
	for page := (client.OwnersResult{}); ; {
		switch page, err = looker.Owners(ctx, client.OwnersRequest{Limit: 1, Cursor: page.Cursor}); {
		case len(page.Owners) > 0:
			return errors.New("it holds records" + advice)
		case err != nil || page.Cursor == "":
			return err
		}
	}
}

// watch stands in for the fault schedule when faults come from outside. It asks
// the nodes how they are, and records each spell of trouble as a fault.
func (d *drill) watch(ctx context.Context) (stop func()) {
	if d.cluster != nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		w := watcher{drill: d, cpu: make([]float64, len(d.addresses)), lastWell: d.clock.now()}
		for ; ctx.Err() == nil; _ = host.Sleep(ctx, 2*pollEvery) {
			w.look(ctx)
		}
		w.endSpell()
	})
	return func() { cancel(); watching.Wait() }
}

type watcher struct {
	*drill
	cpu      []float64 // each node's; it falls when the node restarts
	terms    uint64    // summed; it changes with any election
	lastWell check.Time

	troubled, restarted bool // in this spell
}

func (w *watcher) look(ctx context.Context) {
	asked := w.clock.now()
	states, err := w.survey(ctx)
	if ctx.Err() != nil {
		return
	}
	for i, state := range states {
		if state != nil {
			w.restarted = w.restarted || state.CPUSeconds < w.cpu[i]
			w.cpu[i] = state.CPUSeconds
		}
	}
	if err == nil {
		err = cmp.Or(trouble(states), w.elections(states))
	}
	if err == nil {
		w.endSpell()
		w.lastWell = asked
	} else if !w.troubled {
		w.troubled = true
		w.say("Trouble from outside: %s.", err)
	}
}

func (w *watcher) elections(states []*client.NodeState) error {
	before := w.terms
	w.terms = 0
	for _, g := range replicas(states) {
		w.terms += g.Term
	}
	if before != 0 && before != w.terms {
		return errors.New("leaders have changed")
	}
	return nil
}

func (w *watcher) endSpell() {
	if !w.troubled && !w.restarted {
		return
	}
	// A leader serves on its lease for a moment after it is cut off.
	const unseen = check.Time(2 * time.Second / time.Microsecond)
	name, spell := "outside", span{w.lastWell - unseen, w.clock.now()}
	w.ledger.addFault(check.Fault{Kind: "outside", Start: spell.start, End: spell.end})
	if w.restarted {
		name = "outside-restart"
		w.ledger.addFault(check.Fault{Kind: check.Crash, Start: w.lastWell, End: spell.end})
	}
	w.incidents.add(name, spell)
	w.say("The trouble ended after %s.", seconds(between(w.lastWell, spell.end)))
	w.troubled, w.restarted = false, false
}
