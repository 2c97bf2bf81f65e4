package brake

import (
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const limit = 1600

// A fake has a heap whose collections end once finish is closed.
type fake struct {
	brake
	held, collections atomic.Uint64
	finish            chan struct{}
}

func newFake(held, inUse uint64, patience time.Duration) *fake {
	f := &fake{finish: make(chan struct{})}
	f.held.Store(held)
	f.patience = patience
	f.measure = func() (uint64, uint64) { return f.held.Load(), limit }
	f.collect = func() {
		<-f.finish
		f.held.Store(inUse)
		f.collections.Add(1)
	}
	return f
}

func TestOnlyWhatACollectionMayFreeCausesOne(t *testing.T) {
	f := newFake(0, 2000, time.Hour)
	close(f.finish)
	for i, step := range []struct{ held, collections uint64 }{{1700, 0}, {1701, 1}, {2500, 1}, {2501, 2}, {limit, 2}, {1701, 3}} {
		f.held.Store(step.held)
		if f.wait(time.Duration(i) * checkEvery); f.collections.Load() != step.collections {
			t.Fatalf("step %d, %+v: %d collections", i, step, f.collections.Load())
		}
	}
}

func TestAllWaitForOneCollection(t *testing.T) {
	f := newFake(2*limit, limit/2, time.Hour)
	f.begin()
	var waiters sync.WaitGroup
	for range 8 {
		waiters.Go(func() {
			if f.wait(0); f.collections.Load() == 0 {
				t.Error("one went on before the collection had ended")
			}
		})
	}
	runtime.Gosched()
	close(f.finish)
	waiters.Wait()
}

func TestALongCollectionHoldsNobodyUpForGood(t *testing.T) {
	f := newFake(2*limit, limit/2, time.Millisecond)
	defer close(f.finish)
	f.wait(0)
	first := f.pause.Load()
	if f.wait(checkEvery); f.pause.Load() != first {
		t.Fatal("a second collection began beside the first")
	}
}

func TestTheRealHeapIsMeasured(t *testing.T) {
	const ballastBytes = 32 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64 / 2))
	ballast := make([]byte, ballastBytes)
	before, limit := heap.measure()
	runtime.KeepAlive(ballast)
	heap.collect()
	if after, _ := heap.measure(); limit != math.MaxInt64/2 || after+ballastBytes/2 > before {
		t.Fatalf("%d bytes were held before a collection and %d after, of %d", before, after, limit)
	}
}

func TestTheHeapIsLookedAtMoreOftenTheNearerItsLimit(t *testing.T) {
	for free, want := range map[uint64]int{0: 100, 9 * mostBytesPerCheck: 10, math.MaxInt64: 2} {
		looks := 0
		b := brake{measure: func() (uint64, uint64) { looks++; return 1, 1 + free }}
		for i := range 100 {
			b.wait(time.Duration(i) * checkEvery)
		}
		if looks != want {
			t.Errorf("with %d bytes free it looked %d times, want %d", free, looks, want)
		}
	}
}
