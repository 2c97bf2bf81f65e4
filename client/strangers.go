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

// strangerPatience is how long a start waits for an address that its cluster does not list.
const strangerPatience = 500 * time.Millisecond

// nodesByCluster says whose each of the given nodes is, leaving out the silent. Without TLS the node that
// answered first may be a stranger's, at an address that a removed one had.
func (c *Client) nodesByCluster(ctx context.Context, options Options) map[string][]string {
	ctx, cancel := context.WithTimeout(ctx, strangerPatience)
	defer cancel()
	clusters := make([]string, len(options.Nodes))
	var asking sync.WaitGroup
	for i, address := range options.Nodes {
		if slices.ContainsFunc(c.Members(), func(m wire.Member) bool { return m.Address == address }) {
			clusters[i] = c.ClusterID()
			continue
		}
		asking.Go(func() {
			if other, err := dial(ctx, Options{Nodes: []string{address}, APIKey: options.APIKey}); err == nil {
				clusters[i] = other.ClusterID()
				other.link.close()
			}
		})
	}
	asking.Wait()
	nodes := map[string][]string{}
	for i, cluster := range clusters {
		if cluster != "" {
			nodes[cluster] = append(nodes[cluster], options.Nodes[i])
		}
	}
	return nodes
}

// ofMostNodes returns c, or else closes it for a Client of the cluster that more of the given nodes belong to.
func (c *Client) ofMostNodes(ctx context.Context, options Options) (*Client, error) {
	nodes := c.nodesByCluster(ctx, options)
	ranked := slices.SortedFunc(maps.Keys(nodes), func(a, b string) int { return len(nodes[b]) - len(nodes[a]) })
	if len(ranked) < 2 {
		return c, nil
	}
	first, second := nodes[ranked[0]], nodes[ranked[1]]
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
