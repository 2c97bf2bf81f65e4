package main

import (
	"context"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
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
	if c.Key == nil && !c.All {
		return wrongUsage("say what to erase: --key for one memory, --namespace with --all for a namespace, or --all alone for the whole owner")
	}
	return askOnce(ctx, &c.RemoteFlags, api.PathErase, eraseOf(c.Owner, c.Namespace.labels, c.Key), show.Erased)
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
