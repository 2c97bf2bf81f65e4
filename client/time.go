package client

import "time"

// Now returns the present on the cluster's clock, by which NotAfter and deadlines are
// judged. It carries the nodes' latest answer forward, and never reads this machine's wall clock.
func (c *Client) Now() time.Time { return c.link.session.Now().UTC() }
