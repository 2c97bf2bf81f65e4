// Package disk is a kv.Store on Pebble.
//
// The store is fail-stop. At the first failed write, sync or read it stops
// changing the disk, which is then as a crash would have left it, and every
// later call returns that failure.
//
// Keys that start with a zero byte are the store's own.
package disk

import (
	"cmp"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/kv"
)

// Options tune a Store. The zero value is ready to use.
type Options struct {
	// CacheBytes bounds the memory for cached blocks and unflushed writes.
	CacheBytes int64
	Logger     *slog.Logger
	// FS is the file system, if not the operating system's.
	FS vfs.FS
}

const defaultCacheBytes = 512 << 20

// A Store is an open directory.
type Store struct {
	*fuse
	db      *pebble.DB
	chain   chain
	pending pending
}

var _ kv.Store = (*Store)(nil)

// Open opens the store in dir, or makes an empty one. All that it finds there
// is durable by the time it returns.
func Open(dir string, opts Options) (*Store, error) {
	s := &Store{fuse: newFuse(), pending: pending{latest: map[uint64]int{}}}
	err := s.await(func() (err error) {
		if s.db, err = pebble.Open(dir, s.pebbleOptions(opts)); err != nil {
			return err
		}
		if err = s.chain.load(s.db); err != nil {
			s.db.Close()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Store) pebbleOptions(opts Options) *pebble.Options {
	cacheBytes := cmp.Or(opts.CacheBytes, defaultCacheBytes)
	o := &pebble.Options{
		// Named, so that a newer Pebble never writes what an older binary cannot read.
		FormatMajorVersion: pebble.FormatValueSeparation,
		FS:                 fusedFS{cmp.Or(opts.FS, vfs.Default), s.fuse},
		Logger:             fusedLogger{cmp.Or(opts.Logger, slog.Default()), s.fuse},
		EventListener: &pebble.EventListener{
			BackgroundError: s.blow, // Pebble would retry for ever
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.blow(info.Details) },
		},
		CacheSize:    cacheBytes,
		MemTableSize: uint64(min(max(cacheBytes/8, 256<<10), 64<<20)),
		// A stalled commit stalls the node's heartbeats too, so stall late.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		// Every flush spans the whole key space, so each compaction of level 0
		// rewrites all of the level below. Let several flushes share it.
		L0CompactionThreshold: 8,
	}
	o.TargetFileSizes[0] = int64(o.MemTableSize / 4)
	// The other levels inherit these. A block holds about one page of a list.
	o.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, IndexBlockSize: 128 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	return o
}

// Sync implements kv.Store. Commits only append to Pebble's log, so one empty
// record, synced, makes them all durable.
func (s *Store) Sync() error {
	return s.await(func() error {
		s.drain()
		return s.db.LogData(nil, pebble.Sync)
	})
}

// Close syncs and closes the store. No snapshot may be open, and no call under way.
func (s *Store) Close() error {
	return s.await(func() error {
		s.drain()
		return s.db.Close()
	})
}
