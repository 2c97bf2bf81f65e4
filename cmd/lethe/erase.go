package main

import (
	"context"
	"fmt"
	"os"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// EraseCmd is `lethe erase`.
type EraseCmd struct {
	Owner       string     `short:"o" required:"" xor:"whom" help:"The user or shared space."`
	Owners      *string    `required:"" xor:"whom" placeholder:"FILE" help:"Erase each owner in a file with one on each line, or - for standard input."`
	OwnerPrefix *string    `required:"" xor:"whom" placeholder:"PREFIX" help:"Erase each owner whose name begins with this, such as acme:"`
	Namespace   labelsFlag `short:"n" placeholder:"A/B" help:"Labels joined by slashes, or a JSON list (default: the root)."`
	Key         *string    `short:"k" xor:"scope" help:"Erase this one memory."`
	All         bool       `xor:"scope" help:"Erase everything in and below --namespace or, without one, all that the owner has."`

	KeepOpen bool `help:"With --all alone: only clear the owner, so that later writes are saved."`
	Part     bool `help:"Erase it though it is only a part of a LangGraph conversation, which may leave the rest unreadable or wrong."`

	Reference string `help:"A ticket's number, which the feed of erases shows. It should name nobody."`
	DryRun    bool   `help:"With --owners or --owner-prefix: only print the owners, as a list for --owners."`
	RemoteFlags
}

// Run erases for good. A forgotten flag never widens what it covers.
func (c *EraseCmd) Run(ctx context.Context) error {
	if c.Key == nil && !c.All {
		return wrongUsage("say what to erase: --key for one memory, --namespace with --all for a namespace, or --all alone for the whole owner")
	}
	erase := eraseOf(c.Owner, c.Namespace.labels, c.Key)
	erase.Part, erase.Reference = c.Part, c.Reference
	if c.KeepOpen {
		if erase.Scope != api.OwnerScope {
			return wrongUsage("--keep-open goes with --all alone; an erase of a key or a namespace closes nobody")
		}
		erase.Close = new(false)
	}
	switch {
	case c.Owners != nil:
		return c.with(func(out console) error {
			return c.eraseListed(ctx, newBulkErase(out, erase))
		})
	case c.OwnerPrefix != nil:
		return c.with(func(out console) error {
			return c.eraseTenant(ctx, newBulkErase(out, erase))
		})
	case c.DryRun:
		return wrongUsage("--dry-run goes with --owners or --owner-prefix")
	}
	return c.with(func(to console) error {
		erased, err := ask(ctx, to, api.PathErase, erase, show.Erased)
		if err == nil {
			warnOfErase(erase, erased)
		}
		return err
	})
}

// warnOfErase tells of an erase that has succeeded, but may not have done what was meant.
// It quotes the owner, which shows a stray space or carriage return.
func warnOfErase(erase *api.Erase, erased *api.Erased) {
	if erased.Missed() {
		fmt.Fprintf(os.Stderr, "Warning: the erase found no live memory of owner %+q in its scope. Unless it is a repeat, check the spelling.\n", erase.Owner)
	}
	if erase.Closes() && !erased.LeftClosed() {
		fmt.Fprintln(os.Stderr, "Warning: the owner was not closed.", closingNeeds)
	}
}

const closingNeeds = "That needs a name that an owner can have."

// eraseOf returns the narrowest erase that has these names.
func eraseOf(owner string, namespace []string, key *string) *api.Erase {
	erase := &api.Erase{Owner: owner, Scope: api.OwnerScope, Namespace: namespace, Key: key}
	if key != nil {
		erase.Scope, erase.Namespace = api.KeyScope, append([]string{}, namespace...)
	} else if len(namespace) > 0 {
		erase.Scope = api.NamespaceScope
	}
	return erase
}
