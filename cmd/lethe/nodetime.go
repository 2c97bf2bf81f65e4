package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
)

// AcceptTimeCmd is `lethe node accept-time`.
type AcceptTimeCmd struct {
	AccessFlags
	Time    string     `arg:"" help:"The true time, to within an hour, such as 2027-03-01T09:30:00Z."`
	Cluster peersFlags `embed:""`
	JSON    bool       `help:"Print the nodes' states as JSON."`
}

// Help says what the operator vouches for.
func (AcceptTimeCmd) Help() string {
	return "Nodes that start over an hour past the last time that they know of serve nothing, since their clocks may be wrong. " +
		"Read the time from a clock that you trust, and not from those machines. All memories that are due by then expire for good."
}

// Run is safe to repeat. One node that takes the time is enough, since it bears it out for its peers.
func (a *AcceptTimeCmd) Run(ctx context.Context) error {
	said, err := time.Parse(time.RFC3339, a.Time)
	if err != nil || said.Unix() <= 0 {
		return wrongUsage("%q is not a time such as 2027-03-01T09:30:00Z", a.Time)
	}
	as := a.options(client.Options{})
	nodes, err := a.Cluster.find(ctx, as)
	if err != nil {
		return err
	}
	answers := askEach(ctx, nodes, func(ctx context.Context, address string) (*client.NodeState, error) {
		return as.AcceptTime(ctx, address, said)
	})
	unanswered := printAnswers(answers, a.JSON)
	hasTime := func(a nodeAnswer) bool { return a.State != nil && a.State.Clock }
	if slices.ContainsFunc(answers, hasTime) {
		return nil
	}
	if unanswered != nil {
		return fmt.Errorf("no node has taken the time, and %w with its state", unanswered)
	}
	return errors.New("no node has taken the time; repeat this once most nodes run, and their clocks agree")
}
