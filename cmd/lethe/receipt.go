package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// ReceiptCmd is `lethe receipt`.
type ReceiptCmd struct {
	Receipt string `arg:"" help:"What the erase returned."`
	Wait    bool   `help:"Wait until the bytes have left every replica."`
	Proof   bool   `help:"Print a signed proof, which anyone can check without the cluster."`
	ErasedFlags
	RemoteFlags
}

// ErasedFlags name the erase that a receipt or a proof must be of.
type ErasedFlags struct {
	Owner     *string    `short:"o" help:"Also check that it is of the erase of this owner, or of the --namespace or --key given."`
	Namespace labelsFlag `short:"n" placeholder:"A/B" help:"With --owner: the namespace that the erase named."`
	Key       *string    `short:"k" help:"With --owner: the key that the erase named."`
}

// erase is nil if they name none.
func (f *ErasedFlags) erase() *api.Erase {
	if f.Owner == nil && f.Key == nil && f.Namespace.labels == nil {
		return nil
	}
	return eraseOf(*cmp.Or(f.Owner, new(string)), f.Namespace.labels, f.Key)
}

// dashedReceipt is longer than any flag. One receipt in 64 begins with a dash.
var dashedReceipt = regexp.MustCompile(`^-[\w-]{40,}$`)

// receiptLast keeps the parser from taking a receipt for a flag.
func receiptLast(args []string) []string {
	i := slices.IndexFunc(args, dashedReceipt.MatchString)
	if i < 0 || args[0] != "receipt" || slices.Contains(args, "--") {
		return args
	}
	return slices.Concat(args[:i], args[i+1:], []string{"--", args[i]})
}

// Run reports on an erase.
func (c *ReceiptCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		body := &api.GetReceipt{Receipt: c.Receipt, Erase: c.erase()}
		if c.Proof && !c.Wait {
			return printProof(ctx, out, body)
		}
		receipt, err := remote.Call[api.Receipt](ctx, out.Gateway, api.PathReceipt, body)
		if refusal, ok := errors.AsType[*memory.Error](err); ok && refusal.Code == memory.NotFound && c.Proof {
			return printProof(ctx, out, body) // a restored cluster proves the lost one's erases, and has no purge to wait for
		}
		if err == nil && c.Wait {
			receipt, err = follow(ctx, out, receipt, api.PathReceipt, body, func(r *api.Receipt) bool { return r.PurgedAt != nil }, show.Receipt)
		}
		if err != nil {
			return err
		}
		if c.Proof {
			return printProof(ctx, out, body)
		}
		return out.print(receipt, func(w io.Writer) { show.Receipt(w, receipt) })
	})
}
