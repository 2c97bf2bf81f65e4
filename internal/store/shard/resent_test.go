package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func resendable(path string) wire.Op {
	op := put(path, `1`, forever)
	op.MayBeResent = true
	return op
}

func TestAResentPutIsRefusedForAMinuteAfterAnErase(t *testing.T) {
	for offset := time.Duration(0); offset < 15*time.Minute; offset += 40 * time.Second {
		b := newBench(t)
		b.wait(offset)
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
	b := newBench(t)
	b.run(renaming("old", "new"), wire.Check, wire.Move)
	b.ok("ada", resendable("old/k"))
	b.ok("ada", eraseNamespace("new"))
	b.refused(memory.RecentlyErased, b.request("ada", resendable("old/k")))
}
