package bench

import (
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// mover is a fake whose migration takes twenty polls each way. It keeps its rows
// under their old names, and lets a flaw damage them as the rollback ends.
type mover struct {
	*fake
	status wire.MigrationStatus
	before map[string][]Record // at the start of the migration
	damage func(now, before []Record) []Record
}

func (m *mover) Nodes() int { return 2 }

func (m *mover) Migrate(context.Context, wire.Migration, int) (*wire.MigrationStatus, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.status.Moved == 0 {
		m.before = maps.Clone(m.records)
	}
	if m.status.Moved++; m.status.Moved == m.status.ToMove {
		m.status.State = wire.Moved
	}
	return new(m.status), nil
}

func (m *mover) RollBack(context.Context, string) (*wire.MigrationStatus, error) {
	if m.status.Restored++; m.status.Restored == m.status.ToMove {
		m.status.State = wire.RolledBack
	}
	return new(m.status), nil
}

func (m *mover) remove(owner string, covered func(Record) bool) error {
	travel()
	defer travel()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.records[owner] = slices.DeleteFunc(slices.Clone(m.records[owner]), covered)
	return nil
}

func (m *mover) Erase(_ context.Context, n Name) error {
	return m.remove(n.Owner, func(r Record) bool { return r.Key == strings.TrimPrefix(n.Key, newKeyPrefix) })
}

func (m *mover) EraseAll(_ context.Context, owner string, _ []string) error {
	return m.remove(owner, func(Record) bool { return true })
}

func (m *mover) All(_ context.Context, owner string) ([]Record, error) {
	records := m.damage(slices.Clone(m.snapshot(owner)), m.before[owner])
	slices.Reverse(records)
	return records, nil
}

func TestRollbackIsChecked(t *testing.T) {
	for title, c := range map[string]struct {
		damage func(now, before []Record) []Record
		cause  string
	}{
		"a right store":      {func(now, _ []Record) []Record { return now }, ""},
		"an old row is lost": {func(now, _ []Record) []Record { return now[min(1, len(now)):] }, "lacks"},
		"later writes lost":  {func(now, before []Record) []Record { return slices.DeleteFunc(now, newerThan(before)) }, "lacks"},
		"erased rows return": {func(now, before []Record) []Record {
			return slices.Concat(before, slices.DeleteFunc(now, not(newerThan(before))))
		}, "after its erase"},
		"a row keeps its key": {func(now, _ []Record) []Record { return append(now, Record{Name: Name{Key: newKeyPrefix + "1"}}) }, "nobody wrote"},
	} {
		synctest.Test(t, func(t *testing.T) {
			cfg := standard()
			cfg.Owners, cfg.Rate, cfg.Duration, cfg.Rekey = 20, 200, 100*time.Millisecond, &Rekey{Erases: 200}
			store := &mover{fake: &fake{records: map[string][]Record{}}, damage: c.damage}
			store.status.ToMove = 20
			r, err := Run(t.Context(), store, cfg, io.Discard)
			switch {
			case err != nil:
				t.Fatal(err)
			case c.cause != "":
				if err := r.Err(); err == nil || !strings.Contains(err.Error(), c.cause) {
					t.Errorf("%s: got %v, want %q", title, err, c.cause)
				}
			case r.Err() != nil || r.Rollback.Erased < 200 || r.Rollback.Kept < 200 || r.Rollback.Move.Read.Answered < 1000 || r.Rollback.Restore.Put.Answered < 100:
				t.Errorf("%s: %v: %+v", title, r.Err(), r.Rollback)
			}
		})
	}
}

func newerThan(records []Record) func(Record) bool {
	return func(r Record) bool { return r.Revision > records[len(records)-1].Revision }
}

func not(f func(Record) bool) func(Record) bool { return func(r Record) bool { return !f(r) } }
