package dev

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	pollEvery  = 25 * time.Millisecond
	askTimeout = 2 * time.Second
	tellEvery  = 5 * time.Second
)

// Ready waits until every process that should be running serves: each replica
// has joined its group, each group has a leader, and the gateways reach them. It
// fails at once if a process has failed, unless that is a node declared lost.
func (c *Cluster) Ready(ctx context.Context) error {
	var obstacle error
	for told := time.Now(); ; {
		states, found := c.nodeStates(ctx)
		for _, p := range c.Processes() {
			if r := p.latest(); r.err != nil && !r.expected && !isLost(states, p.ID) {
				return p.Err()
			}
		}
		if found == nil {
			found = c.checkGroups(ctx, states)
		}
		for _, p := range c.ServingHTTP() {
			if found == nil && p.Running() {
				found = p.askReady(ctx)
			}
		}
		if found == nil {
			return nil
		}
		if ctx.Err() == nil || obstacle == nil {
			obstacle = found
		}
		if c.config.OnDelay != nil && time.Since(told) > tellEvery {
			c.config.OnDelay(obstacle)
			told = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster is not ready (%w): %w; see the logs in %s", ctx.Err(), obstacle, c.Dir)
		case <-time.After(pollEvery):
		}
	}
}

// nodeStates returns what the running nodes say, and an error if one is silent.
func (c *Cluster) nodeStates(ctx context.Context) (states []*client.NodeState, silent error) {
	for _, p := range c.Nodes {
		if !p.Running() {
			continue
		}
		if state, err := p.State(ctx); err != nil {
			silent = fmt.Errorf("%s: %w", p.Name, err)
		} else {
			states = append(states, state)
		}
	}
	return states, silent
}

func isLost(states []*client.NodeState, id wire.NodeID) bool {
	return slices.ContainsFunc(states, func(s *client.NodeState) bool { return slices.Contains(s.Lost, id) })
}

func (c *Cluster) checkGroups(ctx context.Context, states []*client.NodeState) error {
	served := map[wire.GroupID]bool{}
	for _, state := range states {
		if !state.Clock {
			return fmt.Errorf("node %d does not know the time", state.Node)
		}
		for _, g := range state.Groups {
			if i := slices.IndexFunc(g.WaitsFor, c.isOutsider); i >= 0 {
				return fmt.Errorf("node %d waits for node %d, which joined by a command of its own; start it the same way", state.Node, g.WaitsFor[i])
			}
			if g.Rejoining {
				return fmt.Errorf("node %d is rejoining group %d, and waits for nodes %v", state.Node, g.Group, g.WaitsFor)
			}
			served[g.Group] = served[g.Group] || g.Serving
		}
	}
	if control, ours := served[wire.ControlGroup]; ours && !control && !slices.ContainsFunc(states, c.followsOutsider) {
		return errors.New("the control group has no leader")
	}
	status, err := c.status(ctx)
	if err != nil {
		return err
	}
	for _, shard := range status.Shards {
		if !served[shard.ID] && !c.isOutsider(shard.Leader) {
			return fmt.Errorf("shard %d has no leader", shard.ID)
		}
		for _, state := range states {
			has := slices.ContainsFunc(state.Groups, func(g wire.GroupState) bool { return g.Group == shard.ID })
			if !has && slices.Contains(shard.Replicas, state.Node) {
				return fmt.Errorf("node %d has not opened shard %d", state.Node, shard.ID)
			}
		}
	}
	return nil
}

// followsOutsider reports whether a node that a user has joined leads the control group.
func (c *Cluster) followsOutsider(state *client.NodeState) bool {
	return slices.ContainsFunc(state.Groups, func(g wire.GroupState) bool { return g.Group == wire.ControlGroup && c.isOutsider(g.Leader) })
}

func (c *Cluster) isOutsider(id wire.NodeID) bool { return int(id) > len(c.Nodes) }

func (c *Cluster) status(ctx context.Context) (*client.Status, error) {
	options := c.AsNode()
	options.Timeout = askTimeout
	cl, err := client.Dial(ctx, options)
	if err != nil {
		return nil, err
	}
	defer cl.Close()
	return cl.Status(ctx)
}

// State asks a node how it is.
func (p *Process) State(ctx context.Context) (*client.NodeState, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return client.Options{TLS: p.cluster.Certs("node")}.Node(ctx, p.Address)
}

func (p *Process) askReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL()+"/readyz", nil)
	if err != nil {
		return err
	}
	bundle, err := certs.Load(p.cluster.Certs("ca.crt"))
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: bundle.ToGateways()}).RoundTrip(request) // never through a proxy
	if err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers /readyz with %s", p.Name, response.Status)
	}
	return nil
}
