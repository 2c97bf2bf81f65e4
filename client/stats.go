package client

import (
	"context"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// Stats count an owner's live Memories, and the Bytes of their keys, values and embeddings.
type Stats = wire.Stats

// Stats reads all of an owner's records. Beyond a few thousand it takes several pages, and
// may then miss a record that is written meanwhile, or count one that is erased meanwhile.
func (c *Client) Stats(ctx context.Context, owner string, options ...CallOption) (Stats, error) {
	type page struct {
		Stats
		next uint64
	}
	var total Stats
	for ask := (operation{Op: wire.Op{Kind: wire.GetStats}, owner: owner}); ; {
		p, err := one(ctx, c, ask, options, func(a answer) (page, error) {
			p := page{next: a.Revision}
			err := codec.Decode(a.Report, &p.Stats)
			return p, err
		})
		if err != nil {
			return Stats{}, err
		}
		total.Memories, total.Bytes = total.Memories+p.Memories, total.Bytes+p.Bytes
		if p.next == 0 {
			return total, nil
		}
		ask.Row.Revision = p.next
	}
}
