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

const checkEvery = time.Millisecond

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
	if at := b.checkAt.Load(); int64(now) >= at && b.checkAt.CompareAndSwap(at, int64(now+checkEvery)) && b.overdue() {
		b.begin()
	}
	if pause := b.pause.Load(); pause != nil {
		<-(*pause).Done()
	}
}

// overdue lets the usual overshoot of a collection pass. What the last could not free is in use, and no cause for another.
func (b *brake) overdue() bool {
	held, limit := b.measure()
	if held <= limit {
		b.kept.Store(0)
	}
	kept := b.kept.Load()
	return held > max(limit+limit/16, kept+kept/4)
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
