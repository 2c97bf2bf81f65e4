package client

import (
	"context"
	"time"

	"github.com/lanternway/lethe/internal/edge/session"
	"github.com/lanternway/lethe/internal/wire"
)

// CloseFor has EraseOwner close the owner too: for d from the erase on, puts, touches and imports
// get ErrOwnerClosed. It never shortens a closing. Any other erase refuses it. It needs store floor 5.
func CloseFor(d time.Duration) CallOption {
	return func(r *session.Request) {
		for i := range r.Ops {
			if r.Ops[i].Kind.Erases() {
				r.Ops[i].CloseFor = d
			}
		}
	}
}

// ReopenOwner ends an owner's closing, if it has one. It brings nothing back.
func (c *Client) ReopenOwner(ctx context.Context, owner string, options ...CallOption) error {
	_, err := one(ctx, c, operation{owner: owner, Op: wire.Op{Kind: wire.ReopenOwner}}, options, answer.write)
	return err
}
