package client

import (
	"context"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// Part lets an erase take some of the records that LangGraph's saver keeps of a conversation.
// The rest may then be unreadable, or show a state that lacks a write.
func Part() CallOption {
	return func(r *session.Request) { r.Part = true }
}

var errPart = memory.Errorf(ErrInvalidRequest, "this erase would take only a part of a conversation, and could leave it unreadable or wrong; nothing was erased. "+
	"Erase its first two labels as a namespace, or call the saver's delete_thread. If you do mean a part, say so with `part`")

// checkWhole refuses the erase of a part of a conversation. The name alone decides that,
// and every caller has this check, so no shard needs it.
func (c *Client) checkWhole(r *session.Request) error {
	// Such a package cannot say `part`, and the floor refuses all of its calls.
	if olderPackage := c.store != 0 && c.store < memory.WholeConversations; r.Part || olderPackage {
		return nil
	}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind.Erases() && op.Namespace.InsideConversation() {
			return wire.InOp(errPart, i, len(r.Ops))
		}
	}
	return nil
}

// NeedStoreFloor returns ErrNeedsFloor unless every shard refuses the processes and packages below a store version.
func (c *Client) NeedStoreFloor(ctx context.Context, version Version) error {
	if c.link.session.StoreFloor() >= version {
		return nil
	}
	// A lease brings word of a raise only with its next renewal.
	own := &Client{link: c.link}
	status, err := own.Floor(ctx, memory.StoreFleet)
	if err != nil || status.Floor >= version {
		return err
	}
	return memory.Errorf(ErrNeedsFloor, "this call needs store floor %[1]d, and the cluster's is %[2]d; "+
		"upgrade every node, gateway, client and package, then run `lethe floor raise --fleet store %[1]d`", version, status.Floor)
}
