// Package bench drives assistant turns against a store, checks every answer, and
// reports latencies and correct turns per CPU-second.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/host"
	"github.com/lanternway/lethe/internal/memory"
)

// Config describes a run.
type Config struct {
	Owners     int      `json:"owners"`
	Records    int      `json:"records"` // of each owner, before the first turn
	ValueBytes int      `json:"value_bytes"`
	Namespace  []string `json:"namespace"`
	Skew       float64  `json:"skew"` // Zipf's exponent for owners; 0 is uniform
	Seed       uint64   `json:"seed"` // of names, values and draws; a store must not see one twice

	// The calls of one turn.
	Lists     int `json:"lists"`
	Gets      int `json:"gets"`
	Puts      int `json:"puts"`
	ListLimit int `json:"list_limit"`

	Rate        float64       `json:"rate"`        // turns a second; 0 is a closed loop
	Concurrency int           `json:"concurrency"` // calls under way at most
	Warmup      time.Duration `json:"warmup_ns"`
	Duration    time.Duration `json:"duration_ns"`

	Rekey *Rekey `json:"rekey,omitempty"` // follows the measurement
}

// Check refuses a run that cannot be made.
func (c *Config) Check() error {
	switch {
	case c.Owners < 1 || c.Records < 1:
		return errors.New("owners and records must be at least 1")
	case c.ValueBytes < minValueBytes || c.ValueBytes > memory.MaxValueBytes:
		return fmt.Errorf("a value must have from %d to %d bytes", minValueBytes, memory.MaxValueBytes)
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

func (c *Config) callsPerTurn() int { return c.Lists + c.Gets + c.Puts }

// A Bench is a set of owners in a store, and all that is known of their records.
type Bench struct {
	// Config's turn and load may be changed between measurements.
	Config

	store    Store
	data     *data
	owners   []*ledger
	progress io.Writer
	faults   faults
	phases   int
}

// Run loads new data into the store, warms up and measures. Wrong answers and
// failed calls are in the report; an error means that there was no measurement.
func Run(ctx context.Context, store Store, cfg Config, progress io.Writer) (*Report, error) {
	b, err := Load(ctx, store, cfg, progress)
	if err != nil {
		return nil, err
	}
	return b.Measure(ctx)
}

// Load puts new data into the store.
func Load(ctx context.Context, store Store, cfg Config, progress io.Writer) (*Bench, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	b := &Bench{Config: cfg, store: store, data: newData(&cfg), progress: progress}
	for i := range cfg.Owners {
		b.owners = append(b.owners, newLedger(b.data, i))
	}
	if err := b.eachOwner(ctx, "loading", b.loadOwner); err != nil {
		return nil, fmt.Errorf("loading: %w", err)
	}
	return b, nil
}

// Measure warms up and measures. Its report has the faults since the last one.
func (b *Bench) Measure(ctx context.Context) (*Report, error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	b.drive(ctx, b.newPhase(b.Warmup), timed("warming up", b.Warmup))

	before := b.store.CPUSeconds(ctx)
	ownBefore, began := host.CPUSeconds(), time.Now()
	tally := b.drive(ctx, b.newPhase(b.Duration), timed("measuring", b.Duration))
	own, took := host.CPUSeconds()-ownBefore, max(time.Since(began), b.Duration)
	cpu := cpuBetween(before, b.store.CPUSeconds(ctx), own)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	rollback, err := b.rekey(ctx)
	if err != nil {
		return nil, err
	}
	report := b.report(tally, took, cpu, rollback)
	b.faults = faults{}
	return report, nil
}

// Owner returns the name of the owner with a rank; 0 is the busiest.
func (b *Bench) Owner(rank int) string { return b.owners[rank].owner }

const (
	loaders      = 64
	batchRecords = 100
	batchBytes   = 1 << 20
)

func (b *Bench) eachOwner(ctx context.Context, title string, work func(context.Context, *ledger) error) error {
	var done atomic.Int64
	defer b.showProgress(func() string { return fmt.Sprintf("%s: %d of %d owners", title, done.Load(), b.Owners) })()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	for _, owner := range b.owners {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			defer done.Add(1)
			return work(ctx, owner)
		})
	}
	return group.Wait()
}

// loadOwner saves one record too many and erases the newest, so that a store
// which shows dead records has one to show at the head of every list.
func (b *Bench) loadOwner(ctx context.Context, owner *ledger) error {
	for left := b.Records + 1; left > 0; {
		batch := make([]Record, min(left, batchRecords, batchBytes/b.ValueBytes))
		writes := make([]write, len(batch))
		for i := range batch {
			writes[i] = owner.beginWrite()
			batch[i] = owner.record(writes[i].seq)
		}
		revisions, err := b.store.Load(ctx, batch)
		if err != nil {
			return err
		}
		if len(revisions) != len(batch) {
			return fmt.Errorf("a batch of %d records got %d revisions", len(batch), len(revisions))
		}
		for i, w := range writes {
			b.faults.noteWrong(owner.checkWrite(w, revisions[i]))
		}
		left -= len(batch)
	}
	owner.markDead(b.Records)
	return b.store.Erase(ctx, owner.name(b.Records))
}

// showProgress writes a line every two seconds until it is stopped.
func (b *Bench) showProgress(line func() string) (stop func()) {
	done := make(chan struct{})
	go func() {
		for ticks := time.Tick(2 * time.Second); ; {
			select {
			case <-ticks:
				fmt.Fprintln(b.progress, line())
			case <-done:
				return
			}
		}
	}()
	return func() { done <- struct{}{} }
}
