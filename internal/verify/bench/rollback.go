package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/ledger"
	"github.com/lanternway/lethe/internal/wire"
)

// Rekey asks for a re-key of the run's records and its rollback, under the run's load.
type Rekey struct {
	Erases        int `json:"erases"`          // spread over both
	RowsPerSecond int `json:"rows_per_second"` // per node; 0 is the store's default
}

// Rollback is the outcome of a Rekey.
type Rollback struct {
	Move    Pass        `json:"move"`
	Restore Pass        `json:"restore"`
	Counts  wire.Counts `json:"counts"` // by the store's own account
	Erased  int64       `json:"erased"` // records that the erases covered
	Kept    int64       `json:"kept"`   // records read back at the end
}

// A Pass is one direction of a re-key, from the call that starts it to its end.
type Pass struct {
	Rows                 uint64  `json:"rows"`
	Seconds              float64 `json:"seconds"`
	RowsPerSecondPerNode float64 `json:"rows_per_second_per_node"`
	Read                 Calls   `json:"read"`
	Put                  Calls   `json:"put"`
}

const (
	pollEvery = 100 * time.Millisecond
	erasers   = 32
	forAges   = 1000 * time.Hour
)

// A rehearsal is a Rekey under way.
type rehearsal struct {
	*Bench
	migrator  Migrator
	migration wire.Migration
	status    atomic.Pointer[wire.MigrationStatus]
	erases    atomic.Int64 // sent so far
}

func (b *Bench) rekey(ctx context.Context) (*Rollback, error) {
	if b.Rekey == nil {
		return nil, nil
	}
	migrator, ok := b.store.(Migrator)
	if !ok {
		return nil, errors.New("this store cannot re-key")
	}
	name := b.data.runName()
	h := &rehearsal{Bench: b, migrator: migrator, migration: wire.Migration{
		Name:   name,
		From:   wire.Pattern{Owner: new(name + "-{n}"), Namespace: &b.Namespace, Key: new("{id}")},
		To:     wire.Pattern{Namespace: &[]string{name}, Key: new(newKeyPrefix + "{id}")},
		Fields: map[string]string{"text": "content"},
	}}
	h.status.Store(&wire.MigrationStatus{State: wire.Preparing})
	result, err := h.rehearse(ctx)
	if err != nil {
		return nil, fmt.Errorf("migration %s: %w (if it is still open, end it with: lethe migrate rollback %[1]s)", name, err)
	}
	return result, nil
}

const newKeyPrefix = "note:"

func (h *rehearsal) rehearse(ctx context.Context) (result *Rollback, err error) {
	result = &Rollback{Erased: -int64(h.judge.erased())}
	move := func() (*wire.MigrationStatus, error) {
		return h.migrator.Migrate(ctx, h.migration, h.Rekey.RowsPerSecond)
	}
	if result.Move, err = h.pass(ctx, move, wire.Moved); err != nil {
		return nil, err
	}
	restore := func() (*wire.MigrationStatus, error) { return h.migrator.RollBack(ctx, h.migration.Name) }
	if result.Restore, err = h.pass(ctx, restore, wire.RolledBack); err != nil {
		return nil, err
	}
	result.Counts, result.Erased = h.status.Load().Counts, result.Erased+int64(h.judge.erased())

	var kept atomic.Int64
	err = h.eachOwner(ctx, "reading back", func(ctx context.Context, owner int) error {
		c, call := h.data.collection(owner, 0), ledger.Call{Operation: ledger.List, Sent: h.data.now()}
		records, err := h.migrator.All(ctx, h.Owner(owner))
		if call.Ended = h.data.now(); err == nil {
			kept.Add(int64(len(records)))
			h.data.note(&call, c, records)
			h.judge.observe(c, &call)
		}
		return err
	})
	result.Kept = kept.Load()
	return result, err
}

