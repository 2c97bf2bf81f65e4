package shard_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The hashes are those of the released binary of store version 3, and may never change: beside
// it, a replica that stores anything else is outvoted and stops. A refusal's very words are stored.
func TestReleasedVersionsStoreTheSameBytes(t *testing.T) {
	for fence, want := range map[memory.Version]string{
		memory.DerivedVersion: "4fc8945b0b9495ef",
		memory.StrictVersion:  "62ca5122fa738a12",
	} {
		b := newBench(t).fenceStore(fence)
		with := func(op wire.Op, change func(*wire.Op)) *wire.Request {
			change(&op)
			return b.request("ada", op)
		}
		k, first := put("notes/k", `1`, forever), uint64(0)
		fact := put("facts/f", `2`, ttl(time.Hour))
		fact.Sources = []memory.Source{{Namespace: ns("notes"), Key: "k"}}
		touch := on(wire.Touch, "absent")
		touch.Lifetime = forever

		b.wait(time.Hour)
		b.refused(memory.NotFound, b.request("ada", fact))
		b.refused(memory.NotFound, b.request("ada", touch))
		b.refused(memory.InvalidRequest, b.request("ada", put("late", `1`, memory.Lifetime{Deadline: 1})))
		b.refused(memory.RevisionMismatch, with(k, func(op *wire.Op) { op.IfRevision = new(uint64(7)) }))
		b.ok("ada", resendable("notes/k"))
		b.ok("ada", fact)
		b.refused(memory.RevisionMismatch, with(k, func(op *wire.Op) { op.IfRevision = new(uint64(7)) }))
		b.ok("ada", on(wire.EraseKey, "notes/k"))
		b.refused(memory.RecentlyErased, b.request("ada", resendable("notes/k")))
		b.refused(memory.StaleEpoch, with(k, func(op *wire.Op) { op.IfEpoch = &first }))
		if fence == memory.StrictVersion {
			b.refused(memory.StaleEpoch, with(put("facts/f", `3`, forever), func(op *wire.Op) { op.KeepSources, op.IfSourcesEpoch = true, &first }))
			b.ok("ada", wire.Op{Kind: wire.EraseOwner})
			b.refused(memory.StaleEpoch, with(k, func(op *wire.Op) { op.IfOwnerEpoch = &first }))
		}

		b.ok("ada", k)
		b.run(renaming("notes", "archive"), wire.Check, wire.Move, wire.Commit)
		b.refused(memory.NameRetired, b.request("ada", k))
		b.ok("ada", put("archive/kept", `4`, ttl(time.Hour)))
		b.ok("ada", eraseNamespace("facts"))
		b.sweep()
		if got := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, b.dump()))); got != want {
			t.Errorf("at store fence %d the state's hash is %s, want %s", fence, got, want)
		}
	}
}
