package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/legible"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	purgeSearched   Case = "confirmed purges whose disks were searched"
	formerConfirmed Case = "purges confirmed by a former replica"
	purgeHeldUp     Case = "purges that waited for an open snapshot"
	receiptForged   Case = "forged receipts that got no answer"
)

// auditPurges saves a record outside the workload and erases it. It searches each
// disk that the receipt confirms, and all of them once that says purged.
func (w *world) auditPurges() {
	w.auditing = true
	for w.now < w.calmAt {
		owner, oldDisks := w.newName("audited")+".", w.oldDisks
		put := wire.Op{Kind: wire.Put, Key: "k", Value: []byte("1"), Lifetime: memory.Lifetime{TTL: time.Hour}}
		if w.audit(owner, put) == nil {
			continue
		}
		w.sleep(w.between(0, w.PurgeWithin))
		erased := w.audit(owner, pick(w.dice, wire.Op{Kind: wire.EraseOwner}, wire.Op{Kind: wire.EraseKey, Key: "k"}))
		for purged := false; erased != nil && !purged && (w.now < w.calmAt+recoverWithin || w.allCanConfirm()); w.sleep(3 * pollEvery) {
			at := erased.Results[0].ExpiresAt
			var report wire.Purge
			if resp := w.audit("", wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: erased.Place, Revision: erased.Results[0].Epoch}, ErasedAt: at}); resp != nil && codec.Decode(resp.Results[0].Report, &report) != nil {
				w.fail("a receipt cannot be decoded")
			}
			if w.oldDisks != oldDisks {
				break // a copy of a disk is beyond any purge
			}
			w.searchDisks(owner, &report)
			if report.At != 0 {
				w.forgeReceipt(owner, erased)
				w.checkProof(erased, &report)
			}
			purged, w.receipt = report.At != 0, report
		}
	}
	w.auditing = false
}

// forgeReceipt changes one thing in the receipt of an owner's only erase.
func (w *world) forgeReceipt(owner string, erased *wire.Response) {
	if w.MixedBinaries {
		return // older nodes take any
	}
	op := wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: erased.Place, Revision: erased.Results[0].Epoch}, ErasedAt: erased.Results[0].ExpiresAt}
	switch w.IntN(4) {
	case 0:
		owner, op.Row.Place[len(op.Row.Place)-1] = "", op.Row.Place[len(op.Row.Place)-1]+1
	case 1:
		owner, op.Row.Revision = "", op.Row.Revision+1
	case 2:
		owner, op.ErasedAt = "", op.ErasedAt-1
	default:
		op.Key = "another"
	}
	if w.audit(owner, op) != nil {
		w.fail("a forged receipt was answered: %+v", op)
	}
	w.count(receiptForged)
}

func (m *machine) holds(text string) bool {
	for _, value := range legible.Pairs(m.disk.Copy().Snapshot()) {
		if bytes.Contains(value, []byte(text)) {
			return true
		}
	}
	return false
}

// allCanConfirm reports whether every receipt must say purged in the end. One that
// waits for a lost node needs an operator's word.
func (w *world) allCanConfirm() bool {
	return w.lost == nil && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.mayBeRemoved })
}

func (w *world) awaitReceipt() {
	for w.auditing {
		w.awaits = fmt.Sprintf("a receipt to say purged: %+v", w.receipt)
		w.sleep(pollEvery)
	}
}

type openSnapshot struct {
	kv.Snapshot
	server *server
}

func (d slowDisk) Snapshot() kv.Snapshot {
	s := &openSnapshot{d.Store.Snapshot(), d.server}
	d.server.snapshots = append(d.server.snapshots, s)
	return s
}

func (s *openSnapshot) Close() error {
	s.server.snapshots = slices.DeleteFunc(s.server.snapshots, func(other *openSnapshot) bool { return other == s })
	return s.Snapshot.Close()
}

// Purge waits for open snapshots as a real store does, so a backup or a transfer
// that never lets go of one holds up a receipt.
func (d slowDisk) Purge(rest kv.Rest) error {
	w, open := d.server.world, slices.Clone(d.server.snapshots)
	if len(open) > 0 {
		w.count(purgeHeldUp)
	}
	for _, s := range open {
		for slices.Contains(d.server.snapshots, s) {
			w.sleep(20 * time.Millisecond)
		}
	}
	return d.Store.Purge(rest)
}

// audit makes a call that the checker does not see, and returns nil if it fails.
func (w *world) audit(owner string, op wire.Op) *wire.Response {
	c := w.newClient("auditor", w.fleet.version)
	defer c.Close(func() { c.dead = true })
	call := c.await(func(wake func()) *session.Call {
		return c.Start(&session.Request{Owner: owner, Ops: []wire.Op{op}}, wake)
	})
	if call.Err() != nil {
		w.sleep(pollEvery)
		return nil
	}
	return call.Reply().Response
}

func (w *world) searchDisks(owner string, report *wire.Purge) {
	for _, m := range w.machines {
		confirmed := report.At != 0
		for _, replica := range report.Replicas {
			if replica.Node == m.id && replica.At != 0 && replica.Former {
				w.count(formerConfirmed)
			}
			confirmed = confirmed || replica.Node == m.id && replica.At != 0
		}
		if !confirmed {
			continue
		}
		w.count(purgeSearched)
		for _, disk := range []kv.Store{m.disk.Copy(), m.disk.PowerLoss(0)} {
			for key, value := range legible.Pairs(disk.Snapshot()) {
				if bytes.Contains(value, []byte(owner)) {
					w.fail("%s still holds %s under %q, though its purge is confirmed: %+v", m.name, owner, key, report)
				}
			}
		}
	}
}

// checkProof wants a proof that the cluster's keys verify, and that says what the receipt has said.
func (w *world) checkProof(erased *wire.Response, report *wire.Purge) {
	if w.FoundedAt < memory.SignedProofs {
		return
	}
	row := wire.RowRef{Place: erased.Place, Revision: erased.Results[0].Epoch}
	resp := w.audit("", wire.Op{Kind: wire.GetPurge, Proves: true, Row: row, ErasedAt: erased.Results[0].ExpiresAt})
	if resp == nil {
		return
	}
	s, err := attest.Verify(string(resp.Results[0].Report), w.must(wire.Call{Verb: wire.GetStatus}).Status.ProofKeys, nil)
	if err != nil || s.OwnerID != row.Place || s.Epoch != row.Revision || memory.TimeOf(s.PurgedAt) != report.At {
		w.fail("a proof says %+v, against its receipt's %+v: %v", s, report, err)
	}
	w.count(proofVerified)
}

const proofVerified Case = "proofs of purged erases verified"
