package bench

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/lanternway/lethe/internal/memory"
)

type operation int

const (
	list operation = iota
	get
	put
	operations = iota
)

// A tally counts calls and their latencies, by operation.
type tally struct {
	mu              sync.Mutex
	calls, answered [operations]int64
	correct         int64
	microseconds    [operations]*hdrhistogram.Histogram // of failed calls too
}

const longestLatency = time.Hour

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestLatency.Microseconds(), 3)
}

// newTallies returns enough tallies for the workers to share without waiting.
func newTallies(workers int) []*tally {
	tallies := make([]*tally, min(workers, 8))
	for i := range tallies {
		tallies[i] = &tally{microseconds: [...]*hdrhistogram.Histogram{newHistogram(), newHistogram(), newHistogram()}}
	}
	return tallies
}

func (t *tally) add(op operation, latency time.Duration, answered, right bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.calls[op]++
	if answered {
		t.answered[op]++
	}
	if answered && right {
		t.correct++
	}
	_ = t.microseconds[op].RecordValue(max(0, min(latency, longestLatency)).Microseconds()) // it is in range
}

// sum adds the other tallies to the first.
func sum(tallies []*tally) *tally {
	total := tallies[0]
	for _, t := range tallies[1:] {
		total.correct += t.correct
		for op := range operations {
			total.calls[op] += t.calls[op]
			total.answered[op] += t.answered[op]
			total.microseconds[op].Merge(t.microseconds[op])
		}
	}
	return total
}

// faults is what went wrong over a whole run, load and warm-up included.
type faults struct {
	mu       sync.Mutex
	wrong    int64
	examples []string
	failures []Failure
}

const maxExamples = 10

func (f *faults) noteWrong(err error) {
	if err == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wrong++; len(f.examples) < maxExamples {
		f.examples = append(f.examples, err.Error())
	}
}

func (f *faults) noteFailed(err error) {
	if err == nil {
		return
	}
	code := cmp.Or(memory.CodeOf(err), "other")
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.failures {
		if f.failures[i].Code == code {
			f.failures[i].Calls++
			return
		}
	}
	f.failures = append(f.failures, Failure{code, 1, err.Error()})
}

func (f *faults) String() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var failed int64
	for _, failure := range f.failures {
		failed += failure.Calls
	}
	return fmt.Sprintf("%d failed, %d wrong", failed, f.wrong)
}
