package gateway

import (
	"context"
	"slices"

	"github.com/lanternway/lethe/client"
)

// A client may take a minute over a reply, and no validity lasts that long. So each
// part is handed to the kernel under a validity, and one that has lapsed is renewed
// by finding that all which the reply shows is still there.

// A recheck reports whether what one read found may still be shown, and for how long.
type recheck func(context.Context) (_ []client.Validity, holds bool)

// rely notes that the reply holds what a read returned.
func (c *call) rely(v client.Validity, again ...recheck) {
	if c.validity == nil || v.Remaining() < c.validity.Remaining() {
		c.validity = &v
	}
	c.rechecks = append(c.rechecks, again...)
}

// mayShow reports whether the reply is valid at the moment of its return.
func (c *call) mayShow(ctx context.Context) bool {
	if !c.lapsed() {
		return true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout) // a tool's has ended by now
	defer cancel()
	for c.lapsed() {
		if !c.revalidate(ctx) {
			return false
		}
	}
	return true
}

func (c *call) lapsed() bool { return c.validity != nil && c.validity.Lapsed() }

func (c *call) revalidate(ctx context.Context) bool {
	var all []client.Validity
	for _, again := range c.rechecks {
		validities, holds := again(ctx)
		if all = append(all, validities...); !holds {
			return false
		}
	}
	c.validity = nil
	for _, v := range all {
		c.rely(v)
	}
	return true
}

// A recheck gets so many memories at a time, or fewer if they are large.
const recheckOps, recheckBytes = 100, 1 << 20

// memoriesLive takes memories of one owner, and the epoch at which they were read. One that has been
// written since has no trace of its own left, and stands only if nothing can have ended it.
func (c *call) memoriesLive(epoch uint64, memories ...client.Memory) recheck {
	stands := func(was *client.Memory, now *client.GetResult) bool {
		return now.Memory != nil && (now.Memory.Revision == was.Revision || now.Epoch == epoch && (was.UntilErased || c.client.Now().Before(was.ExpiresAt)))
	}
	return func(ctx context.Context) (validities []client.Validity, _ bool) {
		for rest := memories; len(rest) > 0; {
			var gets []client.Operation
			for size := 0; len(gets) < min(len(rest), recheckOps) && size < recheckBytes; {
				m := &rest[len(gets)]
				gets, size = append(gets, client.GetRequest{Namespace: m.Namespace, Key: m.Key}), size+len(m.Value)
			}
			batch, err := c.client.Batch(ctx, rest[0].Owner, gets, client.ValidFor(client.MaxValidity))
			if err != nil {
				return nil, false
			}
			for i, result := range batch.Results {
				if !stands(&rest[i], result.Get) {
					return nil, false
				}
			}
			validities, rest = append(validities, batch.Validity), rest[len(gets):]
		}
		return validities, true
	}
}

func (c *call) foundLives(found *client.GetResult) recheck {
	if found.Memory == nil {
		return c.memoriesLive(found.Epoch)
	}
	return c.memoriesLive(found.Epoch, *found.Memory)
}

func (c *call) batchLives(batch *client.BatchResult) (all []recheck) {
	for _, r := range batch.Results {
		switch {
		case r.Get != nil:
			all = append(all, c.foundLives(r.Get))
		case r.List != nil:
			all = append(all, c.memoriesLive(r.List.Epoch, r.List.Memories...))
		case r.Search != nil:
			all = append(all, c.memoriesLive(r.Search.Epoch, r.Search.Memories...))
		}
	}
	return all
}

// stillListed takes the names that a listing has shown, a function that makes it again, and one that
// looks for a single name. Others may have come or gone, and so have moved that one off the page.
func stillListed[Name any](shown []Name, equal func(a, b Name) bool,
	list func(context.Context) ([]Name, client.Validity, error), find func(context.Context, Name) (bool, client.Validity, error),
) recheck {
	return func(ctx context.Context) ([]client.Validity, bool) {
		listed, validity, err := list(ctx)
		if err != nil {
			return nil, false
		}
		validities := []client.Validity{validity}
		for _, name := range shown {
			if slices.ContainsFunc(listed, func(other Name) bool { return equal(name, other) }) {
				continue
			}
			found, validity, err := find(ctx, name)
			if err != nil || !found {
				return nil, false
			}
			validities = append(validities, validity)
		}
		return validities, true
	}
}
