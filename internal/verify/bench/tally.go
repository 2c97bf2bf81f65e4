package bench

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// A kind is a ledger.Operation, or a whole turn.
type kind int

const (
	list      = kind(ledger.List)
	get       = kind(ledger.Get)
	put       = kind(ledger.Put)
	wholeTurn = put + 1
	kinds     = wholeTurn + 1
)

// A tally counts calls and their latencies, by kind.
type tally struct {
	mu              sync.Mutex
	Calls, Answered [kinds]int64
	Microseconds    [kinds]histogram // of failed calls too
}

const longestLatency = time.Hour

// A histogram can be sent by gob.
type histogram struct{ *hdrhistogram.Histogram }

func newHistogram() histogram {
	return histogram{hdrhistogram.New(1, longestLatency.Microseconds(), 3)}
}

func (h histogram) GobEncode() ([]byte, error) {
	return h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (h *histogram) GobDecode(data []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(data)
	return err
}

func newTally() *tally {
	t := new(tally)
	for k := range kinds {
		t.Microseconds[k] = newHistogram()
	}
	return t
}

func (t *tally) add(k kind, latency time.Duration, answered bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.Calls[k]++; answered {
		t.Answered[k]++
	}
	_ = t.Microseconds[k].RecordValue(max(0, min(latency, longestLatency)).Microseconds()) // it is in range
}

// addUnsent counts the calls of a turn that was due, and never began.
func (t *tally) addUnsent(l *Load) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for k, calls := range [kinds]int{list: l.Lists, get: l.Gets, put: l.Puts, wholeTurn: 1} {
		t.Calls[k] += int64(calls)
	}
}

func (t *tally) merge(other *tally) {
	for k := range kinds {
		t.Calls[k], t.Answered[k] = t.Calls[k]+other.Calls[k], t.Answered[k]+other.Answered[k]
		t.Microseconds[k].Merge(other.Microseconds[k].Histogram)
	}
}

// faults is what went wrong over a whole run, load and warm-up included.
type faults struct {
	mu       sync.Mutex
	wrong    int64
	examples []string
	failures []Failure
}

const maxExamples = 10

func (f *faults) noteWrong(what string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wrong++; len(f.examples) < maxExamples {
		f.examples = append(f.examples, what)
	}
}

func (f *faults) wrongSoFar() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.wrong
}

func (f *faults) noteFailed(err error) {
	f.add(Failure{cmp.Or(memory.CodeOf(err), "other"), 1, err.Error()})
}

func (f *faults) add(failures ...Failure) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, failure := range failures {
		if i := slices.IndexFunc(f.failures, func(known Failure) bool { return known.Code == failure.Code }); i >= 0 {
			f.failures[i].Calls += failure.Calls
		} else {
			f.failures = append(f.failures, failure)
		}
	}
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
