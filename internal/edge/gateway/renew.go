package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// Shards renew from store version 3 on. Until the floor is there, a gateway keeps
// such reads working as version 2 did: it touches what they found, with each record's
// own lifetime. If the node is too old to tell that, the record is left alone: the
// deadline that it shows may be a policy's, which a touch would make its own for good.

// A renewal is how far a call has come with that.
type renewal struct {
	asked   bool // of the shard
	byTouch bool
}

// ask returns what to ask of the shard for an operation's refresh_ttl.
func (r *renewal) ask(refresh bool) bool {
	refresh = refresh && !r.byTouch
	r.asked = r.asked || refresh
	return refresh
}

// longestTouch is a lifetime that outlasts any upgrade, and so needs no touch.
const longestTouch = 100 * 365 * 24 * time.Hour

// renewing runs a get, a list, a search, or a batch of the given operations.
func renewing[Result any](ctx context.Context, c *call, read func() (Result, error), batch ...api.Operation) (Result, error) {
	result, err := read()
	if !c.renewal.asked || !errors.Is(err, memory.NeedsFloor) {
		return result, err
	}
	// Touches reorder a list, so the reply had better outlast them. If not, it is read again.
	c.renewal, c.validFor = renewal{byTouch: true}, client.MaxValidity
	if result, err = read(); err != nil {
		c.renewal = renewal{}
		return result, err
	}
	due := slices.DeleteFunc(toRenew(result, batch), func(m *client.Memory) bool {
		return m == nil || m.OwnExpiry == nil || m.UntilErased || m.ExpiresAt.Sub(m.UpdatedAt) > longestTouch
	})
	slices.Reverse(due) // which keeps their order
	return result, c.touchUnchanged(ctx, due)
}

func toRenew(result any, batch []api.Operation) (all []*client.Memory) {
	var memories []client.Memory
	switch r := result.(type) {
	case client.GetResult:
		all = append(all, r.Memory)
	case client.ListResult:
		memories = r.Memories
	case client.SearchResult:
		memories = r.Memories
	case client.BatchResult:
		for i, one := range r.Results {
			if batch[i].Renews() {
				all = slices.Concat(all, toRenew(orZero(one.Get), nil), toRenew(orZero(one.List), nil), toRenew(orZero(one.Search), nil))
			}
		}
	}
	for i := range memories {
		all = append(all, &memories[i])
	}
	return all
}

// ownLifetime keeps a deadline that is too far to need renewing. The touch then only restarts a policy's cap.
func ownLifetime(m *client.Memory) client.Lifetime {
	own := m.OwnExpiry
	if ttl := own.ExpiresAt.Sub(m.UpdatedAt); !own.UntilErased && ttl <= longestTouch {
		return client.Lifetime{TTL: ttl}
	}
	return client.Lifetime{ExpiresAt: own.ExpiresAt, UntilErased: own.UntilErased}
}

// touchUnchanged halves a batch until it has left out the memories that have
// gone or been written meanwhile, and so need no renewal.
func (c *call) touchUnchanged(ctx context.Context, due []*client.Memory) error {
	if len(due) == 0 {
		return nil
	}
	touches := make([]client.Operation, len(due))
	for i, m := range due {
		touches[i] = client.TouchRequest{Namespace: m.Namespace, Key: m.Key, Lifetime: ownLifetime(m), IfRevision: &m.Revision}
	}
	batch, err := c.client.Batch(ctx, due[0].Owner, touches)
	for i, touched := range batch.Results {
		due[i].Revision, due[i].Expiry = touched.Write.Revision, touched.Write.Expiry
	}
	switch half := len(due) / 2; {
	case !errors.Is(err, memory.NotFound) && !errors.Is(err, memory.RevisionMismatch) && !errors.Is(err, memory.TooLarge):
		return err
	case half == 0:
		return nil
	default:
		return errors.Join(c.touchUnchanged(ctx, due[:half]), c.touchUnchanged(ctx, due[half:]))
	}
}
