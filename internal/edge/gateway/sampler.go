package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/templates"
)

const (
	sampledOwners = 200 // they come in the order of their hashes, so the first are a fair sample
	samplesAtOnce = 16

	// To list an owner's namespaces may take a scan of all its rows. After scansLastFor, owners are sampled by their newest memories.
	scansLastFor    = time.Second
	sampledMemories = 32
)

// A sampler holds a new list of templates against what is stored, as far as a caller may read that.
// So it finds the traces of lists that the cluster never learned, such as those from below the floor.
type sampler struct {
	client lister
	owner  string // the only one that the caller reaches, if there is one
}

// A lister is what a sampler needs of a client.Client.
type lister interface {
	Owners(context.Context, client.OwnersRequest, ...client.CallOption) (client.OwnersResult, error)
	Namespaces(context.Context, client.NamespacesRequest, ...client.CallOption) (client.NamespacesResult, error)
	List(context.Context, client.ListRequest, ...client.CallOption) (client.ListResult, error)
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
	scans, cancel := context.WithTimeout(ctx, timeForScans(ctx))
	defer cancel()
	for _, owner := range owners {
		group.Go(func() error { return s.checkOwner(ctx, scans, list, owner) })
	}
	return group.Wait()
}

func timeForScans(ctx context.Context) time.Duration {
	if deadline, has := ctx.Deadline(); has {
		return min(scansLastFor, time.Until(deadline)/2)
	}
	return scansLastFor
}

func (s sampler) owners(ctx context.Context) ([]string, error) {
	if s.owner != "" {
		return []string{s.owner}, nil
	}
	page, err := s.client.Owners(ctx, client.OwnersRequest{Limit: sampledOwners})
	return page.Owners, err
}

func (s sampler) checkOwner(ctx, scans context.Context, list templates.List, owner string) error {
	namespaces, err := s.firstNamespaces(scans, list, owner)
	if err != nil && scans.Err() != nil || errors.Is(err, memory.Unavailable) {
		namespaces, err = s.newestNamespaces(ctx, list, owner)
	}
	if errors.Is(err, memory.Unavailable) {
		return err
	}
	// Any other refusal, as for the key's roles or rate, only makes the sample smaller.
	for _, namespace := range namespaces {
		if templates.Misses(list, owner, namespace) {
			return templates.Misplaced(list)
		}
	}
	return nil
}

func (s sampler) firstNamespaces(ctx context.Context, list templates.List, owner string) ([][]string, error) {
	request := client.NamespacesRequest{Owner: owner, Limit: client.MaxLimit}
	if list.Saver {
		request.Prefix, request.MaxDepth = []string{memory.Conversations}, 2
	}
	page, err := s.client.Namespaces(ctx, request)
	return page.Namespaces, err
}

// newestNamespaces costs the same for an owner of any size. It looks only where the list could miss
// something, since the newest of all are mostly of another kind, as a thread's are beside a store's items.
func (s sampler) newestNamespaces(ctx context.Context, list templates.List, owner string) (namespaces [][]string, _ error) {
	for _, scope := range templates.Scopes(list) {
		page, err := s.client.List(ctx, client.ListRequest{Owner: owner, Namespace: scope, Limit: sampledMemories})
		if errors.Is(err, memory.Unavailable) {
			return nil, err
		}
		for i := range page.Memories {
			namespaces = append(namespaces, page.Memories[i].Namespace)
		}
	}
	return namespaces, nil
}
