package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternway/lethe/internal/api"
	"github.com/lanternway/lethe/internal/memory"
)

// readItems runs a read and, if asked, renews the lifetimes of what it found.
//
// A renewal is a write, which reorders a list. So it is done once in a call, and
// the reply is made of the same names, read afresh.
func (c *call) readItems(ctx context.Context, renew bool, read func() ([]api.Memory, error)) ([]api.Memory, error) {
	if c.renewed == nil {
		found, err := read()
		if err != nil || !renew || len(found) == 0 {
			return found, err
		}
		if err := c.renew(ctx, found); err != nil {
			return nil, err
		}
		c.renewed, c.validity = found, nil
	}
	gets := make([]api.Operation, len(c.renewed))
	for i, m := range c.renewed {
		gets[i].Get = &api.Get{Name: m.Name}
	}
	batch, err := c.batch(ctx, &api.Batch{Owner: c.renewed[0].Owner, Operations: gets})
	if err != nil {
		return nil, err
	}
	var fresh []api.Memory
	for i, result := range batch.Results {
		if m := result.(*api.Found).Memory; m != nil {
			m.Score = c.renewed[i].Score
			fresh = append(fresh, *m)
		}
	}
	return fresh, nil
}

// renew gives each memory the lifetime that it was last written with.
func (c *call) renew(ctx context.Context, found []api.Memory) error {
	c.idempotencyKey = "" // it could stand for only one of these writes
	var touches []api.Operation
	for _, m := range slices.Backward(found) { // which keeps their order
		if m.ExpiresAt != nil {
			touches = append(touches, api.Operation{Touch: &api.Touch{
				Name:       m.Name,
				Lifetime:   api.Lifetime{TTLSeconds: new(m.ExpiresAt.Sub(m.UpdatedAt).Seconds())},
				Conditions: api.Conditions{IfRevision: &m.Revision},
			}})
		}
	}
	return c.touchUnchanged(ctx, found[0].Owner, touches)
}

// touchUnchanged halves a batch until it has left out the memories that have
// gone or been written meanwhile, and so need no renewal.
func (c *call) touchUnchanged(ctx context.Context, owner string, touches []api.Operation) error {
	if len(touches) == 0 {
		return nil
	}
	_, err := c.batch(ctx, &api.Batch{Owner: owner, Operations: touches})
	c.wrote = false // to its caller this is still a read
	switch half := len(touches) / 2; {
	case !errors.Is(err, memory.NotFound) && !errors.Is(err, memory.RevisionMismatch):
		return err
	case half == 0:
		return nil
	default:
		return errors.Join(c.touchUnchanged(ctx, owner, touches[:half]), c.touchUnchanged(ctx, owner, touches[half:]))
	}
}
