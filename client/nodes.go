package client

import (
	"context"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// NodeStatus is a storage node as the control group sees it.
type NodeStatus = wire.NodeStatus

// JoinNode adds a storage node to the cluster, and returns its id. The member
// needs an address and a random ticket; a repeat with that ticket gets the same id.
// With an id, it gives that node a new address. `lethe node --join` calls it.
func (c *Client) JoinNode(ctx context.Context, member Member) (*NodeStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.JoinNode, Node: &member, Version: memory.StoreVersion})
	return reply.Node, err
}

// DrainNode starts to move a node's replicas away. It is done when Groups is zero.
func (c *Client) DrainNode(ctx context.Context, id NodeID) (*NodeStatus, error) {
	return c.onNode(ctx, wire.DrainNode, id)
}

// UndrainNode lets a node that is draining, or drained, hold replicas again.
func (c *Client) UndrainNode(ctx context.Context, id NodeID) (*NodeStatus, error) {
	return c.onNode(ctx, wire.UndrainNode, id)
}

// RemoveNode bars a node that holds nothing, for ever. Any other starts to drain,
// so repeat the call until Lost is set.
func (c *Client) RemoveNode(ctx context.Context, id NodeID) (*NodeStatus, error) {
	return c.onNode(ctx, wire.RemoveNode, id)
}

// DeclareDestroyed vouches that the disk of a node which is barred, or the former disk of one that was replaced, no longer
// exists, so that receipts stop waiting for it to purge.
func (c *Client) DeclareDestroyed(ctx context.Context, id NodeID) (*NodeStatus, error) {
	return c.onNode(ctx, wire.DeclareDestroyed, id)
}

// GetNode returns one node's part of Status.
func (c *Client) GetNode(ctx context.Context, id NodeID) (*NodeStatus, error) {
	return c.onNode(ctx, wire.GetNode, id)
}

func (c *Client) onNode(ctx context.Context, verb wire.Verb, id NodeID) (*NodeStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: verb, Node: &Member{ID: id}})
	return reply.Node, err
}

// SplitShard orders a shard to begin at a point of the hash space, as in a
// ShardStatus's range. Shards split by themselves as they grow or run hot. It gets
// ErrConflict while the shard at that point is being split or moved.
func (c *Client) SplitShard(ctx context.Context, at uint32) error {
	_, err := c.control(ctx, wire.Call{Verb: wire.SplitShard, At: at})
	return err
}

// SetLeaderZone keeps the shards' leaders in a zone while its nodes are well, or with "" in none. No data moves.
func (c *Client) SetLeaderZone(ctx context.Context, zone string) error {
	_, err := c.control(ctx, wire.Call{Verb: wire.SetLeaderZone, Name: zone})
	return err
}

// NodeWithMap is Node, with the node's copy of the shard map if it has one.
func (o Options) NodeWithMap(ctx context.Context, address string) (*NodeState, error) {
	return o.askNode(ctx, address, wire.NodeCall{Map: true})
}

// StopHazards says, in words, what speaks against stopping a node now. With none,
// every group that it is in can do without it. The answer reserves nothing, so ask
// for one node at a time.
func (c *Client) StopHazards(ctx context.Context, id NodeID) ([]string, error) {
	if err := c.Ping(ctx); err != nil {
		return nil, err
	}
	cluster := c.link.session.Map()
	if cluster.Member(id) == nil {
		return nil, memory.Errorf(memory.NotFound, "the cluster has no node %d; lethe status lists them", id)
	}
	const answerLimit = 2 * time.Second
	var mu sync.Mutex
	var all sync.WaitGroup
	accounts := map[NodeID]*NodeState{}
	for _, peer := range cluster.Neighbourhood(id) {
		all.Go(func() {
			asking, cancel := transport.WithTimeoutAfterLookup(ctx, answerLimit, cluster.Member(peer).Address)
			defer cancel()
			if account, err := c.Node(asking, cluster.Member(peer).Address); err == nil && account.Node == peer {
				mu.Lock()
				defer mu.Unlock()
				accounts[peer] = account
			}
		})
	}
	all.Wait()
	return placement.StopHazards(id, cluster, accounts), ctx.Err()
}
