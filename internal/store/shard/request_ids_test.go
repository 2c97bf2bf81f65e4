package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAFailingBatchWithAnEraseKeepsNoRequestIDsForGood(t *testing.T) {
	const window = 12 * time.Minute
	for _, withErase := range []bool{false, true} {
		b := newBench(t)
		for range 2 {
			b.ok("ana", put("k", "1", ttl(time.Hour)))
			b.wait(window)
		}
		failing := []wire.Op{put("k", "2", ttl(time.Hour))}
		failing[0].IfRevision = new(uint64)
		if withErase {
			failing = append([]wire.Op{on(wire.EraseKey, "other")}, failing...)
		}
		b.refused(memory.RevisionMismatch, b.request("ana", failing...))
		b.wait(24 * time.Hour)
		b.sweep()
		if left := b.dump(kv.Span{Start: []byte{layout.RequestSpace}, End: []byte{layout.RequestSpace + 1}}); len(left) > 0 {
			if !withErase {
				t.Fatalf("without an erase, %q is left", left)
			}
			t.Errorf("%d request ids are kept after a day", len(left))
		}
	}
}
