package client

import (
	"context"
	"crypto/subtle"
	"encoding/base64"
	"time"

	"github.com/lanternway/lethe/internal/codec"
	"github.com/lanternway/lethe/internal/memory"
)

// ReceiptState is how far an erase has come.
type ReceiptState string

// Erased means that no reader returns the records. Their bytes may still be on disks.
const Erased ReceiptState = "erased"

// A ReceiptStatus reports on one erase.
type ReceiptStatus struct {
	State    ReceiptState
	Epoch    uint64
	ErasedAt time.Time
}

// Receipt reports on the erase that returned the receipt. A string that is not
// a receipt gets ErrInvalidRequest, and one from another cluster ErrNotFound.
func (c *Client) Receipt(_ context.Context, text string) (ReceiptStatus, error) {
	return openReceipt(text, c.link.session.Map().Hasher)
}

func openReceipt(text string, hasher memory.Hasher) (ReceiptStatus, error) {
	var r receipt
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || codec.Decode(data, &r) != nil {
		return ReceiptStatus{}, memory.Errorf(ErrInvalidRequest, "this is not a receipt; pass the string that an erase returned")
	}
	if subtle.ConstantTimeCompare([]byte(text), []byte(r.sealed(hasher))) != 1 {
		return ReceiptStatus{}, memory.Errorf(ErrNotFound, "this cluster issued no such receipt; check the receipt and the cluster")
	}
	return ReceiptStatus{Erased, r.epoch, r.at.UTC()}, nil
}

// A receipt names an erase without naming its owner. It is sealed only after
// the erase is acknowledged, so a good seal is all the proof that Erased needs.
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
