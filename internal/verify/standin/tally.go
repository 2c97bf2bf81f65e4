package standin

import (
	"cmp"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/lanternway/lethe/internal/verify/ledger"
)

const (
	// readGoal is the p99 that reads are meant to keep within.
	readGoal = 10 * time.Millisecond
	// longCall is a wait that a user notices.
	longCall = time.Second
)

// A tally has the calls that were due in one stretch of a run.
type tally struct {
	failed                map[int]int64 // by the crew of their process
	failure               string        // the last
	long                  int64         // calls that took over longCall
	slowestStart          time.Duration
	reads, writes, echoes *hdrhistogram.Histogram // microseconds, of failed calls too
}

// An exportedTally is a tally as JSON.
type exportedTally struct {
	Failed                map[int]int64
	Long                  int64
	Failure               string
	SlowestStart          time.Duration
	Reads, Writes, Echoes *hdrhistogram.Snapshot
}

func newTally() *tally {
	histogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }
	return &tally{failed: map[int]int64{}, reads: histogram(), writes: histogram(), echoes: histogram()}
}

func (t *tally) add(o *observation) {
	if o.First {
		t.slowestStart = max(t.slowestStart, o.Latency)
		return
	}
	if o.Code != "" {
		t.failed[o.Crew]++
		t.failure = o.Message
	}
	if o.Latency > longCall && !o.Echo {
		t.long++
	}
	histogram := t.reads
	if o.Echo {
		histogram = t.echoes
	} else if o.Operation == ledger.Put {
		histogram = t.writes
	}
	_ = histogram.RecordValue(min(max(o.Latency, 0), time.Hour).Microseconds()) // it is in range
}

func (t *tally) export() exportedTally {
	return exportedTally{t.failed, t.long, t.failure, t.slowestStart, t.reads.Export(), t.writes.Export(), t.echoes.Export()}
}

func (t *tally) merge(other exportedTally) {
	for crew, count := range other.Failed {
		t.failed[crew] += count
	}
	t.failure = cmp.Or(other.Failure, t.failure)
	t.long, t.slowestStart = t.long+other.Long, max(t.slowestStart, other.SlowestStart)
	t.reads.Merge(hdrhistogram.Import(other.Reads))
	t.writes.Merge(hdrhistogram.Import(other.Writes))
	t.echoes.Merge(hdrhistogram.Import(other.Echoes))
}
