package disk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// An ingester writes tables for Pebble to take as they are. Their keys pass through neither
// the commit log nor a memtable, so other commits do not queue behind them.
type ingester struct {
	options *pebble.Options
	tables  atomic.Uint64
	// With several in its queue of memtables, Pebble would hold all commits until a flush.
	handing sync.Mutex
}

const ingestPrefix = "ingest-"

// The commit log cannot make up for ingested tables that a damaged manifest has dropped. So
// each ingest is counted twice: among its tables, and once those are durable, in the log.
var ingestsInTablesKey, ingestsInLogKey = []byte{0, 1}, []byte{0, 2}

// ingestsAt reads one of those counts, as far as Pebble has it.
func (s *Store) ingestsAt(key []byte) uint64 {
	if value := s.get(key); len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func (s *Store) hasLostIngest() bool {
	return s.ingestsAt(ingestsInTablesKey) < s.ingestsAt(ingestsInLogKey)
}

// Ingest implements kv.Store.
func (s *Store) Ingest(pairs iter.Seq2[[]byte, []byte]) error {
	if err := s.Sync(); err != nil {
		return err
	}
	s.drain() // or an earlier delete would come out on top
	return s.await(func() error {
		paths, err := s.writeTables(pairs)
		if err != nil {
			return err
		}
		s.ingester.handing.Lock()
		defer s.ingester.handing.Unlock()
		count := binary.BigEndian.AppendUint64(nil, s.ingestsAt(ingestsInTablesKey)+1)
		counting, err := s.writeTables(func(yield func(key, value []byte) bool) { yield(ingestsInTablesKey, count) })
		if err != nil {
			return err
		}
		err = s.db.Ingest(context.Background(), append(counting, paths...))
		if s.filter.forget(); err != nil {
			return err
		}
		// Pebble has no log, so tables that it has queued behind a memtable are not durable yet.
		// And a start must not replay an earlier delete over them.
		if err := s.db.Flush(); err != nil {
			return err
		}
		b := s.Batch()
		b.Set(ingestsInLogKey, count)
		return b.Commit()
	})
}

// writeTables ends a table with each space, so that it overlaps few others.
func (s *Store) writeTables(pairs iter.Seq2[[]byte, []byte]) (paths []string, err error) {
	o := s.ingester.options
	form := o.MakeWriterOptions(0, s.db.TableFormat())
	form.DisableValueBlocks = true // as keepValuesInline has it
	var table *sstable.Writer
	var space byte
	for key, value := range pairs {
		if table != nil && (key[0] != space || table.Raw().EstimatedSize() >= o.MemTableSize/4) {
			if err, table = table.Close(), nil; err != nil {
				return nil, err
			}
		}
		if table == nil {
			path := s.log.fs.PathJoin(s.log.dir, fmt.Sprint(ingestPrefix, s.ingester.tables.Add(1)))
			file, err := s.log.fs.Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return nil, err
			}
			table = sstable.NewWriter(objstorageprovider.NewFileWritable(newTableFile(file)), form)
			paths, space = append(paths, path), key[0]
		}
		if err := table.Set(key, value); err != nil {
			return nil, cmp.Or(err, table.Close())
		}
	}
	if table != nil {
		err = table.Close()
	}
	return paths, err
}

// removeIngested removes the tables that a crash has left under their first names.
func (s *Store) removeIngested() error {
	names, err := s.log.fs.List(s.log.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // the directory may have yet to be made
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, ingestPrefix) {
			if err := s.log.fs.Remove(s.log.fs.PathJoin(s.log.dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}
