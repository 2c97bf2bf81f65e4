package client

import "github.com/lanternway/lethe/internal/base/admit"

// GateStats count the calls that have waited, or been refused, in this process.
type GateStats = admit.Stats

// Gates yields them for each kind of call, summed over the nodes.
func (c *Client) Gates(yield func(name string, stats GateStats) bool) { c.link.session.Gates(yield) }

// Silent reports whether calls wait in vain for an owner's shard. A gateway then holds further ones back.
func (c *Client) Silent(owner string) bool { return c.link.session.Silent(owner) }
