package main

import (
	"context"
	"os"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/toolbox"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
)

// MCPCmd is `lethe mcp`.
type MCPCmd struct {
	Owner      string       `short:"o" required:"" help:"Whose memories the model works with."`
	DefaultTTL lifetimeFlag `placeholder:"30d" help:"The lifetime of what is saved without one, or until-erased (default: the model must choose)."`
	// Lets a model carry out "forget me" in one call; the gain was not measured. It is off because one mistaken or planted call
	// erases the owner for good. Turn it on where a person confirms each call. No journal entry covers it.
	ForgetAll bool `help:"Also offer the tool that erases all of the owner's memories."`
	RemoteFlags
}

// Run serves until standard input ends. The gateway need not be up when it starts.
func (c *MCPCmd) Run(ctx context.Context) error {
	if err := memory.CheckText("--owner", c.Owner); err != nil {
		return err
	}
	input := arrival.NewFile(os.Stdin, host.Elapsed)
	return c.with(func(out console) error {
		tools := &toolbox.Toolbox{
			Owner: c.Owner, DefaultLifetime: c.DefaultTTL.Lifetime, ForgetAll: c.ForgetAll,
			Store: func(ctx context.Context, path string, body any, prepare func([]byte) error) error {
				shown, err := out.Show(ctx, remote.NewRequest(path, body), prepare)
				toolbox.Rely(ctx, shown.Check)
				return err
			},
		}
		return tools.ServeStream(ctx, input, os.Stdout)
	})
}
