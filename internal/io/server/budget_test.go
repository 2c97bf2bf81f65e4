package server

import (
	"testing"

	"github.com/lanternway/lethe/internal/io/disk"
)

// Below 128 MB the binary's own pages come on top.
func TestANodeAtItsHeapsLimitIsWithinItsMemory(t *testing.T) {
	const besideBytes = 44 << 20 // as measured: 36 MiB of the binary, 3 of threads, and 5 of Pebble's beside its cache
	for mb := int64(128); mb <= 4096; mb++ {
		b := divide(mb << 20)
		all := besideBytes + b.heap + b.heap/16
		if disk.OffHeap {
			all += b.store
		}
		if all > mb<<20 {
			t.Fatalf("%d MB are divided as %+v, which comes to %d", mb, b, all>>20)
		}
	}
}

func TestANodeOf96MBKeepsItsCaches(t *testing.T) {
	if b := divide(96 << 20); disk.OffHeap && b.owners < 10<<20 {
		t.Fatalf("they are divided as %+v", b)
	}
}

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
