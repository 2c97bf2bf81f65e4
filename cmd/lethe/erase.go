package main

import (
	"context"
	"errors"

	"github.com/lanternway/lethe/internal/api"
	"github.com/lanternway/lethe/internal/show"
)

// EraseCmd is `lethe erase`.
type EraseCmd struct {
	ScopeFlags
	Key *string `short:"k" xor:"scope" help:"Erase this one memory."`
	All bool    `xor:"scope" help:"Erase everything in and below --namespace or, without one, all that the owner has."`
	RemoteFlags
}

// Run erases for good. A forgotten flag never widens what it covers.
func (c *EraseCmd) Run(ctx context.Context) error {
	erase := &api.Erase{Owner: c.Owner, Namespace: c.Namespace.labels, Key: c.Key}
	switch {
	case c.Key != nil:
		erase.Scope, erase.Namespace = api.KeyScope, append([]string{}, erase.Namespace...)
	case !c.All:
		return errors.New("say what to erase: --key for one memory, --namespace with --all for a namespace, or --all alone for the whole owner")
	case len(erase.Namespace) > 0:
		erase.Scope = api.NamespaceScope
	default:
		erase.Scope = api.OwnerScope
	}
	return askOnce(ctx, &c.RemoteFlags, api.PathErase, erase, show.Erased)
}
