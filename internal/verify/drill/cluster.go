package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/wire"
)

// open starts the drill's own cluster, or joins a running one.
func (d *drill) open(ctx context.Context) (err error) {
	if len(d.Addresses) > 0 {
		return d.join(ctx)
	}
	cfg, digestEvery := dev.Config{Binary: d.Binary, Dir: d.dir, Nodes: d.Nodes, Gateways: 1, Lease: d.Lease}, "10s"
	if chosen(d.Faults, lateRequest) {
		cfg.Gateways = 2
	}
	if chosen(d.Faults, lostZone) {
		cfg.Zones = zones
	}
	if d.OldBinary != "" {
		cfg.Binary, cfg.Gateways, digestEvery = d.OldBinary, 2, "1s"
	}
	d.heading("Lethe drill, seed %d: %s, %s and %s, each a process of its own.",
		d.Seed, count(d.Nodes, "storage node"), count(cfg.Gateways, "gateway"), count(d.Processes, "reader/writer"))
	if d.cluster, err = dev.New(cfg); err != nil {
		return err
	}
	d.addresses, d.gateway = d.cluster.Addresses(), d.cluster.Endpoint()
	if err := cmp.Or(d.prepareSpares(), d.addBackupKey()); err != nil {
		return err
	}
	for _, node := range d.machines {
		node.Argv = append(node.Argv, "--memory-mb=256", "--clock-file="+clockFile(node))
		if len(d.Faults) > 0 {
			// Short logs make replicas catch up by snapshot, and frequent state
			// hashes show a replica that has gone astray.
			node.Argv = append(node.Argv, "--log-entries=100", "--digest-every="+digestEvery)
		}
		if chosen(d.Faults, "purge") {
			node.Argv = append(node.Argv, "--purge-within="+purgeWithin.String())
		}
	}
	if slices.ContainsFunc(d.chosenFaults(), func(f fault) bool { return f.relayed }) {
		if d.network, err = newNetwork(d.machines); err != nil {
			return err
		}
	}
	if err := patiently(ctx, d.cluster.Start); err != nil {
		return err
	}
	d.admin, err = dial(ctx, client.Options{Nodes: d.addresses})
	return err
}

func (d *drill) close() (err error) {
	if d.admin != nil {
		d.admin.Close()
	}
	if d.cluster != nil {
		err = d.cluster.Close()
	}
	if d.network != nil {
		d.network.close()
	}
	d.workerLog.Close()
	return err
}

func patiently(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return wait(ctx)
}

// whole waits until every group has a leader, and every replica has applied what
// its leader had by then. After that, another disk may go bad.
func (d *drill) whole(ctx context.Context) error {
	if d.cluster != nil {
		if err := patiently(ctx, d.cluster.Ready); err != nil {
			return err
		}
	}
	goal := map[wire.GroupID]uint64{}
	return await(ctx, "every replica to catch up", func() error {
		states, err := d.survey(ctx)
		if err != nil {
			return err
		}
		if err := trouble(states); err != nil {
			return err
		}
		for node, g := range replicas(states) {
			if _, set := goal[g.Group]; !set && g.Leader == node {
				goal[g.Group] = g.Applied
			}
		}
		for node, g := range replicas(states) {
			if g.Applied < goal[g.Group] {
				return fmt.Errorf("node %d has applied %d of group %d's %d entries", node, g.Applied, g.Group, goal[g.Group])
			}
		}
		return nil
	})
}

// survey asks all nodes how they are. A silent node's state is nil.
func (d *drill) survey(ctx context.Context) ([]*client.NodeState, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	addresses := d.addresses
	if d.cluster != nil {
		addresses = d.cluster.Addresses() // with those that have joined
	}
	states := make([]*client.NodeState, len(addresses))
	var all errgroup.Group
	for i, address := range addresses {
		all.Go(func() (err error) {
			if states[i], err = d.admin.Node(ctx, address); err != nil {
				return fmt.Errorf("the node at %s does not answer", address)
			}
			return nil
		})
	}
	return states, all.Wait()
}

func replicas(states []*client.NodeState) iter.Seq2[wire.NodeID, wire.GroupState] {
	return func(yield func(wire.NodeID, wire.GroupState) bool) {
		for _, state := range states {
			for _, g := range state.Groups {
				if !yield(state.Node, g) {
					return
				}
			}
		}
	}
}

// trouble says what keeps a cluster whose nodes all answer from being in full health.
func trouble(states []*client.NodeState) error {
	served := map[wire.GroupID]bool{}
	for node, g := range replicas(states) {
		if g.Rejoining {
			return fmt.Errorf("node %d is rejoining", node)
		}
		served[g.Group] = served[g.Group] || g.Serving
	}
	for _, g := range replicas(states) {
		if !served[g.Group] {
			return fmt.Errorf("group %d has no leader", g.Group)
		}
	}
	if i := slices.IndexFunc(states, func(s *client.NodeState) bool { return !s.Clock }); i >= 0 {
		return fmt.Errorf("node %d does not know the time", states[i].Node)
	}
	return nil
}

// leaderOf returns the node that serves a group, and how many shards it leads.
func (d *drill) leaderOf(ctx context.Context, group wire.GroupID) (leader *dev.Process, shards int, err error) {
	err = await(ctx, "a leader", func() error {
		states, err := d.survey(ctx)
		if err != nil {
			return err
		}
		leads := map[wire.NodeID]int{}
		for node, g := range replicas(states) {
			if g.Serving && g.Group != wire.ControlGroup {
				leads[node]++
			}
			if g.Serving && g.Group == group {
				leader = d.cluster.Nodes[node-1]
			}
		}
		if leader == nil {
			return errors.New("there is none")
		}
		shards = leads[leader.ID]
		return nil
	})
	return leader, shards, err
}

// kill ends processes as a crash does. One that had ended by itself is a failure.
func kill(processes ...*dev.Process) error {
	for _, p := range processes {
		if p.Signal(syscall.SIGSTOP) != nil { // so that none outlives the others by a message
			return fmt.Errorf("%s was down before its kill: %w", p.Name, p.Err())
		}
	}
	for _, p := range processes {
		p.Kill()
	}
	return nil
}

func start(processes ...*dev.Process) error {
	for _, p := range processes {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}
