package disk

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv"
)

// A deleted or overwritten value stays in Pebble's files until a compaction
// brings it together with the key that replaced it. That has happened to every
// earlier write once no table above the last level holds one: tables of the last
// level do not overlap, and each has one version of a key, since the store takes
// no pebble.Snapshot and excises nothing.

// Purge implements kv.Store.
func (s *Store) Purge(rest kv.Rest) error {
	if err := s.ShedLog(); err != nil {
		return err
	}
	return s.await(func() error {
		if err := s.sinkTables(rest); err != nil {
			return err
		}
		return s.awaitRemoval()
	})
}

// sinkTables pushes all that is in tables now down to the last level, a table at
// a time and from the top, so that little is rewritten twice.
func (s *Store) sinkTables(rest kv.Rest) error {
	var newest pebble.SeqNum
	for first := true; ; first = false {
		levels, err := s.db.SSTables()
		if err != nil {
			return err
		}
		above := slices.Concat(levels[:len(levels)-1]...)
		if first {
			for _, table := range above {
				newest = max(newest, table.LargestSeqNum)
			}
		}
		i := slices.IndexFunc(above, func(table pebble.SSTableInfo) bool { return table.SmallestSeqNum <= newest })
		if i < 0 {
			return nil
		}
		// An open snapshot keeps each compaction's input beside its output, and the disk keeps back room for only one.
		if s.Free() < s.KeptBack() {
			if err := s.awaitRemoval(); err != nil {
				return err
			}
		}
		began, key := time.Now(), above[i].Smallest.UserKey
		if err := s.db.Compact(context.Background(), key, append(slices.Clip(key), 0), false); err != nil {
			return err
		}
		if rest != nil {
			time.Sleep(rest(time.Since(began)))
		}
	}
}

// awaitRemoval returns once the tables that the store no longer needs are gone
// for good. One stays for as long as an earlier snapshot is open.
func (s *Store) awaitRemoval() error {
	names, err := s.log.fs.List(s.log.dir)
	for ; err == nil; time.Sleep(20 * time.Millisecond) {
		present, notListed := s.log.fs.List(s.log.dir)
		levels, notOpen := s.db.SSTables()
		needed := map[string]bool{}
		for _, table := range slices.Concat(levels...) {
			needed[table.BackingSSTNum.String()+".sst"] = true
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			return !strings.HasSuffix(name, ".sst") || needed[name] || !slices.Contains(present, name)
		})
		if err = cmp.Or(notListed, notOpen, s.Err()); err == nil && len(names) == 0 {
			return syncDir(s.log.fs, s.log.dir)
		}
	}
	return err
}
