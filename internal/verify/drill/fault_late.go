package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// lateRequest is the fault that needs a second gateway.
	lateRequest = "late-request"
	// latePause outlasts a write's time, whatever the clocks do meanwhile.
	latePause = wire.DefaultNotAfter + 3*time.Second
)

// delayRequests leaves copies of a put waiting in the second gateway, on an open
// connection and in its accept queue, while its retry and an erase pass through the
// first. The copies have no id, as if that were forgotten, and must not apply.
func (b *blow) delayRequests(ctx context.Context) (string, error) {
	paused := b.cluster.Gateways[1]
	c, err := b.newClerk(ctx, b.fleet.oldest())
	if err != nil {
		return "", err
	}
	c.route.close()
	var routes [3]overHTTP
	for i, gateway := range []*dev.Process{b.cluster.Gateways[0], paused, paused} {
		options := remote.Options{Endpoint: gateway.URL(), Version: c.process.Version, Process: c.process.Name}
		if gateway == paused {
			options.Version += 100 // or a floor that rises during the pause would stop the copies first
		}
		if routes[i].gateway, err = remote.New(options); err != nil {
			return "", err
		}
		defer routes[i].close()
	}
	c.route = routes[0]
	defer b.ledger.beginFault(check.ProcessPaused, c.process.Name)()
	put := c.process.Load(c.names, b.rng.IntN(b.world.Records()))
	put.Ops[0].Key += "~late"

	if err := await(ctx, paused.Name+" to serve", func() error {
		return routes[1].gateway.Send(ctx, remote.Request{Path: "/readyz"}, func([]byte) error { return nil })
	}); err != nil {
		return "", err
	}
	if err := cmp.Or(paused.Pause(), host.Sleep(ctx, silence)); err != nil {
		return "", err
	}
	var copies errgroup.Group
	outcomes := make([]memory.Code, 2)
	for i := range outcomes {
		copies.Go(func() error {
			_, err := routes[1+i].send(ctx, put, func() {})
			if outcomes[i] = memory.CodeOf(err); unserved(outcomes[i]) || workload.GotNoLease(err) {
				return nil
			}
			return fmt.Errorf("a put that had waited in %s for %s was taken for new, and got %q", paused.Name, seconds(latePause), fmt.Sprint(err))
		})
	}

	erase := &workload.Call{Owner: put.Owner, Ops: []wire.Op{{Kind: wire.EraseKey, Namespace: put.Ops[0].Namespace, Key: put.Ops[0].Key}}}
	for _, call := range []*workload.Call{put, erase} {
		c.do(ctx, func(*workload.Process) *workload.Call { return call })
	}
	if err := cmp.Or(host.Sleep(ctx, latePause), paused.Resume(), copies.Wait()); err != nil {
		return "", err
	}
	return fmt.Sprintf("two copies of a put waited in %s for %s, and got %s", paused.Name, seconds(latePause), slices.Compact(outcomes)), nil
}
