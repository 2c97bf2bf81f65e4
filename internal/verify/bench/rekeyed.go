package bench

import (
	"context"
	"slices"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// Nodes implements Migrator.
func (s *Native) Nodes() int { return len(s.meters()) }

// Migrate implements Migrator.
func (s *Native) Migrate(ctx context.Context, m wire.Migration, rowsPerSecond int) (*wire.MigrationStatus, error) {
	m.Version = s.Version + 1
	return s.Client.StartMigration(ctx, m, client.MigrationOptions{RowsPerSecond: rowsPerSecond})
}

// RollBack implements Migrator.
func (s *Native) RollBack(ctx context.Context, name string) (*wire.MigrationStatus, error) {
	return s.Client.RollBackMigration(ctx, name, false)
}

// EraseAll implements Migrator.
func (s *Native) EraseAll(ctx context.Context, owner string, namespace []string) (err error) {
	if namespace == nil {
		_, err = s.Client.ClearOwner(ctx, owner)
	} else {
		_, err = s.Client.EraseNamespace(ctx, owner, namespace)
	}
	return err
}

// All implements Migrator.
func (s *Native) All(ctx context.Context, owner string) (records []Record, err error) {
	for m, err := range s.Client.All(ctx, client.ListRequest{Owner: owner}) {
		if err != nil {
			return nil, err
		}
		records = append(records, nativeRecord(&m))
	}
	return records, nil
}

// MapBack implements Rekeyed. The bench writes old names, but where both names of
// a re-key fit a list, a caller at the migration's version is shown the new ones.
func (s *Native) MapBack(ctx context.Context, page []Record) error {
	if mapping := s.mapping.Load(); mapping != nil && mapBack(mapping, page) {
		return nil
	}
	status, err := s.Client.Status(ctx)
	if err != nil {
		return err
	}
	for _, m := range slices.Backward(status.Migrations) {
		if m.DryRun || m.State == wire.Refused || m.Version > s.Version {
			continue
		}
		if mapping, err := rekey.Compile(m.Migration); err == nil && mapBack(mapping, page) {
			s.mapping.Store(mapping)
			break
		}
	}
	return nil
}

// mapBack reports whether any record had a new name.
func mapBack(mapping *rekey.Mapping, page []Record) (mapped bool) {
	for i, r := range page {
		name := memory.Name{Owner: r.Owner, Namespace: memory.NewNamespace(r.Namespace...), Key: r.Key}
		if old, ok := mapping.Twin(name); ok && mapping.Side(name) == rekey.New {
			value, _ := mapping.Value(r.Value, rekey.Old) // nil, and so wrong, if it has no old form
			page[i], mapped = Record{Name: Name{old.Owner, old.Namespace.Labels(), old.Key}, Value: value, Revision: r.Revision}, true
		}
	}
	return mapped
}
