package disk

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// Flush moves the store's writes from memory into tables.
func Flush(s *Store) error {
	s.drain()
	return s.await(s.db.Flush)
}

// Tables returns those of all levels.
func Tables(s *Store) []pebble.SSTableInfo {
	levels, err := s.db.SSTables()
	s.blow(err)
	return slices.Concat(levels...)
}

// KnownAbsent reports whether a get of the key would be answered by the filter.
func KnownAbsent(s *Store, key []byte) bool { return s.filter.lacks(layout.Family(key), hashOf(key)) }

// ReadFamilies does the filter's background work.
func ReadFamilies(s *Store) { s.readFamilies() }

// ShedOldFiles does the background work of the commit log.
func ShedOldFiles(s *Store) error { return s.shedOldFiles() }

// DateLogFiles says when all files of the commit log began.
func DateLogFiles(s *Store, at time.Time) {
	s.log.listing.Lock()
	defer s.log.listing.Unlock()
	for i := range s.log.files {
		s.log.files[i].listedAt = at
	}
}

// AwaitReserve returns once the reserve has followed all that came before.
func AwaitReserve(s *Store) {
	s.reserver.wake()
	for running := true; running; runtime.Gosched() {
		s.reserver.mu.Lock()
		running = s.reserver.running
		s.reserver.mu.Unlock()
	}
}

// HoldShedding keeps the commit log from shrinking until release is called.
func HoldShedding(s *Store) (release func()) {
	s.shedding.Lock()
	return s.shedding.Unlock
}

// FilterLacks reports whether the filter would answer a get of the key.
func (s *Store) FilterLacks(key []byte) bool { return s.filter.lacks(layout.Family(key), hashOf(key)) }

func (s *Store) HasPending() bool { return s.pending.any.Load() }

// CommitSlowly calls between once a batch is in the commit log, and before the store has taken it in.
func CommitSlowly(b kv.Batch, between func()) {
	s, ws := b.(*batch).store, b.(*batch).writes
	s.pending.mu.Lock()
	defer s.pending.mu.Unlock()
	at, _ := s.log.append(ws.data)
	between()
	s.absorb(ws, at)
}

// Uncounting ingests as store version 5 does.
type Uncounting struct{ *Store }

func (s Uncounting) Ingest(pairs iter.Seq2[[]byte, []byte]) error {
	notSynced := s.Sync()
	s.drain()
	paths, err := s.writeTables(pairs)
	return errors.Join(notSynced, err, s.db.Ingest(context.Background(), paths), s.db.Flush())
}
