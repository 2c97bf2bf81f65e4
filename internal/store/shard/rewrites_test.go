package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// pageWith reads a page as a node does that keeps the walk's rewrites, and counts the rows read.
func (b *bench) pageWith(rewrites *shard.Rewrites, op wire.Op) (page wire.Result, rows int) {
	req := b.request("ada", op)
	anyone, _ := new(access.Keyring).Identify(access.Plain, nil)
	permit, _ := anyone.Permit(req, 0)
	admission, _ := b.state.Admit(req, permit)
	b.view(func(r packed.Reader) {
		page = admission.WithRewrites(rewrites).Read(wire.MaxRecordsBytes, countingReader{r, func(int) { rows++ }}, 0, nil).Response.Results[0]
	})
	return page, rows
}

// rewrittenWalk returns the second page's Op of a walk whose records have all been rewritten since the first.
func (b *bench) rewrittenWalk(records, limit int) wire.Op {
	b.fill("ada", "notes", records, forever)
	op := list("notes", limit)
	op.Cursor = b.ok("ada", op).Cursor
	b.fill("ada", "notes", records, forever)
	return op
}

func TestAWalksLastPagesCostTheSameAfterAnyNumberOfRewrites(t *testing.T) {
	staysFlat(t, 600, func(b *bench, rewritten int) int {
		op, rewrites, shown, rows := b.rewrittenWalk(rewritten, 20), new(shard.Rewrites), 20, 0
		for op.Cursor != nil {
			page, read := b.pageWith(rewrites, op)
			op.Cursor, shown, rows = page.Cursor, shown+page.Records.Len(), rows+read
		}
		if shown != rewritten {
			t.Errorf("the walk showed %d records of %d", shown, rewritten)
		}
		return 100 * rows / shown
	})
}

func TestSortedRewritesChangeNoPage(t *testing.T) {
	longtest.Mark(t)
	const stored = 700
	for seed := range uint64(5) {
		b, random := newCountingBench(t), rand.New(rand.NewPCG(seed, 0))
		op, rewrites := b.rewrittenWalk(stored, 30), new(shard.Rewrites)
		for op.Cursor != nil {
			page, _ := b.pageWith(rewrites, op)
			if want := b.ok("ada", op); !reflect.DeepEqual(records(page), records(want)) || !reflect.DeepEqual(page.Cursor, want.Cursor) {
				t.Fatalf("seed %d: the page is %v, want %v", seed, records(page), records(want))
			}
			op.Cursor = page.Cursor
			for range random.IntN(200) {
				if path := fmt.Sprint("notes/", random.IntN(stored+50)); random.IntN(10) == 0 {
					b.ok("ada", on(wire.EraseKey, path))
				} else {
					b.ok("ada", put(path, `2`, forever))
				}
			}
		}
	}
}
