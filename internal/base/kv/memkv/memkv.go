// Package memkv is a kv.Store in memory, for tests and the simulator. It is
// deterministic, knows which commits have been synced, and fails on demand.
package memkv

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/lanternway/lethe/internal/base/kv"
)

// An Op is a set of operations that can be made to fail.
type Op uint8

// The operations.
const (
	Reads Op = 1 << iota
	Commits
	Syncs
)

// A Store is a disk with a synced part and, after it, some unsynced batches.
// Its trees are never changed in place, so a snapshot is a pointer.
type Store struct {
	mu       sync.Mutex
	current  *tree
	synced   *tree
	unsynced [][]write // the batches that lead from synced to current
	failing  Op
	failure  error
	taken    uint64 // of an endless disk
}

var _ kv.Store = (*Store)(nil)

type (
	tree = btree.BTreeG[pair]
	pair struct{ key, value []byte }
)

// New returns an empty store.
func New() *Store {
	empty := btree.NewG(8, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })
	return &Store{current: empty, synced: empty}
}

// Snapshot implements kv.Store.
func (s *Store) Snapshot() kv.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &snapshot{store: s, tree: s.current}
}

// Batch implements kv.Store.
func (s *Store) Batch() kv.Batch {
	b := &batch{snapshot: snapshot{store: s}}
	b.Reset()
	return b
}

// Ingest implements kv.Store. Like a segment, each pair is durable at once.
func (s *Store) Ingest(pairs iter.Seq2[[]byte, []byte]) error {
	if err := s.Sync(); err != nil {
		return err
	}
	for key, value := range pairs {
		if err := s.changeDurably(write{key: bytes.Clone(key), value: append([]byte{}, value...)}); err != nil {
			return err
		}
	}
	return nil
}

// Sync implements kv.Store.
func (s *Store) Sync() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failing&Syncs != 0 {
		return s.failure
	}
	s.synced, s.unsynced = s.current, nil
	return nil
}

// Purge implements kv.Store. Only unsynced batches keep what they have deleted.
func (s *Store) Purge(kv.Rest) error { return s.Sync() }

// Unsynced returns the number of batches that a power loss may drop.
func (s *Store) Unsynced() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsynced)
}

// PowerLoss returns the disk as a power loss would leave it: everything that
// was synced, and the first keep batches after that. It leaves s as it is.
func (s *Store) PowerLoss(keep int) *Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	left := s.synced.Clone()
	for _, writes := range s.unsynced[:min(keep, len(s.unsynced))] {
		applyAll(left, writes)
	}
	return &Store{current: left, synced: left}
}

// Copy returns an independent store with the same synced and unsynced parts:
// a disk image, or what is left when only the process dies. It does not fail.
func (s *Store) Copy() *Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Store{current: s.current.Clone(), synced: s.synced.Clone(), unsynced: slices.Clone(s.unsynced)}
}

// Fail makes the given operations, and only those, fail with err from now on.
// Fail(0, nil) heals the store.
func (s *Store) Fail(ops Op, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failing, s.failure = ops, err
}

// Err implements kv.Store.
func (s *Store) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failing&Reads != 0 {
		return s.failure
	}
	return nil
}
