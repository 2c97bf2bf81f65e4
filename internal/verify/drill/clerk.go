package drill

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// A clerk makes the calls that the drill itself wants made, such as loading the
// records and reading them back. They are recorded and judged like any others.
type clerk struct {
	caller
	client  *client.Client
	names   *workload.Releases
	receipt atomic.Value // of its last erase by key
}

const clerkCalls = 128 // at once

func (d *drill) newClerk(ctx context.Context, version memory.Version) (*clerk, error) {
	name := d.fleet.newName("drill")
	link, err := dial(ctx, client.Options{Nodes: d.addresses, Version: version, Process: name})
	if err != nil {
		return nil, err
	}
	c := &clerk{client: link, names: d.fleet.names()}
	c.clock, c.route, c.process = d.clock, direct{link, &c.receipt}, d.world.Process(name, version)
	c.record = func(_ int, call check.Call) {
		if call.End != check.Never {
			d.ledger.addCall(call)
		}
	}
	return c, nil
}

// withClerk runs n tasks, and then releases the clerk's lease.
func (d *drill) withClerk(ctx context.Context, n int, task func(ctx context.Context, c *clerk, i int) error) error {
	c, err := d.newClerk(ctx, d.version)
	if err != nil {
		return err
	}
	defer c.route.close()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(clerkCalls)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		tasks.Go(func() error { return task(ctx, c, i) })
	}
	if err := context.Cause(ctx); err != nil {
		_ = tasks.Wait()
		return err
	}
	return tasks.Wait()
}

// insist repeats a call until it is served, and wants a result.
func (c *clerk) insist(ctx context.Context, next draw) (call *workload.Call, result check.Result, err error) {
	var event check.Call
	err = await(ctx, "an owner to be served", func() error {
		if call, event = c.do(ctx, next); unserved(event.Err) {
			return event.Err
		}
		return nil
	})
	if err == nil && event.Err != "" {
		err = fmt.Errorf("a sound call by %s was refused: %w", event.Process, event.Err)
	}
	if err != nil {
		return nil, check.Result{}, err
	}
	return call, event.Results[0], nil
}

// put saves the i'th record.
func (c *clerk) put(i int, lifetime memory.Lifetime) draw {
	return func(p *workload.Process) *workload.Call {
		call := p.Load(c.names, i)
		call.Ops[0].Lifetime = lifetime
		return call
	}
}

// byKey gets or erases the i'th record.
func (c *clerk) byKey(kind wire.OpKind, i int) draw {
	return func(p *workload.Process) *workload.Call {
		call := p.Load(c.names, i)
		call.Ops[0] = wire.Op{Kind: kind, Namespace: call.Ops[0].Namespace, Key: call.Ops[0].Key}
		return call
	}
}

func (d *drill) load(ctx context.Context) error {
	return d.withClerk(ctx, d.world.Records(), func(ctx context.Context, c *clerk, i int) error {
		_, _, err := c.insist(ctx, func(p *workload.Process) *workload.Call { return p.Load(c.names, i) })
		return err
	})
}

// readBack lists all that every owner has, and returns how many records that is.
func (d *drill) readBack(ctx context.Context) (int, error) {
	var rows atomic.Int64
	err := d.withClerk(ctx, d.world.Owners, func(ctx context.Context, c *clerk, owner int) error {
		call, page, err := c.insist(ctx, func(p *workload.Process) *workload.Call { return p.ReadBack(c.names, owner) })
		for rows.Add(int64(len(page.Rows))); err == nil && call.NextPage() != nil; rows.Add(int64(len(page.Rows))) {
			next := call.NextPage()
			call, page, err = c.insist(ctx, func(*workload.Process) *workload.Call { return next })
		}
		return err
	})
	return int(rows.Load()), err
}

// eraseOwners clears a round's owners away, so that a long run's re-keys stay small.
func (d *drill) eraseOwners(ctx context.Context) error {
	return d.withClerk(ctx, d.world.Owners, func(ctx context.Context, c *clerk, owner int) error {
		_, _, err := c.insist(ctx, func(p *workload.Process) *workload.Call {
			return &workload.Call{Owner: p.ReadBack(c.names, owner).Owner, Ops: []wire.Op{{Kind: wire.EraseOwner}}}
		})
		return err
	})
}
