package bench

import (
	"context"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Day is how long a record is saved for, unless Data says otherwise.
const Day = 24 * time.Hour

// A Name identifies a record.
type Name struct {
	Owner     string
	Namespace []string
	Key       string
}

// A Record is what a store keeps. The bench never writes a name twice.
type Record struct {
	Name
	Value     []byte
	ExpiresAt memory.Time // of one that is to be saved
	// Revision is the record's rank in its namespace's order: positive, never shared,
	// and higher than that of any put acknowledged before its own began.
	Revision uint64
}

// A Read gets the record with a name or, given a limit, lists the newest in its namespace.
type Read struct {
	Name
	Limit int
	Found []Record // newest first
}

// A Store is a system under test, behind its own client. It is called from many
// goroutines. A write's error promises that nothing was written only if it has a
// memory.Code other than OutcomeUnknown.
type Store interface {
	// Put saves a record, and returns its revision.
	Put(ctx context.Context, r Record) (revision uint64, err error)
	// Read appends what it finds to r.Found.
	Read(ctx context.Context, r *Read) error

	// Load puts records of one namespace, in order. Neither it nor Erase is measured.
	Load(ctx context.Context, records []Record) (revisions []uint64, err error)
	// Erase removes a record.
	Erase(ctx context.Context, n Name) error

	// CPUSeconds returns the time that each server process has used so far, by a
	// name for that process. It is NaN for one that did not answer.
	CPUSeconds(ctx context.Context) map[string]float64
}

// A Batcher is a Store that takes several reads of one owner as one request.
type Batcher interface {
	ReadAll(ctx context.Context, reads []*Read) error
}

// Rekeyed is a Store whose lists may rightly show records in another layout than
// they were written in.
type Rekeyed interface {
	// MapBack puts such records back into the old layout.
	MapBack(ctx context.Context, page []Record) error
}

// A Migrator is a Store that can re-key its records and roll that back.
type Migrator interface {
	// Nodes returns how many storage nodes share the work.
	Nodes() int
	// Migrate starts a migration, at the first version above the store's own. A repeat reports on it.
	Migrate(ctx context.Context, m wire.Migration, rowsPerSecond int) (*wire.MigrationStatus, error)
	// RollBack starts its rollback. A repeat reports on it.
	RollBack(ctx context.Context, name string) (*wire.MigrationStatus, error)
	// EraseAll removes an owner's records in a namespace, or the whole owner if that is nil.
	EraseAll(ctx context.Context, owner string, namespace []string) error
	// All returns an owner's records in every namespace, newest first.
	All(ctx context.Context, owner string) ([]Record, error)
}
