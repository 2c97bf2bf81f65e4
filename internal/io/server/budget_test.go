package server

import (
	"testing"

	"github.com/lanternway/lethe/internal/io/disk"
)

func TestEveryBudgetLeavesTheCollectorRoom(t *testing.T) {
	for mb := int64(64); mb <= 4096; mb++ {
		b := divide(mb << 20)
		live, all := baseHeapBytes+b.owners+b.store, b.heap
		if disk.OffHeap {
			live, all = live-b.store, all+b.store
		}
		if live > b.heap*2/3 || all > mb<<20*97/100 {
			t.Fatalf("%d MB are divided as %+v, with %d bytes live", mb, b, live)
		}
	}
}
