// Package durable makes a node's log writes durable, with one sync at a time for all its groups,
// and finds out at a start whether the disk still has all that the node has confirmed.
package durable

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// A Disk is a node's store as a Syncer sees it.
type Disk interface {
	Save(key, value []byte) error
	// Sync waits until all that was saved is durable.
	Sync() error
	// StartSync does that off the loop. It then calls done on the loop, or stops the node.
	StartSync(done func(now time.Duration))
}

// A Syncer belongs to the loop, unless a method says otherwise.
type Syncer struct {
	Finding
	disk    Disk
	witness Witness
	count   uint64

	needed  bool     // there are log writes that no sync has begun to cover
	next    []func() // waiting for those
	running bool
	current []func() // waiting for the sync that runs
	beganAt atomic.Pointer[time.Duration]

	took, endedAt time.Duration // the last sync
}

// NewSyncer takes a random first count, so that no other copy of the disk fits the counts to come.
// A current disk needs one too: a copy may share its count and lack its last writes, which were
// never acknowledged and now will be.
func NewSyncer(disk Disk, witness Witness, found Finding, random uint64) *Syncer {
	return &Syncer{Finding: found, disk: disk, witness: witness, count: random}
}

// AfterSync calls f, if it is not nil, once all log writes so far are durable.
// wrote says that there are new ones.
func (s *Syncer) AfterSync(wrote bool, f func()) {
	switch s.needed = s.needed || wrote; {
	case f == nil:
	case s.needed:
		s.next = append(s.next, f)
	case s.running:
		s.current = append(s.current, f)
	default:
		f()
	}
}

// SyncIfNeeded ends each turn of the loop.
func (s *Syncer) SyncIfNeeded(now time.Duration) error {
	if s.running || !s.needed {
		return nil
	}
	s.count++
	if err := s.saveCount(); err != nil {
		return err
	}
	s.running, s.needed = true, false
	s.current, s.next = s.next, nil
	s.beganAt.Store(new(now))
	s.disk.StartSync(s.synced)
	return nil
}

func (s *Syncer) saveCount() error {
	return s.disk.Save(layout.NodeSyncCount.Key(), countBytes(s.count))
}

func (s *Syncer) synced(now time.Duration) {
	s.witness.Store(s.count)
	waiting := s.current
	s.running, s.current = false, nil
	s.took, s.endedAt = s.SyncingFor(now), now
	s.beganAt.Store(nil)
	for _, f := range waiting {
		f()
	}
}

// SyncingFor returns how long the running sync has taken. It is safe for concurrent use.
func (s *Syncer) SyncingFor(now time.Duration) time.Duration {
	if began := s.beganAt.Load(); began != nil {
		return now - *began
	}
	return 0
}

// Wait returns how long syncs take now, unless none has run since a given time.
func (s *Syncer) Wait(since, now time.Duration) (wait time.Duration, known bool) {
	if s.endedAt > since {
		return max(s.took, s.SyncingFor(now)), true
	}
	return s.SyncingFor(now), s.running
}

// Busy reports whether some log write is not yet durable.
func (s *Syncer) Busy() bool { return s.needed || s.running }
