package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

const nodePollEvery = 250 * time.Millisecond

// MemberFlags name a node, and the way to its cluster.
type MemberFlags struct {
	ID wire.NodeID `arg:"" help:"The node's id."`
	NodesFlags
}

// NodesFlags are the way to a cluster's nodes.
type NodesFlags struct {
	Endpoint string   `env:"LETHE_ENDPOINT" default:"http://127.0.0.1:7400" placeholder:"URL" help:"A gateway, to find the nodes by (default: ${default})."`
	Nodes    []string `placeholder:"HOST:PORT" help:"Some storage nodes, in place of a gateway."`
	ClusterFlag
	AccessFlags
}

func (f *NodesFlags) with(ctx context.Context, work func(*client.Client) error) error {
	c, err := client.Dial(ctx, f.options(f.wayBy(f.Nodes, f.Endpoint)))
	if err != nil {
		return err
	}
	defer c.Close()
	return work(c)
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(nodePollEvery):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitDrained waits until the map lists the node for no group, and the node, if
// it answers, has deleted its replicas and confirmed that their bytes are gone. It keeps node current.
func awaitDrained(ctx context.Context, c *client.Client, node *client.NodeStatus) error {
	var ticker show.Ticker
	for node.Groups > 0 || stillHolds(ctx, c, node) {
		if node.FormerDisk && node.Groups == 0 {
			return fmt.Errorf("receipts wait for the former disk of node %d; destroy it, run `lethe node declare-destroyed %[1]d`, and repeat this", node.ID)
		}
		if ticker.Due() {
			fmt.Fprintf(os.Stderr, "Node %d is still in %s, and has %s to purge. Groups move while enough other nodes are up; see lethe status.\n",
				node.ID, show.Count(node.Groups, "group", "groups"), show.Count(node.OwesPurges, "more", "more"))
		}
		if err := pause(ctx); err != nil {
			return err
		}
		if next, err := c.GetNode(ctx, node.ID); err == nil {
			*node = *next
		} else if !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		if !node.Draining {
			return fmt.Errorf("the drain of node %d was cancelled", node.ID)
		}
	}
	return nil
}

func stillHolds(ctx context.Context, c *client.Client, node *client.NodeStatus) bool {
	ctx, cancel := transport.WithTimeoutAfterLookup(ctx, nodeAnswerLimit, node.Address)
	defer cancel()
	state, err := c.Node(ctx, node.Address)
	return err == nil && state.Node == node.ID && len(state.Groups)+node.OwesPurges > 0
}

// NodeDrainCmd is `lethe node drain`.
type NodeDrainCmd struct {
	MemberFlags
	NoWait bool `xor:"mode" help:"Return once the drain has begun."`
	Cancel bool `xor:"mode" help:"Let the node hold replicas again."`
}

// Run returns once the node holds nothing, or says that it cannot tell. It is safe to repeat.
func (d *NodeDrainCmd) Run(ctx context.Context) error {
	return d.with(ctx, func(c *client.Client) error {
		change, outcome := c.DrainNode, "Node %d holds nothing, and gets nothing new. It may be stopped or removed.\n"
		if d.Cancel {
			change, outcome = c.UndrainNode, "Node %d may hold replicas again.\n"
		} else if d.NoWait {
			outcome = "Node %d is draining.\n"
		}
		node, err := change(ctx, d.ID)
		if err == nil && !d.Cancel && !d.NoWait {
			if err = partWay(awaitDrained(ctx, c, node)); node.OwesPurges > 0 {
				outcome = "Node %d is in no group, but does not answer. Its disk may still hold rows, and receipts wait for it. " +
					"Start it and repeat this, or remove it and destroy that disk.\n"
			}
		}
		if err == nil {
			fmt.Printf(outcome, d.ID)
		}
		return err
	})
}

// NodeRemoveCmd is `lethe node remove`.
type NodeRemoveCmd struct{ MemberFlags }

// Run drains the node, and then bars it. It is safe to repeat.
func (r *NodeRemoveCmd) Run(ctx context.Context) error {
	return r.with(ctx, func(c *client.Client) error {
		node, err := c.DrainNode(ctx, r.ID)
		if err != nil {
			return err
		}
		for removed := false; err == nil && !removed; {
			if err = awaitDrained(ctx, c, node); err == nil {
				node, err = c.RemoveNode(ctx, r.ID)
				removed = err == nil && node.Lost
			}
		}
		if err == nil {
			fmt.Printf("Node %d is removed, and stops if it is running.\n", r.ID)
		}
		if err == nil && node.OwesPurges > 0 {
			fmt.Printf("Its disk may still hold rows, and receipts wait for it. Destroy that disk, then run: lethe node declare-destroyed %d\n", r.ID)
		}
		return partWay(err)
	})
}

// DeclareDestroyedCmd is `lethe node declare-destroyed`.
type DeclareDestroyedCmd struct{ MemberFlags }

// Run records the operator's word.
func (d *DeclareDestroyedCmd) Run(ctx context.Context) error {
	return d.with(ctx, func(c *client.Client) error {
		node, err := c.DeclareDestroyed(ctx, d.ID)
		if err == nil && !node.Lost {
			fmt.Printf("Receipts no longer wait for the former disk of node %d.\n", d.ID)
		} else if err == nil {
			fmt.Printf("Receipts will show node %d as purged, by an operator's word.\n", d.ID)
		}
		return err
	})
}

// NodeCanStopCmd is `lethe node can-stop`.
type NodeCanStopCmd struct {
	MemberFlags
	Wait time.Duration `placeholder:"DURATION" help:"Keep asking for this long."`
}

// Run fails unless every group of the node can do without it.
func (s *NodeCanStopCmd) Run(ctx context.Context) error {
	return s.with(ctx, func(c *client.Client) error {
		hasLeft := isBarred(ctx, c, s.ID)
		for deadline := time.Now().Add(s.Wait); ; {
			switch hazards, err := c.StopHazards(ctx, s.ID); {
			case err != nil:
				return err
			case hasLeft || slices.ContainsFunc(c.Members(), func(m client.Member) bool { return m.ID == s.ID && m.Lost }):
				return fmt.Errorf("node %d is no longer a member, and a machine that has replaced it has another id; see `lethe status`", s.ID)
			case len(hazards) == 0:
				fmt.Printf("Node %d may be stopped.\n", s.ID)
				return nil
			case time.Now().After(deadline):
				return fmt.Errorf("do not stop node %d now:\n  %s", s.ID, strings.Join(hazards, "\n  "))
			}
			if err := pause(ctx); err != nil {
				return err
			}
		}
	})
}

// isBarred asks the control group, since a node's map may lag behind a removal. Without that group the map must do.
func isBarred(ctx context.Context, c *client.Client, id client.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, nodeAnswerLimit)
	defer cancel()
	node, err := c.GetNode(ctx, id)
	return err == nil && node.Lost
}
