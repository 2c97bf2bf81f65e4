package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/transfer"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// eraseListed reads the whole list before its first erase.
func (c *EraseCmd) eraseListed(ctx context.Context, bulk *bulkErase) error {
	text, err := readText(*c.Owners)
	if err != nil {
		return err
	}
	owners, err := transfer.ReadOwners(bytes.NewReader(text))
	if err != nil {
		return fmt.Errorf("%w. Nothing was erased", err)
	}
	if len(owners) == 0 {
		return errors.New("the list is empty, which leaves nobody to erase")
	}
	if err := bulk.checkReference(owners); err != nil {
		return err
	}
	if c.DryRun {
		return bulk.preview(owners)
	}
	defer bulk.sumUp()
	return bulk.erase(ctx, owners)
}

// eraseTenant lists all of a tenant's owners before it erases any, since a later listing would miss those whose erase is in doubt.
// A listing that a re-key could make miss an owner gets a conflict, and an erase reaches an owner by a retired name too.
func (c *EraseCmd) eraseTenant(ctx context.Context, bulk *bulkErase) error {
	prefix := *c.OwnerPrefix
	switch refusal := memory.CheckTenantPrefix(prefix); {
	case refusal != nil:
		return wrongUsage("--owner-prefix: %s", refusal.Message)
	case bulk.each.Scope != api.OwnerScope:
		return wrongUsage("--owner-prefix erases whole owners, and so takes --all alone")
	}
	owners, err := ownersWith(ctx, bulk.out.Gateway, prefix)
	switch {
	case errors.Is(err, memory.Conflict):
		return fmt.Errorf("%w. Nothing was erased; %s", err, afterRenames)
	case err != nil:
		return err
	case len(owners) == 0:
		return fmt.Errorf("no owner whose name begins with %+q has a live memory; unless this is a repeat, check the spelling, and that no re-key has renamed them", prefix)
	}
	if err := bulk.checkReference(owners); err != nil {
		return err
	}
	if c.DryRun {
		return bulk.preview(owners)
	}
	if c.KeepOpen { // what is saved from here on is meant to stay
		defer bulk.sumUp()
		return bulk.erase(ctx, owners)
	}
	defer fmt.Fprintln(os.Stderr, "An owner with this prefix who had no live memory is not closed, nor is a new one. Revoke the tenant's API keys, or give all its users to --owners.")
	defer bulk.sumUp()
	return bulk.closeTenant(ctx, prefix, owners)
}

// closeTenant erases the owners, and then those who have come meanwhile.
func (b *bulkErase) closeTenant(ctx context.Context, prefix string, owners []string) (err error) {
	const mostRounds = 3
	for range mostRounds {
		if err := b.erase(ctx, owners); err != nil {
			return fmt.Errorf("%w\nThen run this command again, for owners who have come meanwhile", err)
		}
		owners, err = ownersWith(ctx, b.out.Gateway, prefix)
		if err != nil {
			return fmt.Errorf("the tenant may be erased only in part; %s. It stopped at %s", afterRenames, err.Error())
		}
		if len(owners) == 0 {
			return nil
		}
	}
	return errors.New("something still saves memories for this tenant; revoke its API keys, and run this again")
}

const afterRenames = "run this again, and also with the new prefix of any owners who were renamed"

// ownersWith lists the owners who have a prefix and a live memory.
func ownersWith(ctx context.Context, gateway *remote.Gateway, prefix string) (owners []string, _ error) {
	request := api.ListOwners{Prefix: prefix, Limit: new(wire.MaxLimit)}
	for {
		page, err := remote.Call[api.Owners](ctx, gateway, api.PathOwners, &request)
		if err != nil {
			return nil, err
		}
		for _, owner := range page.Owners {
			if strings.HasPrefix(owner, prefix) { // a gateway that ignored the prefix must not cost everybody their memories
				owners = append(owners, owner)
			}
		}
		if page.Cursor == nil {
			return owners, nil
		}
		request.Cursor = *page.Cursor
	}
}
