package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/httpserver"
)

// A client may take a minute over a reply, and no validity lasts that long. So each
// part is handed to the kernel under a validity, and one that has lapsed is renewed
// by finding that all which the reply shows is still there.

// A recheck returns for how long what one read found may still be shown, or else an error.
type recheck func(context.Context) ([]client.Validity, error)

// rely notes that the reply holds what a read returned.
func (c *call) rely(v client.Validity, again ...recheck) {
	if c.validity == nil || v.Remaining() < c.validity.Remaining() {
		c.validity = &v
	}
	c.rechecks = append(c.rechecks, again...)
}

// A second's rest renews a key's rate.
const rest, maxRests = time.Second, 10

// mayShow reports whether the reply is valid at the moment of its return.
func (c *call) mayShow(ctx context.Context) bool {
	if !c.lapsed() {
		return true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout) // a tool's has ended by now
	defer cancel()
	for rests := 0; c.lapsed(); {
		err := c.revalidate(ctx)
		if errors.Is(err, memory.Overloaded) && rests < maxRests {
			rests, err = rests+1, host.Sleep(ctx, rest)
		}
		if err != nil || c.room.evicted.Load() {
			return false
		}
	}
	return true
}

func (c *call) lapsed() bool { return c.validity != nil && c.validity.Lapsed() }

func recheckAll(ctx context.Context, rechecks []recheck) (all []client.Validity, _ error) {
	for _, again := range rechecks {
		validities, err := again(ctx)
		if all = append(all, validities...); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (c *call) revalidate(ctx context.Context) error {
	all, err := recheckAll(ctx, c.rechecks)
	if err != nil {
		return err
	}
	c.validity = nil
	for _, v := range all {
		c.rely(v)
	}
	return nil
}

// stillListed takes the names that a listing has shown, a function that makes it again, and one that
// looks for a single name. Others may have come or gone, and so have moved that one off the page.
func stillListed[Name any](shown []Name, equal func(a, b Name) bool,
	list func(context.Context) ([]Name, client.Validity, error), find func(context.Context, Name) (bool, client.Validity, error),
) recheck {
	return func(ctx context.Context) ([]client.Validity, error) {
		listed, validity, err := list(ctx)
		if err != nil {
			return nil, err
		}
		validities := []client.Validity{validity}
		for _, name := range shown {
			if slices.ContainsFunc(listed, func(other Name) bool { return equal(name, other) }) {
				continue
			}
			found, validity, err := find(ctx, name)
			if err != nil || !found {
				return nil, cmp.Or(err, httpserver.ErrWithdrawn)
			}
			validities = append(validities, validity)
		}
		return validities, nil
	}
}