// pass keeps up turns and erases while it repeats a call, until that reports the goal.
func (h *rehearsal) pass(ctx context.Context, ask func() (*wire.MigrationStatus, error), goal wire.MigrationState) (pass Pass, err error) {
	load, began, stop, tallied := h.Load, time.Now(), make(chan struct{}), make(chan *tally)
	load.Duration = forAges
	go func() { tallied <- h.driver.drive(ctx, load, stop) }()
	defer h.showProgress(h.progress)()
	var erasing errgroup.Group
	erasing.SetLimit(erasers)
	for err == nil && pass.Seconds == 0 {
		var status *wire.MigrationStatus
		switch status, err = ask(); {
		case memory.CodeOf(err) == memory.Unavailable || memory.CodeOf(err) == memory.OutcomeUnknown:
			err = ctx.Err()
		case err != nil:
		case status.Refusal != nil:
			err = errors.New(*status.Refusal)
		default:
			if h.status.Store(status); status.State == goal {
				pass.Seconds = time.Since(began).Seconds()
			}
			h.keepErasing(ctx, &erasing, status)
		}
		time.Sleep(pollEvery)
	}
	err = cmp.Or(err, erasing.Wait())
	close(stop)
	tally, status := <-tallied, h.status.Load()
	if pass.Rows = status.Moved; goal == wire.RolledBack {
		pass.Rows = status.Restored
	}
	pass.RowsPerSecondPerNode = float64(pass.Rows) / pass.Seconds / float64(h.migrator.Nodes())
	pass.Read, pass.Put = tally.of(list, get), tally.of(put)
	return pass, err
}

func (h *rehearsal) progress() string {
	s := h.status.Load()
	return fmt.Sprintf("%s: %d of %d rows moved, %d restored, %d erases, %s", s.State, s.Moved, s.ToMove, s.Restored, h.erases.Load(), &h.faults)
}

// keepErasing sends the erases that are due: half of them in step with the rows
// that move, and half with those that return.
func (h *rehearsal) keepErasing(ctx context.Context, erasing *errgroup.Group, s *wire.MigrationStatus) {
	share := min(1, float64(s.Moved+s.Restored)/float64(2*max(s.ToMove, 1)))
	if s.State == wire.RolledBack {
		share = 1
	}
	for float64(h.erases.Load()) < share*float64(h.Rekey.Erases) && ctx.Err() == nil {
		i := int(h.erases.Add(1) - 1)
		erasing.Go(func() error { return h.erase(ctx, i) })
	}
}

// erase makes one erase, by the old name and the new in turn. Of every hundred,
// four take a namespace and one an owner.
func (h *rehearsal) erase(ctx context.Context, i int) error {
	random := rand.New(rand.NewPCG(h.Seed, uint64(i)))
	c := h.data.collection(random.IntN(h.Owners), 0)
	var id ledger.ID
	h.judge.with(c, func(l *ledger.Ledger) { id = l.Pick(random.Uint64()) })
	name := h.data.name(c, id)
	old := name.Namespace
	if i%2 == 1 {
		name.Namespace, name.Key = *h.migration.To.Namespace, newKeyPrefix+name.Key
	}
	if i%100 == 50 {
		name.Namespace = nil
	}
	if i%25 == 12 || name.Namespace == nil {
		return h.judge.erasing(c, (*ledger.Ledger).BeginWipe, func() error {
			err := h.migrator.EraseAll(ctx, name.Owner, name.Namespace)
			if errors.Is(err, memory.Conflict) && i%2 == 1 { // the rollback has given the new namespace two meanings
				return h.migrator.EraseAll(ctx, name.Owner, old)
			}
			return err
		})
	}
	begin := func(l *ledger.Ledger, now ledger.Moment) func(ledger.Moment) { return l.BeginErase(id, now) }
	return h.judge.erasing(c, begin, func() error { return h.store.Erase(ctx, name) })
}

func (r *Rollback) print(w io.Writer, quietP99 float64) {
	fmt.Fprintln(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\trows\tseconds\trows/s per node\tcalls\tanswered\tread p99 ms\ttimes quiet\tput p99 ms\tmax ms\t\n")
	row := func(name string, p Pass) {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.0f\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.0f\t\n", name, p.Rows, p.Seconds, p.RowsPerSecondPerNode,
			p.Read.Calls+p.Put.Calls, p.Read.Answered+p.Put.Answered, p.Read.P99, p.Read.P99/quietP99, p.Put.P99, max(p.Read.Max, p.Put.Max))
	}
	row("re-key", r.Move)
	row("rollback", r.Restore)
	table.Flush()
	fmt.Fprintf(w, "\nThe erases covered %d records. The store audited %d erases, left out %d rows, and mapped back %d written meanwhile.\n",
		r.Erased, r.Counts.EpochsAudited, r.Counts.LeftOutErased, r.Counts.MappedBack)
	fmt.Fprintf(w, "%d records were read back and checked.\n", r.Kept)
}
