package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// verify checks a proof, and calls no gateway. The erase may be nil.
func (c *ReceiptCmd) verify(out console, named *api.Erase) error {
	var erase *client.Erase
	if named != nil {
		if erase = (&client.Erase{Owner: named.Owner, Namespace: named.Namespace}); named.Key != nil {
			if err := memory.CheckText("key", *named.Key); err != nil {
				return err
			}
			erase.Key = *named.Key
		}
	}
	file, err := openInput(*c.Verify)
	if err != nil {
		return err
	}
	defer file.Close()
	keys, err := io.ReadAll(api.UTF8(file))
	if err != nil {
		return err
	}
	receipt, err := client.VerifyReceipt(c.Receipt, keys, erase)
	if err != nil {
		return err
	}
	return out.print(&receipt, func(w io.Writer) { describeVerified(w, &receipt, erase != nil) })
}

func describeVerified(w io.Writer, r *client.VerifiedReceipt, named bool) {
	if named {
		fmt.Fprintf(w, "The proof holds, and is that of this %s.\n", r.Scope)
	} else {
		fmt.Fprintf(w, "The proof holds, for an erase at the owner id %s. To check what was erased, add --owner.\n", r.OwnerID)
	}
	fmt.Fprintf(w, "Unreadable since %s.\n", r.ErasedAt.Format(time.RFC3339))
	if r.State != client.Purged {
		fmt.Fprintln(w, "It does not say that the bytes have left the disks.")
	} else if fmt.Fprintf(w, "Purged from every replica by %s.\n", r.PurgedAt.Format(time.RFC3339)); r.Vouched {
		fmt.Fprintln(w, "For some disk, that is by an operator's word.")
	}
	if !r.BackupsUntil.IsZero() {
		fmt.Fprintf(w, "Backups may hold its bytes until %s.\n", r.BackupsUntil.Format(time.RFC3339))
	}
}

// printReceiptKeys prints a JSON Web Key Set.
func printReceiptKeys(ctx context.Context, out console) error {
	status, err := remote.Call[wire.Status](ctx, out.Gateway, api.PathStatus, struct{}{})
	if err != nil {
		return err
	}
	if len(status.ReceiptKeys) == 0 {
		return memory.Errorf(memory.NeedsFloor, "the cluster signs proofs from store floor %d on; raise that floor", memory.PlainVersion)
	}
	out.json = true
	return out.print(&struct {
		Keys wire.ReceiptKeys `json:"keys"`
	}{status.ReceiptKeys}, nil)
}
