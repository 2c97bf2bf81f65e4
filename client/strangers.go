package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Without TLS the node that answered first may be a stranger's, at an address that a removed one had.
// strangerPatience is how long a start waits for the others, unless over half have agreed.
const strangerPatience = 500 * time.Millisecond

func (c *Client) lists(address string) bool {
	return slices.ContainsFunc(c.Members(), func(m wire.Member) bool { return m.Address == address })
}

// nodesByCluster says whose each of the given nodes is. A silent one counts for each cluster that lists it.
func (c *Client) nodesByCluster(ctx context.Context, options Options) map[string][]string {
	ctx, cancel := context.WithTimeout(ctx, strangerPatience)
	defer cancel()
	answers, votes := make([]*Client, len(options.Nodes)), map[string]int{}
	var asking sync.WaitGroup
	var counting sync.Mutex
	for i, address := range options.Nodes {
		asking.Go(func() {
			other, err := dial(ctx, Options{Nodes: []string{address}, APIKey: options.APIKey})
			if err != nil {
				return
			}
			other.link.close() // its map stays
			counting.Lock()
			defer counting.Unlock()
			answers[i] = other
			if votes[other.ClusterID()]++; votes[other.ClusterID()] > len(answers)/2 {
				cancel()
			}
		})
	}
	asking.Wait()
	clusters := map[string]*Client{c.ClusterID(): c}
	for _, other := range answers {
		if other != nil {
			clusters[other.ClusterID()] = other
		}
	}
	nodes := map[string][]string{}
	for id, cluster := range clusters {
		for i, address := range options.Nodes {
			if other := answers[i]; other != nil && other.ClusterID() == id || other == nil && cluster.lists(address) {
				nodes[id] = append(nodes[id], address)
			}
		}
	}
	return nodes
}

// ofMostNodes returns c, or else closes it for a Client of the cluster that more of the given nodes belong to.
func (c *Client) ofMostNodes(ctx context.Context, options Options) (*Client, error) {
	nodes := c.nodesByCluster(ctx, options)
	ranked := slices.SortedFunc(maps.Keys(nodes), func(a, b string) int { return len(nodes[b]) - len(nodes[a]) })
	if len(ranked) == 0 {
		return c, nil
	}
	first, second := nodes[ranked[0]], []string(nil)
	if len(ranked) > 1 {
		second = nodes[ranked[1]]
	}
	if len(first) > len(second) && ranked[0] == c.ClusterID() {
		return c, nil
	}
	c.link.close()
	if len(first) == len(second) {
		return nil, memory.Errorf(ErrInvalidRequest, "the nodes at %s and at %s belong to different clusters; list those of one", first, second)
	}
	options.Nodes = first
	return dial(ctx, options)
}
