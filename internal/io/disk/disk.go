// Package disk is a kv.Store on a commit log and Pebble.
//
// A commit is appended to the log, and a sync touches nothing else. Raft entries
// stay there (entries.go). All other writes go on to Pebble in sorted bulk
// (pending.go), and are replayed after a crash unless it has flushed them.
//
// The store is fail-stop. At the first failed write, sync or read it stops
// changing the disk, which is then as a crash would have left it, and every
// later call returns that failure.
//
// Keys that start with a zero byte are the store's own.
package disk

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/base/kv"
)

// Options tune a Store. The zero value is ready to use.
type Options struct {
	// CacheBytes bounds the memory for cached blocks and unflushed writes.
	CacheBytes int64
	// LogFileBytes is the length of a file of the commit log, if not half a memtable.
	LogFileBytes int64
	// OpenFiles is how many tables and segments may stay open, half for each. The commit log has about 50 more.
	OpenFiles int
	Logger    *slog.Logger
	// FS is the file system, if not the operating system's.
	FS vfs.FS
	// BeforeWait, if set, is called by a goroutine whose read the kernel's cache cannot answer.
	BeforeWait func()
}

const (
	defaultCacheBytes = 512 << 20
	defaultOpenFiles  = 2048
)

// A Store is an open directory.
type Store struct {
	*fuse
	db       *pebble.DB
	opened   atomic.Bool // db is set; Pebble may compact before that
	log      commitLog
	entries  entries
	pending  pending
	filter   filter
	segments segments
	backlog  backlog
	reserve  reserve
	ingester ingester

	spareList atomic.Pointer[writes] // a pool alone would grow one for each processor that the loop has run on

	drainer, syncer, shedder, reader, reserver worker
	shedding                                   sync.Mutex
}

var _ kv.Store = (*Store)(nil)

// Open opens the store in dir, or makes an empty one. All that it finds there
// is durable by the time it returns.
func Open(dir string, opts Options) (*Store, error) {
	s := &Store{fuse: newFuse(), pending: pending{filling: newOverlay(), leaving: newOverlay()}}
	o := s.pebbleOptions(opts)
	s.log = commitLog{fuse: s.fuse, fs: o.FS, dir: dir, fileBytes: position(cmp.Or(opts.LogFileBytes, int64(o.MemTableSize/2))), grown: s.tidy}
	if opts.FS == nil {
		s.log.direct = newDirectWriter()
	}
	s.segments = segments{fs: o.FS, dir: dir, maxOpen: o.MaxOpenFiles, real: opts.FS == nil, open: map[uint32]*segmentFile{}}
	o.FS = pebbleFS{o.FS, &s.log}
	s.ingester.options = o.Clone()
	s.ingester.options.EnsureDefaults()
	s.filter = newFilter(o.CacheSize / 32)
	s.backlog.memTableBytes = int64(o.MemTableSize)
	s.reserve = reserve{fs: cmp.Or(opts.FS, vfs.Default), dir: dir}
	s.reserver.work = s.growReserve
	s.reader.work = s.readFamilies
	s.drainer.work = s.drain
	s.syncer.work = func() { s.blow(s.log.sync()) }
	s.shedder.work = func() { s.blow(s.shedOldFiles()) }
	err := s.await(func() (err error) {
		if err = s.reserve.release(); err == nil {
			err = s.removeIngested()
		}
		if err == nil {
			err = checkManifestBegins(s.log.fs, dir)
		}
		if err == nil {
			s.db, err = pebble.Open(dir, o)
		}
		if err != nil {
			return errors.Join(err, s.log.close())
		}
		s.opened.Store(true)
		if err = s.recover(); err != nil {
			return errors.Join(err, s.db.Close(), s.log.close())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.tidy() // every start begins a file
	return s, nil
}

// tidy follows the beginning of a file of the commit log.
func (s *Store) tidy() {
	s.shedder.wake()
	s.reserver.wake()
}

func (s *Store) pebbleOptions(opts Options) *pebble.Options {
	cacheBytes := cmp.Or(opts.CacheBytes, defaultCacheBytes)
	logger := cmp.Or(opts.Logger, slog.Default())
	fs := cmp.Or(opts.FS, vfs.Default)
	if opts.BeforeWait != nil {
		fs = &waitFS{fs, opts.BeforeWait} // Pebble compares file systems as it ingests
	}
	o := &pebble.Options{
		// Named, so that a newer Pebble never writes what an older binary cannot read.
		FormatMajorVersion: pebble.FormatValueSeparation,
		FS:                 fusedFS{fs, s.fuse},
		Logger:             fusedLogger{logger, s.fuse},
		EventListener: &pebble.EventListener{
			BackgroundError: s.blow, // Pebble would retry for ever
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				s.backlog.stalled.Store(true)
				logger.Warn("writes wait for the disk to catch up", "reason", info.Reason)
			},
			WriteStallEnd:  func() { s.backlog.stalled.Store(false) },
			FlushBegin:     func(pebble.FlushInfo) { s.backlog.beginFlush() },
			FlushEnd:       func(pebble.FlushInfo) { s.backlog.flushing.Store(false) },
			DataCorruption: func(info pebble.DataCorruptionInfo) { s.blow(info.Details) },
		},
		Comparer:     Comparer,
		DisableWAL:   true,
		MaxOpenFiles: cmp.Or(opts.OpenFiles, defaultOpenFiles) / 2,
		CacheSize:    cacheBytes,
		MemTableSize: memTableBytes(cacheBytes),
		// A stalled commit stalls the node's heartbeats too, so stall late.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		// Every flush spans the whole key space, so each compaction of level 0
		// rewrites all of the level below. Let several flushes share it.
		L0CompactionThreshold: 8,
	}
	o.Experimental.SpanPolicyFunc = s.spanPolicy
	o.Experimental.CompactionScheduler = newScheduler()
	o.TargetFileSizes[0] = int64(o.MemTableSize / 4)
	// The other levels inherit these. A block holds about one page of a list.
	o.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, IndexBlockSize: 128 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	return o
}

// Sync implements kv.Store.
func (s *Store) Sync() error { return s.log.sync() }

// Close syncs and closes the store. No snapshot may be open, and no call under way.
func (s *Store) Close() error {
	return s.await(func() error {
		s.reader.stop()
		s.drainer.stop()
		s.syncer.stop()
		s.shedder.stop()
		s.reserver.stop()
		return errors.Join(s.log.sync(), s.db.Close(), s.log.close(), s.segments.close())
	})
}
