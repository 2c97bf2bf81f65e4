package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// leaveBehind raises the store floor over a paused node, gateway and Go client of
// the old binary, uses what the floor allows, and wakes them.
func (u *upgrade) leaveBehind(ctx context.Context) error {
	u.heading("4. The store floor rises over a node and a gateway that sleep through it")
	callers, err := u.hireStragglers(ctx)
	if err != nil {
		return err
	}
	if err := inOrder(ctx, u.deriveSome, beat); err != nil {
		return err
	}
	rekey, err := u.openRekey(ctx)
	if err != nil {
		return err
	}
	for _, m := range callers {
		defer u.ledger.beginFault(check.ProcessPaused, m.Name)()
	}
	settled := u.beginIncident("straggler", "pause")
	if err := cmp.Or(callers[0].holdReply(ctx), callers[0].pause(ctx), u.oldGateway.Pause(), u.oldNode.Pause()); err != nil {
		return err
	}
	u.say("%s, %s and %s, which has a reply in hand, are paused (SIGSTOP).", u.oldNode.Name, u.oldGateway.Name, callers[0].Name)
	raise := wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.StoreVersion, Evict: true}
	if _, err := u.pursue(ctx, raise, floorRaised); err != nil {
		return err
	}
	settled()
	u.say("The store floor is %d.", memory.StoreVersion)
	crash := func(ctx context.Context) error { return u.crashAndRollBack(ctx, rekey) }
	if err := inOrder(ctx, crash, u.deriveSome, u.forgetSource); err != nil {
		return err
	}

	if err := u.amidReleases(ctx, beat); err != nil {
		return err
	}

	u.heading("5. They wake")
	resumed := u.clock.now()
	if err := cmp.Or(u.oldNode.Resume(), u.oldGateway.Resume(), callers[0].resume(), u.awaitRefusal(ctx, u.oldNode)); err != nil {
		return err
	}
	for _, m := range callers {
		if err := u.awaitShutOut(ctx, m, resumed); err != nil {
			return err
		}
	}
	u.oldGateway.Kill()
	u.oldGateway.Argv[0] = u.Binary
	if err := cmp.Or(u.oldGateway.Start(), u.swap(ctx, u.oldNode, u.Binary)); err != nil {
		return err
	}
	u.say("On the new binary %s catches up, and its state hashes match.", u.oldNode.Name)
	return nil
}

// hireStragglers returns two old workers: one with the Go client, and one behind the old gateway.
func (u *upgrade) hireStragglers(ctx context.Context) (callers []*member, _ error) {
	for _, gateway := range []string{"", u.oldGateway.URL()} {
		job := u.assign(u.version, gateway)
		job.binary, job.storeVersion = u.OldBinary, u.storeFloor
		m, err := u.hire(job)
		if err != nil {
			return nil, err
		}
		if err := await(ctx, m.Name+" to start", u.fleet.join(m)); err != nil {
			return nil, err
		}
		callers = append(callers, m)
	}
	return callers, nil
}

// deriveSome gives each owner a chain of records, each derived from the one before.
func (d *drill) deriveSome(ctx context.Context) error {
	return d.withClerk(ctx, d.world.Owners, func(ctx context.Context, c *clerk, owner int) error {
		_, _, err := c.insist(ctx, func(p *workload.Process) *workload.Call { return p.Chain(c.names, owner) })
		return err
	})
}

// forgetSource erases the first record of each chain, and asks for the last. The
// fleet may have written that again, so it is the checker that judges the answers.
func (u *upgrade) forgetSource(ctx context.Context) error {
	err := u.withClerk(ctx, u.world.Owners, func(ctx context.Context, c *clerk, owner int) error {
		for _, kind := range []wire.OpKind{wire.EraseKey, wire.Get} {
			_, _, err := c.insist(ctx, func(p *workload.Process) *workload.Call {
				call := p.Chain(c.names, owner)
				op := call.Ops[0]
				if kind == wire.Get {
					op = call.Ops[len(call.Ops)-1]
				}
				call.Ops = []wire.Op{{Kind: kind, Namespace: op.Namespace, Key: op.Key}}
				return call
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		u.say("Saved a chain of derived memories for each of %s, and erased its first source.", count(u.world.Owners, "owner"))
	}
	return err
}

// awaitRefusal waits for a node of the old binary to stop, and to say why.
func (u *upgrade) awaitRefusal(ctx context.Context, node *dev.Process) error {
	err := await(ctx, node.Name+" to stop", func() error {
		if node.Running() {
			return errors.New("it runs on, below the store floor")
		}
		return nil
	})
	if err != nil {
		return err
	}
	lines := strings.Split(strings.TrimSpace(node.Output()), "\n")
	last := lines[len(lines)-1]
	atMark := strings.HasSuffix(last, "behind: is a directory") // all that version 7's first release can say of it
	if node.Err() == nil || !strings.Contains(last, "store version") && !atMark {
		return fmt.Errorf("%s stopped without naming the store version: %s", node.Name, last)
	}
	u.say("%s stops: %s", node.Name, show.Safe(last))
	return nil
}

// awaitShutOut lets an old worker knock for a while. That it got no data is the checker's to show.
func (d *drill) awaitShutOut(ctx context.Context, m *member, resumed check.Time) error {
	since := func(match func(*check.Call) bool) int {
		return d.ledger.count(func(c *check.Call) bool { return c.Process == m.Name && c.End > resumed && match(c) })
	}
	refused := func(c *check.Call) bool { return c.Err == memory.BelowFloor }
	gotData := func(c *check.Call) bool {
		return slices.ContainsFunc(c.Results, func(r check.Result) bool { return len(r.Rows) > 0 })
	}
	err := await(ctx, m.Name+" to be refused", func() error {
		if since(refused)+since(gotData) == 0 {
			return errors.New("it has had no answer")
		}
		return nil
	})
	if err := cmp.Or(err, host.Sleep(ctx, time.Second), m.retire(ctx)); err != nil {
		return err
	}
	who := m.Name
	if throughGateway(m) {
		who += "'s gateway"
	}
	d.say("%s wakes and carries on: %s refused with below_floor, %d given data.", who, count(since(refused), "call"), since(gotData))
	return nil
}

// refuseOldBinary tries the old binary on an upgraded directory, which must be none the worse for it.
func (u *upgrade) refuseOldBinary(ctx context.Context) error {
	u.heading("6. The old binary is tried on an upgraded directory")
	node := u.cluster.Nodes[0]
	if err := node.Stop(); err != nil {
		return err
	}
	node.Argv[0] = u.OldBinary
	if err := cmp.Or(node.Start(), u.awaitRefusal(ctx, node), u.swap(ctx, node, u.Binary)); err != nil {
		return err
	}
	u.say("The new binary opens it again, and its state hashes match.")
	return nil
}
