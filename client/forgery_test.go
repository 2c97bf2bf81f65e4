package client_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

// seal makes a receipt as any client can, in the form that store version 2 issued.
func seal(hasher memory.Hasher, owner string, epoch uint64, at memory.Time) string {
	place, seal := hasher.Owner(owner), memory.Hash{}
	form := codec.Func(func(c *codec.Coder) {
		codec.Fixed(c, place[:])
		codec.Uint(c, &epoch)
		codec.Word(c, &at)
		codec.Fixed(c, seal[:])
	})
	seal = hasher.Text("receipt:" + string(codec.Append(nil, form)))
	return base64.RawURLEncoding.EncodeToString(codec.Append(nil, form))
}

func TestAReceiptNeedsItsErase(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, NodeArgs: func(wire.NodeID) []string { return []string{"--purge-within=4s"} }})
	c, ctx := devtest.Dial(t, cluster, client.Options{Version: 1}), devtest.Context(t)
	hasher := must(client.Options{}.NodeWithMap(ctx, cluster.Addresses()[0]))(t).Map.Hasher
	key := client.Erase{Owner: "ana", Namespace: []string{"notes"}, Key: "k"}
	namespace, owner := client.Erase{Owner: "ana", Namespace: []string{"notes"}}, client.Erase{Owner: "ana"}
	erases := []client.Erase{key, namespace, owner, {Owner: "bo"}}
	receipts := []string{
		must(c.EraseKey(ctx, client.EraseKeyRequest{Owner: "ana", Namespace: key.Namespace, Key: "k"}))(t).Receipt,
		must(c.EraseNamespace(ctx, "ana", key.Namespace))(t).Receipt,
		must(c.EraseOwner(ctx, "ana"))(t).Receipt,
	}
	devtest.Eventually(t, func() error {
		if status := must(c.Receipt(ctx, receipts[2]))(t); status.State != client.Purged {
			return fmt.Errorf("the receipt says %s", status.State)
		}
		return nil
	})

	at := memory.TimeOf(must(c.Receipt(ctx, receipts[0]))(t).ErasedAt)
	if seal(hasher, "ana", 1, at) != receipts[0] {
		t.Fatal("the form of a receipt has changed")
	}
	for what, forged := range map[string]string{
		"another owner": seal(hasher, "bo", 1, at), "a later epoch": seal(hasher, "ana", 7, at), "epoch 0": seal(hasher, "ana", 0, at),
		"another erase's epoch": seal(hasher, "ana", 3, at), "an earlier time": seal(hasher, "ana", 1, at-1),
	} {
		if status, err := c.Receipt(ctx, forged); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a receipt with %s got %+v, %v", what, status, err)
		}
	}
	for i, receipt := range receipts {
		for j, erase := range erases {
			status, err := c.ReceiptOf(ctx, receipt, erase)
			if i == j && (err != nil || status.State != client.Purged) || i != j && !errors.Is(err, client.ErrNotFound) {
				t.Errorf("the receipt of %v, as that of %v, got %+v, %v", erases[i], erase, status, err)
			}
		}
	}
}
