package client

import (
	"context"
	"iter"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/abreast"
)

// ErasesAbreast is how many owners EraseOwners works on at once.
const ErasesAbreast = 256

// An OwnerErase is what EraseOwner has returned for one of many owners.
type OwnerErase struct {
	EraseResult
	Err error
}

// EraseOwners calls EraseOwner for each owner, side by side, and yields their results in their order.
// It is not atomic, and one failure stops no other erase. It works only while you loop over it. If you
// leave the loop, up to ErasesAbreast further owners may have been erased.
func (c *Client) EraseOwners(ctx context.Context, owners iter.Seq[string], options ...CallOption) iter.Seq2[string, OwnerErase] {
	return abreast.Map(ctx, owners, ErasesAbreast, func(ctx context.Context, owner string) OwnerErase {
		if strings.Trim(owner, "\r\n\uFEFF") != owner { // its erase would succeed in vain
			return OwnerErase{Err: memory.Errorf(ErrInvalidRequest, "the name has a file's line end or byte order mark; remove that, or use EraseOwner if it is part of the name")}
		}
		result, err := c.EraseOwner(ctx, owner, options...)
		return OwnerErase{result, err}
	})
}
