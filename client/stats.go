package client

import (
	"context"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// Stats count an owner's live Memories, and the Bytes of their keys, values and embeddings.
type Stats = wire.Stats

// Stats reads all of an owner's records, as of one moment during the call. It needs store floor 7.
func (c *Client) Stats(ctx context.Context, owner string, options ...CallOption) (Stats, error) {
	return one(ctx, c, operation{Op: wire.Op{Kind: wire.GetStats}, owner: owner}, options, func(a answer) (stats Stats, _ error) {
		err := codec.Decode(a.Report, &stats)
		return stats, err
	})
}
