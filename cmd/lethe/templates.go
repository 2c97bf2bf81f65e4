package main

import (
	"context"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// TemplatesCmd is `lethe templates`.
type TemplatesCmd struct {
	List   TemplatesListCmd   `cmd:"" default:"withargs" help:"Show the lists that the cluster knows, one on a line."`
	Allow  TemplatesAllowCmd  `cmd:"" help:"Let stores use a list, although it misses items that another list has placed."`
	Forget TemplatesForgetCmd `cmd:"" help:"Drop a list whose stores have stopped, and whose items are moved or gone."`
}

// TemplatesListCmd is `lethe templates list`.
type TemplatesListCmd struct{ RemoteFlags }

// Run shows the lists.
func (c *TemplatesListCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathTemplatesList, struct{}{}, show.Templates)
}

// TemplatesAllowCmd is `lethe templates allow`.
type TemplatesAllowCmd struct {
	Templates []string `arg:"" sep:"none" help:"All of a store's templates, in its order."`
	RemoteFlags
}

// Run registers a list.
func (c *TemplatesAllowCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathTemplatesAllow, &api.Templates{Templates: c.Templates}, show.Templates)
}

// TemplatesForgetCmd is `lethe templates forget`.
type TemplatesForgetCmd struct {
	Templates []string `arg:"" sep:"none" help:"All of the list's templates, in its order."`
	RemoteFlags
}

// Run drops a list.
func (c *TemplatesForgetCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathTemplatesForget, &api.Templates{Templates: c.Templates}, show.Templates)
}
