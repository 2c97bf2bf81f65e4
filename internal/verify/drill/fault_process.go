package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
)

// crash kills processes, does something while they are down, and starts them again.
func (b *blow) crash(ctx context.Context, meanwhile func(*dev.Process) error, processes ...*dev.Process) error {
	if err := kill(processes...); err != nil {
		return err
	}
	for _, p := range processes {
		if meanwhile != nil {
			if err := meanwhile(p); err != nil {
				return err
			}
		}
	}
	if err := host.Sleep(ctx, b.length); err != nil {
		return err
	}
	return start(processes...)
}

func (b *blow) killOne(ctx context.Context) (string, error) {
	return fmt.Sprintf("%s was down for %s", b.node.Name, seconds(b.length)), b.crash(ctx, nil, b.node)
}

func (b *blow) killAll(ctx context.Context) (string, error) {
	b.length /= 4
	return fmt.Sprintf("all nodes were down for %s", seconds(b.length)), b.crash(ctx, nil, b.cluster.Nodes...)
}

// losePower takes from nodes what a reboot would: their memory and their sync
// counter. It cannot drop what the kernel has yet to write out.
func (b *blow) losePower(ctx context.Context) (string, error) {
	nodes, who := b.cluster.Nodes, "all nodes"
	if b.length /= 4; b.rng.IntN(3) == 0 {
		nodes, who = []*dev.Process{b.node}, b.node.Name
	}
	return who + " came back from a kill without a sync counter", b.crash(ctx, dropWitness, nodes...)
}

func dropWitness(node *dev.Process) error {
	path, err := node.WitnessPath()
	if err != nil {
		return err
	}
	return os.Remove(path)
}

func (b *blow) restart(ctx context.Context) (string, error) {
	began := time.Now()
	if err := b.node.Stop(); err != nil {
		return "", err
	}
	effect := fmt.Sprintf("%s handed over and stopped in %s", b.node.Name, seconds(time.Since(began)))
	return effect, cmp.Or(host.Sleep(ctx, b.length/2), b.node.Start())
}

func (b *blow) pauseLeader(ctx context.Context) (string, error) {
	return b.freeze(ctx, b.node, func(ctx context.Context) error {
		_, err := b.node.State(ctx)
		return err
	})
}

// freeze pauses a process and makes sure that it no longer answers.
func (b *blow) freeze(ctx context.Context, p *dev.Process, ask func(context.Context) error) (string, error) {
	if err := cmp.Or(p.Pause(), host.Sleep(ctx, b.length-silence)); err != nil {
		return "", err
	}
	briefly, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if ask(briefly) == nil {
		return "", noEffect(p.Name + " answered while it was paused")
	}
	return fmt.Sprintf("%s was frozen for %s", p.Name, seconds(b.length)), p.Resume()
}

func (b *blow) pauseGateway(ctx context.Context) (string, error) {
	defer b.excuse(throughGateway)()
	return b.freeze(ctx, b.cluster.Gateways[0], b.askGateway)
}

func (b *blow) killGateway(ctx context.Context) (string, error) {
	defer b.excuse(throughGateway)()
	gateway := b.cluster.Gateways[0]
	if err := b.crash(ctx, nil, gateway); err != nil {
		return "", err
	}
	effect := fmt.Sprintf("%s was down for %s", gateway.Name, seconds(b.length))
	return effect, await(ctx, "the gateway to serve", func() error { return b.askGateway(ctx) })
}

func (d *drill) askGateway(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.gateway+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

func throughGateway(m *member) bool { return m.Gateway != "" }

func (b *blow) pauseWorker(ctx context.Context) (string, error) {
	b.fleet.staffing.Lock()
	m := b.fleet.slots[b.rng.IntN(b.Processes)]
	defer b.ledger.beginFault(check.ProcessPaused, m.Name)()
	err := m.pause(ctx)
	b.fleet.staffing.Unlock()
	b.length *= 2 // some pauses outlast the lease
	return fmt.Sprintf("%s was frozen for %s", m.Name, seconds(b.length)), cmp.Or(err, host.Sleep(ctx, b.length), m.resume())
}

func (b *blow) killWorker(ctx context.Context) (string, error) {
	b.fleet.staffing.Lock()
	defer b.fleet.staffing.Unlock()
	slot := b.rng.IntN(b.Processes)
	m := b.fleet.slots[slot]
	defer b.ledger.beginFault(check.ProcessPaused, m.Name)()
	m.kill()
	unknown := b.ledger.count(func(c *check.Call) bool { return c.Process == m.Name && c.End == check.Never })
	_, err := b.fill(ctx, slot, m.Version)
	return fmt.Sprintf("%s died with %s under way", m.Name, count(unknown, "change")), err
}
