package main

import (
	"context"
	"fmt"

	"github.com/lanternway/lethe/client"
)

// LeaderZoneCmd is `lethe node leader-zone`.
type LeaderZoneCmd struct {
	Zone string `arg:"" optional:"" help:"The zone, as lethe status names it."`
	None bool   `help:"Spread the leaders over all zones again."`
	NodesFlags
}

// Run returns once the choice is saved. The leaders follow.
func (l *LeaderZoneCmd) Run(ctx context.Context) error {
	if l.None == (l.Zone != "") {
		return wrongUsage("give either a zone or --none")
	}
	return l.with(ctx, func(c *client.Client) error {
		if err := c.SetLeaderZone(ctx, l.Zone); err != nil {
			return err
		}
		if l.None {
			fmt.Println("The leaders spread over all zones.")
		} else {
			fmt.Printf("The leaders move to zone %s; lethe status shows how far they are.\n", l.Zone)
		}
		return nil
	})
}
