package client

import (
	"context"
	"crypto/subtle"
	"encoding/base64"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// ReceiptState is how far an erase has come.
type ReceiptState string

// The states of a receipt.
const (
	Erased ReceiptState = "erased" // no reader returns the records
	Purged ReceiptState = "purged" // and their bytes have left every replica's files
)

// A ReceiptStatus reports on one erase.
type ReceiptStatus struct {
	State    ReceiptState
	Epoch    uint64
	ErasedAt time.Time
	PurgedAt time.Time // zero until then
	Replicas []ReplicaPurge
	// BackupsUntil is by when the last backup that may hold the records is deleted,
	// or zero if none is left. No restore brings them back meanwhile.
	BackupsUntil time.Time
	// DerivedErased is how many records went only because they were derived from what
	// the erase covered. It is nil while they are being counted.
	DerivedErased *uint64
}

// A ReplicaPurge is a node that has held the erased records, or may have.
type ReplicaPurge struct {
	Node     NodeID
	PurgedAt time.Time // zero until it has confirmed
	Former   bool      // the records' shard has moved off it
	Vouched  bool      // an operator confirmed in its place, having destroyed its disk
}

// An Erase is what an erase aimed at. That of a namespace has no Key, and that of
// an owner no Namespace either.
type Erase struct {
	Owner     string
	Namespace []string
	Key       string
}

// Receipt reports on the erase that returned the receipt. A string that is not
// a receipt gets ErrInvalidRequest, and one of no erase in this cluster ErrNotFound.
func (c *Client) Receipt(ctx context.Context, text string, options ...CallOption) (ReceiptStatus, error) {
	return c.receipt(ctx, text, Erase{}, options)
}

// ReceiptOf is Receipt for one that somebody else has handed over. It also gets
// ErrNotFound if the receipt is that of any other erase.
func (c *Client) ReceiptOf(ctx context.Context, text string, erase Erase, options ...CallOption) (ReceiptStatus, error) {
	if err := memory.CheckText("owner", erase.Owner); err != nil {
		return ReceiptStatus{}, err
	}
	return c.receipt(ctx, text, erase, options)
}

func (c *Client) receipt(ctx context.Context, text string, erase Erase, options []CallOption) (ReceiptStatus, error) {
	r, err := openReceipt(text, c.link.session.Map().Hasher)
	purge, failure := one(ctx, c, operation{owner: erase.Owner, Op: r.question(erase), err: err}, options, func(a answer) (purge wire.Purge, err error) {
		err = codec.Decode(a.Report, &purge)
		return purge, err
	})
	if failure != nil {
		return ReceiptStatus{}, failure
	}
	return r.status(&purge), nil
}

func (r *receipt) question(erase Erase) wire.Op {
	op := wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: r.place, Revision: r.epoch}, ErasedAt: r.at}
	op.Namespace, op.Key = memory.NewNamespace(erase.Namespace...), erase.Key
	return op
}

func (r *receipt) status(purge *wire.Purge) ReceiptStatus {
	status := ReceiptStatus{State: Erased, Epoch: r.epoch, ErasedAt: r.at.UTC(), PurgedAt: timeOrZero(purge.At), BackupsUntil: timeOrZero(purge.BackupsUntil)}
	if !purge.Uncounted {
		status.DerivedErased = &purge.Derived
	}
	if purge.At != 0 {
		status.State = Purged
	}
	for _, replica := range purge.Replicas {
		status.Replicas = append(status.Replicas, ReplicaPurge{replica.Node, timeOrZero(replica.At), replica.Former, replica.Vouched})
	}
	return status
}

func timeOrZero(t memory.Time) time.Time {
	if t == 0 {
		return time.Time{}
	}
	return t.UTC()
}

func parseReceipt(text string) (r receipt, _ *memory.Error) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || codec.Decode(data, &r) != nil {
		return r, memory.Errorf(ErrInvalidRequest, "this is not a receipt; pass the string that an erase returned")
	}
	return r, nil
}

func openReceipt(text string, hasher memory.Hasher) (receipt, *memory.Error) {
	r, err := parseReceipt(text)
	if err != nil {
		return r, err
	}
	if subtle.ConstantTimeCompare([]byte(text), []byte(r.sealed(hasher))) != 1 {
		return r, memory.Errorf(ErrNotFound, "this cluster issued no such receipt; check the receipt and the cluster. "+
			"A restored cluster honours the erases of the one that was lost, but cannot report on its disks")
	}
	return r, nil
}

// A receipt names an erase without naming its owner. The seal shows a typing error
// or another cluster's receipt. The proof is the shard's evidence of that erase.
type receipt struct {
	place memory.Hash
	epoch uint64
	at    memory.Time
	seal  memory.Hash
}

func (r *receipt) Code(c *codec.Coder) {
	codec.Fixed(c, r.place[:])
	codec.Uint(c, &r.epoch)
	codec.Word(c, &r.at)
	codec.Fixed(c, r.seal[:])
}

// sealed returns the receipt as text, under a seal made with the cluster's key.
func (r *receipt) sealed(hasher memory.Hasher) string {
	sealed := receipt{place: r.place, epoch: r.epoch, at: r.at}
	sealed.seal = hasher.Text("receipt:" + string(codec.Append(nil, &sealed)))
	return base64.RawURLEncoding.EncodeToString(codec.Append(nil, &sealed))
}
