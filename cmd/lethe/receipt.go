package main

import (
	"cmp"
	"context"
	"io"
	"regexp"
	"slices"

	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// ReceiptCmd is `lethe receipt`.
type ReceiptCmd struct {
	Receipt   string     `arg:"" help:"What the erase returned."`
	Wait      bool       `help:"Wait until the bytes have left every replica."`
	Owner     *string    `short:"o" help:"Also check that it is the receipt of the erase of this owner, or of the --namespace or --key given."`
	Namespace labelsFlag `short:"n" placeholder:"A/B" help:"With --owner: the namespace that the erase named."`
	Key       *string    `short:"k" help:"With --owner: the key that the erase named."`
	RemoteFlags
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
		body := &api.GetReceipt{Receipt: c.Receipt}
		if c.Owner != nil || c.Key != nil || c.Namespace.labels != nil {
			body.Erase = eraseOf(*cmp.Or(c.Owner, new(string)), c.Namespace.labels, c.Key)
		}
		receipt, err := remote.Call[api.Receipt](ctx, out.Gateway, api.PathReceipt, body)
		if err == nil && c.Wait {
			receipt, err = follow(ctx, out, receipt, api.PathReceipt, body, func(r *api.Receipt) bool { return r.PurgedAt != nil }, show.Receipt)
		}
		if err != nil {
			return err
		}
		return out.print(receipt, func(w io.Writer) { show.Receipt(w, receipt) })
	})
}
