package bench

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// Config describes a run.
type Config struct {
	Data
	Load
	Warmup time.Duration `json:"warmup_ns"`
	Rekey  *Rekey        `json:"rekey,omitempty"` // follows the measurement
	// CallersRank is for a store that orders records by their keys, and has no revisions of its own.
	CallersRank bool `json:"-"`
}

// Data describes a run's owners and records. All else about them follows from it.
type Data struct {
	Seed       uint64   `json:"seed"` // of names, values and draws; a store must not see one twice
	Owners     int      `json:"owners"`
	Records    int      `json:"records"` // that are loaded for the median owner
	ValueBytes int      `json:"value_bytes"`
	Namespace  []string `json:"namespace"` // where turns put theirs

	Sigma        float64  `json:"sigma,omitempty"`         // of the owners' sizes, which are lognormal; 0 makes them equal
	LargeRecords int      `json:"large_records,omitempty"` // for the 10th, 100th, 1,000th ... busiest owners instead
	Lasting      []string `json:"lasting,omitempty"`       // the namespaces of the loaded records, if not Namespace

	Skew    float64 `json:"skew"`              // Zipf's exponent for a turn's owner; 0 is uniform
	Uniform float64 `json:"uniform,omitempty"` // the share of turns that ignore Skew

	Lifetime time.Duration `json:"lifetime_ns,omitempty"` // of a turn's put; 0 is Day
}

// A Load is what one measurement asks of a store.
type Load struct {
	// The calls of one turn. Its puts follow its reads.
	Lists     int     `json:"lists"`
	Gets      int     `json:"gets"`
	Puts      int     `json:"puts"`
	ListLimit int     `json:"list_limit"`
	Reads     Sending `json:"reads"`

	Rate        float64       `json:"rate"`        // turns a second; 0 is a closed loop
	Concurrency int           `json:"concurrency"` // turns under way at most
	Duration    time.Duration `json:"duration_ns"`
}

// Sending is how a turn sends its reads.
type Sending string

// The ways.
const (
	InSequence Sending = "in sequence" // each when the last has returned
	AtOnce     Sending = "at once"     // as separate calls
	InBatch    Sending = "in a batch"  // as one request, to a Batcher
)

// Check refuses a run that cannot be made.
func (c *Config) Check() error {
	switch {
	case c.Owners < 1 || c.Records < 1:
		return errors.New("owners and records must be at least 1")
	case c.ValueBytes < ledger.MinValueBytes || c.ValueBytes > memory.MaxValueBytes:
		return fmt.Errorf("a value must have from %d to %d bytes", ledger.MinValueBytes, memory.MaxValueBytes)
	case min(c.Lists, c.Gets, c.Puts) < 0 || c.callsPerTurn() < 1:
		return errors.New("a turn needs at least one list, get or put, and no count may be negative")
	case c.ListLimit < 1 || c.ListLimit*c.ValueBytes > maxListBytes:
		return fmt.Errorf("a list must ask for at least 1 record and at most %d bytes of values", maxListBytes)
	case !(c.Skew >= 0 && c.Rate >= 0 && c.Rate < math.MaxInt32):
		return errors.New("skew and rate must be finite and not negative")
	case c.Concurrency < 1:
		return errors.New("concurrency must be at least 1")
	case c.Duration <= 0 || c.Warmup < 0:
		return errors.New("the duration must be positive, and the warm-up not negative")
	case c.Rekey != nil && c.Rekey.Erases < 0:
		return errors.New("the number of erases must not be negative")
	}
	return nil
}

// maxListBytes keeps a list within one page, since a short page counts as wrong.
const maxListBytes = 20 << 20

func (l *Load) callsPerTurn() int { return l.Lists + l.Gets + l.Puts }
