package gateway

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/templates"
)

const (
	sampledOwners = 200 // they come in the order of their hashes, so the first are a fair sample
	samplesAtOnce = 16
)

// A sampler holds a new list of templates against what is stored, as far as a caller may read that.
// So it finds the traces of lists that the cluster never learned, such as those from below the floor.
type sampler struct {
	client *client.Client
	owner  string // the only one that the caller reaches, if there is one
}

func (c *call) sampler() sampler { return sampler{c.client, c.caller.Owner()} }

func (s sampler) check(ctx context.Context, list templates.List) error {
	owners, err := s.owners(ctx)
	if errors.Is(err, memory.Forbidden) {
		return nil
	} else if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(samplesAtOnce)
	for _, owner := range owners {
		group.Go(func() error { return s.checkOwner(ctx, list, owner) })
	}
	return group.Wait()
}

func (s sampler) owners(ctx context.Context) ([]string, error) {
	if s.owner != "" {
		return []string{s.owner}, nil
	}
	page, err := s.client.Owners(ctx, client.OwnersRequest{Limit: sampledOwners})
	return page.Owners, err
}

func (s sampler) checkOwner(ctx context.Context, list templates.List, owner string) error {
	request := client.NamespacesRequest{Owner: owner, Limit: client.MaxLimit}
	if list.Saver {
		request.Prefix, request.MaxDepth = []string{memory.Conversations}, 2
	}
	page, err := s.client.Namespaces(ctx, request)
	if errors.Is(err, memory.Unavailable) {
		return err
	}
	// Any other refusal, as for the key's roles or rate, only makes the sample smaller.
	for _, namespace := range page.Namespaces {
		if templates.Misses(list, owner, namespace) {
			return templates.Misplaced(list)
		}
	}
	return nil
}
