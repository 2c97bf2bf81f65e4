package gateway

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// While Go has a thread to spare, it wakes that one for each goroutine that becomes ready. A call
// has several such steps, and each wake costs more than the step. So a gateway in a process of its own
// keeps as few threads as its load needs, and takes them all at the first sign of more.
const (
	lookEvery = 50 * time.Millisecond
	calmFor   = time.Second // before threads are given back

	fullShare  = 0.8 // of the threads' time, from which it takes all
	roomyShare = 0.6 // that the busiest recent look may fill of those that it keeps

	// A burst shows sooner in the calls under way than in CPU time. So many take a thread about 2 ms.
	callsPerThread = 32
)

// A threadFit sets the process's threads. It has no timer, since calls bring it the time. A nil one does nothing.
type threadFit struct {
	most int
	cpu  func() time.Duration // that the process has used
	set  func(threads int)

	threads atomic.Int64
	lookAt  atomic.Int64 // on host.Elapsed

	mu                  sync.Mutex
	lookedAt, cpuAtLook time.Duration
	calmSince           time.Duration
	busiest             float64 // in cores, since then
}

func newThreadFit(most int, cpu func() time.Duration, set func(int), now time.Duration) *threadFit {
	f := &threadFit{most: most, cpu: cpu, set: set, lookedAt: now, cpuAtLook: cpu(), calmSince: now}
	f.threads.Store(int64(most))
	return f
}

// note comes before each call and each new connection, with the number of calls under way.
func (f *threadFit) note(now time.Duration, calls int64) {
	if f == nil {
		return
	}
	threads := f.threads.Load()
	crowded := calls > callsPerThread*threads && threads < int64(f.most)
	if !crowded && int64(now) < f.lookAt.Load() || !f.mu.TryLock() {
		return
	}
	defer f.mu.Unlock()
	if crowded {
		f.keep(f.most, now)
	} else {
		f.look(now, calls)
	}
}

// widen comes before work that would keep a thread from other calls for a millisecond or more.
func (f *threadFit) widen(now time.Duration) {
	if f != nil && f.mu.TryLock() {
		defer f.mu.Unlock()
		f.keep(f.most, now)
	}
}

func (f *threadFit) look(now time.Duration, calls int64) {
	if now-f.lookedAt < lookEvery {
		return
	}
	cpu := f.cpu()
	cores := float64(cpu-f.cpuAtLook) / float64(now-f.lookedAt)
	f.lookedAt, f.cpuAtLook = now, cpu
	f.lookAt.Store(int64(now + lookEvery))
	f.busiest = max(f.busiest, cores, roomyShare*float64(calls)/callsPerThread)

	switch threads := int(f.threads.Load()); {
	case cores > fullShare*float64(threads):
		f.keep(f.most, now)
	case now-f.calmSince >= calmFor:
		needed := int(math.Ceil(f.busiest / roomyShare))
		f.keep(min(max(needed, 1), threads), now)
	}
}

func (f *threadFit) keep(threads int, now time.Duration) {
	f.calmSince, f.busiest = now, 0
	if f.threads.Swap(int64(threads)) != int64(threads) {
		f.set(threads)
	}
}
