package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

// These faults last until the silent nodes are sidelined. That takes a control group of five, so spares join first.

const (
	lostZone        = "lost-zone"
	sideliningNodes = 5
	zones           = 3
)

func (b *blow) silenceNode(ctx context.Context) (string, error) {
	if _, err := b.prepareSilence(ctx); err != nil {
		return "", err
	}
	began, silent := time.Now(), b.node.ID
	b.network.weather.Store(&weather{on: func(from, to wire.NodeID) bool { return from == silent || to == silent }, loss: 1})
	_, err := b.awaitSidelines(ctx, b.node)
	b.network.weather.Store(nil)
	return fmt.Sprintf("%s was sidelined after %s, and returned", b.node.Name, seconds(time.Since(began))), cmp.Or(err, b.awaitLifts(ctx))
}

func (b *blow) rebootBesideDead(ctx context.Context) (string, error) {
	voters, err := b.prepareSilence(ctx)
	if err != nil {
		return "", err
	}
	fellows := slices.DeleteFunc(voters, func(id wire.NodeID) bool { return id == b.node.ID })
	rebooted := b.cluster.Nodes[fellows[b.rng.IntN(len(fellows))]-1]
	if err := kill(b.node); err != nil {
		return "", err
	}
	settled, err := b.awaitSidelines(ctx, b.node)
	if err != nil {
		return "", err
	}
	b.length /= 4
	if err := b.crash(ctx, dropWitness, rebooted); err != nil {
		return "", err
	}
	back := time.Now()
	if err := b.awaitService(ctx, settled, b.node); err != nil {
		return "", err
	}
	effect := fmt.Sprintf("%s was dead, and all was served %s after the reboot of %s", b.node.Name, seconds(time.Since(back)), rebooted.Name)
	return effect, cmp.Or(b.node.Start(), b.awaitLifts(ctx))
}

func (b *blow) loseZone(ctx context.Context) (string, error) {
	if _, err := b.prepareSilence(ctx); err != nil {
		return "", err
	}
	zone := b.cluster.Zone(b.node.ID)
	dead := slices.DeleteFunc(slices.Clone(b.cluster.Nodes), func(p *dev.Process) bool { return b.cluster.Zone(p.ID) != zone })
	if err := kill(dead...); err != nil {
		return "", err
	}
	settled, err := b.awaitSidelines(ctx, dead...)
	if err := cmp.Or(err, b.awaitService(ctx, settled, dead...)); err != nil {
		return "", err
	}
	for _, node := range dead {
		if err := dropWitness(node); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("all was served without %s, which has %s", zone, count(len(dead), "node")), cmp.Or(start(dead...), b.awaitLifts(ctx))
}

// prepareSilence waits until each group could do without any zone, and aims the blow at a shard's leader. It returns that shard's voters.
func (b *blow) prepareSilence(ctx context.Context) (voters []wire.NodeID, err error) {
	for len(b.cluster.Nodes) < sideliningNodes && err == nil {
		_, err = b.joinNode(ctx)
	}
	if err := cmp.Or(err, b.endDrain(ctx), b.whole(ctx)); err != nil {
		return nil, err
	}
	var shards []wire.GroupState
	err = await(ctx, "the groups to be spread over the nodes", func() error {
		states, err := b.others(ctx, nil)
		shards = nil
		for _, g := range replicas(states) {
			if !b.isSpread(&g) {
				return fmt.Errorf("group %d has yet to move", g.Group)
			}
			if g.Serving && g.Group != wire.ControlGroup {
				shards = append(shards, g)
			}
		}
		if err == nil && shards == nil {
			return errors.New("no shard has a leader")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	shard := shards[b.rng.IntN(len(shards))]
	b.node = b.cluster.Nodes[shard.Leader-1]
	return shard.Roster.Voters, nil
}

func (b *blow) isSpread(g *wire.GroupState) bool {
	size := placement.Replication
	if g.Group == wire.ControlGroup {
		size = sideliningNodes
	}
	inZone, most := map[string]int{}, 0
	for _, id := range g.Roster.Voters {
		if zone := b.cluster.Zone(id); zone != "" {
			inZone[zone]++
			most = max(most, inZone[zone])
		}
	}
	return len(g.Roster.Voters) == size && g.Roster.Learner == 0 && 2*most < size
}

// others returns the states of all nodes but the silent ones.
func (d *drill) others(ctx context.Context, silent []*dev.Process) (states []*client.NodeState, err error) {
	for _, node := range d.cluster.Nodes {
		if slices.Contains(silent, node) {
			continue
		}
		state, err := node.State(ctx)
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return states, nil
}

// awaitSidelines returns each group's roster, once the shards could do without the silent nodes' answers.
func (d *drill) awaitSidelines(ctx context.Context, silent ...*dev.Process) (rosters map[wire.GroupID]wire.RosterVersion, err error) {
	err = await(ctx, "the silent nodes to be sidelined", func() error {
		states, err := d.others(ctx, silent)
		rosters = map[wire.GroupID]wire.RosterVersion{}
		for node, g := range replicas(states) {
			lacksOne := slices.ContainsFunc(silent, func(p *dev.Process) bool { return g.Roster.Votes(p.ID) })
			if lacksOne && g.Group != wire.ControlGroup && g.Roster.Votes(node) && g.Sidelined == 0 {
				return fmt.Errorf("node %d has settled nothing in shard %d", node, g.Group)
			}
			rosters[g.Group] = g.Roster.Version
		}
		return err
	})
	return rosters, err
}

// awaitService leaves out the groups that have split off or moved since. A reboot may have met one before it had settled again.
func (d *drill) awaitService(ctx context.Context, rosters map[wire.GroupID]wire.RosterVersion, silent ...*dev.Process) error {
	return await(ctx, "all groups to be served without the silent nodes", func() error {
		states, err := d.others(ctx, silent)
		done := map[wire.GroupID]bool{}
		for _, g := range replicas(states) {
			done[g.Group] = done[g.Group] || g.Serving || g.Roster.Version > rosters[g.Group]
		}
		for group := range rosters {
			if !done[group] {
				return cmp.Or(err, fmt.Errorf("group %d has no leader", group))
			}
		}
		return err
	})
}

func (d *drill) awaitLifts(ctx context.Context) error {
	return await(ctx, "the nodes that are back to count again", func() error {
		status, err := d.admin.Status(ctx)
		if err == nil && slices.ContainsFunc(status.Nodes, func(node wire.NodeStatus) bool { return node.Sidelined }) {
			return errors.New("one is still sidelined")
		}
		return err
	})
}
