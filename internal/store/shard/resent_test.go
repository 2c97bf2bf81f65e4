package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func resendable(path string) wire.Op {
	op := put(path, `1`, forever)
	op.MayBeResent = true
	return op
}

func TestAResentPutIsRefusedForAMinuteAfterAnErase(t *testing.T) {
	for i := range 46 {
		b := newBenchAt(t, memory.DerivedVersion+memory.Version(i%2))
		b.wait(time.Duration(i/2) * 40 * time.Second)
		b.ok("ada", on(wire.EraseKey, "k")) // before the put, so of no account
		b.ok("ada", resendable("k"))
		b.ok("ada", resendable("k"))
		b.ok("ada", on(wire.EraseKey, "k"))
		b.wait(59 * time.Second)
		b.sweep()
		b.refused(memory.RecentlyErased, b.request("ada", put("other", `1`, forever), resendable("k")))
		b.holds("ada")
		b.wait(2 * time.Second)
		b.ok("ada", resendable("k"))
		b.holds("ada", "k")
	}
}

func TestAResentPutIsRefusedAfterAnEraseOfItsOtherName(t *testing.T) {
	eachFence(t, func(b *bench) {
		b.wait(time.Hour)
		b.run(renaming("old", "new"), wire.Check, wire.Move)
		b.ok("ada", resendable("old/k"))
		b.ok("ada", eraseNamespace("new"))
		b.refused(memory.RecentlyErased, b.request("ada", resendable("old/k")))
	})
}

func resendableChange(path string) wire.Op {
	op := resendable(path)
	op.KeepSources = true
	return op
}

func TestAResentPutIsRefusedForAWhileAfterItsRecordWentWithASource(t *testing.T) {
	atEachFloor(t, func(b *bench, gets func(memory.Code, wire.Op)) {
		b.ok("ana", put("turns/1", `{}`, forever), put("turns/2", `{}`, forever))
		b.ok("ana", deriving("gone", source("turns/1")), deriving("anew", source("turns/1")), deriving("kept", source("turns/2")))
		b.ok("ana", resendableChange("gone"), resendableChange("anew"), resendableChange("kept"))
		b.ok("ana", on(wire.EraseKey, "absent"))
		b.wait(2 * time.Minute)
		b.ok("ana", on(wire.EraseKey, "turns/1"))
		b.ok("ana", put("anew", `"fresh"`, forever))
		if b.wait(59 * time.Second); b.state.StoreFence() >= memory.WholeVersion {
			b.wait(9 * time.Minute)
		}
		gets(memory.RecentlyErased, resendableChange("gone"))
		gets(memory.RecentlyErased, resendableChange("anew"))
		gets("", resendableChange("kept"))
		b.ok("ana", on(wire.EraseKey, "absent"))
		b.wait(2 * time.Second)
		gets("", resendableChange("gone"))
	})
}

func TestAResentPutIsRefusedForTenMinutesAfterAnErase(t *testing.T) {
	for i := range 24 {
		b := newBench(t)
		b.wait(time.Duration(i) * time.Minute)
		b.ok("ada", put("turns/1", `{}`, forever), deriving("facts/k", source("turns/1")))
		b.ok("ada", resendableChange("facts/k"))
		b.ok("ada", []wire.Op{{Kind: wire.EraseOwner}, eraseNamespace("facts"), on(wire.EraseKey, "facts/k"), on(wire.EraseKey, "turns/1")}[i%4])
		b.wait(10*time.Minute - time.Second)
		b.sweep()
		b.refused(memory.RecentlyErased, b.request("ada", resendableChange("facts/k")))
		b.wait(2 * time.Second)
		b.ok("ada", resendableChange("facts/k"))
	}
}

func TestAResentPutRevivesNothingLongAfterAClearing(t *testing.T) {
	if openbug.Reproduces(t, "want recently_erased") {
		return
	}
	b := newClosingBench(t)
	b.ok("ada", resendable("facts/k"))
	b.ok("ada", wire.Op{Kind: wire.EraseOwner})
	b.wait(11 * time.Minute)
	b.refused(memory.RecentlyErased, b.request("ada", resendable("facts/k")))
}

func TestAResentPutRevivesNothingHoweverLateItIs(t *testing.T) {
	b := newClosingBench(t)
	b.ok("ada", resendable("facts/k"))
	b.ok("ada", wire.ClosingErase())
	for _, delay := range []time.Duration{11 * time.Minute, 1000 * time.Hour} {
		b.wait(delay)
		b.refused(memory.OwnerClosed, b.request("ada", resendable("facts/k")))
	}
	b.holds("ada")
}
