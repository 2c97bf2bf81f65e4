package client

import (
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// Take is for a gateway that runs inside a node. Its leases and bulk writes still go through a socket.
func (c *Client) Take(shortcut *transport.Shortcut) { c.link.pool.Take(shortcut) }

// LeaderOf returns the node that a call about the owner would be sent to first, or zero.
func (c *Client) LeaderOf(owner string) wire.NodeID { return c.link.session.LeaderOf(owner) }
