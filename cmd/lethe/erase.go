package main

import (
	"context"
	"errors"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// EraseCmd is `lethe erase`.
type EraseCmd struct {
	Owner     string       `short:"o" xor:"owners" required:"" help:"The user or shared space."`
	Owners    *string      `xor:"owners,namespace,key" required:"" placeholder:"FILE" help:"Erase all that these owners have: one on each line, or - for standard input."`
	Namespace labelsFlag   `short:"n" xor:"namespace" placeholder:"A/B" help:"Labels joined by slashes, or a JSON list (default: the root)."`
	Key       *string      `short:"k" xor:"scope,key" help:"Erase this one memory."`
	All       bool         `xor:"scope" help:"Erase everything in and below --namespace or, without one, all that the owner has."`
	CloseFor  *secondsFlag `placeholder:"7d" help:"After an erase of a whole owner, refuse its writes for this long."`
	Reference string       `placeholder:"TEXT" help:"Your own note, such as a ticket's number, which lethe erasures shows. It should name nobody."`
	RemoteFlags
}

// Run erases for good. A forgotten flag never widens what it covers.
func (c *EraseCmd) Run(ctx context.Context) error {
	erase := eraseOf(c.Owner, c.Namespace.labels, c.Key)
	erase.CloseForSeconds, erase.Reference = (*float64)(c.CloseFor), c.Reference
	if c.Owners != nil {
		return c.with(func(out console) error { return eraseOwners(ctx, out, *c.Owners, *erase) })
	}
	if c.Key == nil && !c.All {
		return errors.New("say what to erase: --key for one memory, --namespace with --all for a namespace, or --all alone for the whole owner")
	}
	return askOnce(ctx, &c.RemoteFlags, api.PathErase, erase, show.Erased)
}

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
