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

// TemplateFlags name a list.
type TemplateFlags struct {
	Templates   []string `arg:"" sep:"none" help:"All of the list's templates, in its order."`
	Saver       bool     `help:"It is a LetheSaver's. Give the word function for a saver whose owner is a function."`
	Owner       string   `xor:"owners" help:"Only for this owner."`
	OwnerPrefix string   `xor:"owners" placeholder:"TEXT" help:"Only for the owners whose names start so."`
}

func (f *TemplateFlags) list() *api.Templates {
	list := &api.Templates{Templates: f.Templates, Saver: f.Saver}
	list.Owner, list.OwnerPrefix = f.Owner, f.OwnerPrefix
	return list
}

// TemplatesAllowCmd is `lethe templates allow`.
type TemplatesAllowCmd struct {
	TemplateFlags
	RemoteFlags
}

// Run registers a list.
func (c *TemplatesAllowCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathTemplatesAllow, c.list(), show.Templates)
}

// TemplatesForgetCmd is `lethe templates forget`.
type TemplatesForgetCmd struct {
	TemplateFlags
	RemoteFlags
}

// Run drops a list.
func (c *TemplatesForgetCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathTemplatesForget, c.list(), show.Templates)
}
