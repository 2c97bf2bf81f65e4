// Package brake holds up new work while the heap is past Go's memory limit. That limit alone is soft: once
// collections have taken half of the CPU, as on a busy machine, Go neither slows those who allocate nor gives memory back.
package brake

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

// A look at the heap costs as much as a read. So the next waits until the limit could have been reached.
const (
	checkEvery, checkAtLeastEvery = time.Millisecond, 50 * time.Millisecond
	mostBytesPerCheck             = 8 << 20
)

type brake struct {
	measure  func() (held, limit uint64)
	collect  func()
	patience time.Duration // for one collection

	checkAt atomic.Int64                    // on host.Elapsed
	pause   atomic.Pointer[context.Context] // while a collection runs
	kept    atomic.Uint64                   // by the last, until the heap is within its limit again
}

var heap = &brake{measure: measureHeap, collect: debug.FreeOSMemory, patience: time.Second}

// Wait comes before work that may allocate much. It returns at once unless the process is past its limit.
func Wait() { heap.wait(host.Elapsed()) }

func (b *brake) wait(now time.Duration) {
	if at := b.checkAt.Load(); int64(now) >= at && b.checkAt.CompareAndSwap(at, int64(now+checkEvery)) {
		b.check(now)
	}
	if pause := b.pause.Load(); pause != nil {
		<-(*pause).Done()
	}
}

// check lets the usual overshoot of a collection pass. What the last could not free is in use, and no cause for another.
func (b *brake) check(now time.Duration) {
	switch held, limit := b.measure(); {
	case held <= limit:
		b.kept.Store(0)
		checks := min(1+(limit-held)/mostBytesPerCheck, uint64(checkAtLeastEvery/checkEvery))
		b.checkAt.Store(int64(now + time.Duration(checks)*checkEvery))
	case held > max(limit+limit/16, b.kept.Load()*5/4):
		b.begin()
	}
}

func (b *brake) begin() {
	pause, end := context.WithTimeout(context.Background(), b.patience)
	if !b.pause.CompareAndSwap(nil, &pause) {
		end()
		return
	}
	go func() {
		defer end()
		b.collect()
		held, _ := b.measure()
		b.kept.Store(held)
		b.pause.Store(nil)
	}()
}

func measureHeap() (held, limit uint64) {
	samples := [...]metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples[:])
	return samples[0].Value.Uint64() - samples[1].Value.Uint64(), samples[2].Value.Uint64()
}
