package client

import "github.com/lanternway/lethe/internal/base/admit"

// GateStats count the calls that have waited, or been refused, in this process.
type GateStats = admit.Stats

// Gates yields them for each kind of call, summed over the nodes.
func (c *Client) Gates(yield func(name string, stats GateStats) bool) { c.link.session.Gates(yield) }
