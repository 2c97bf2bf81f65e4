package durable_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/node/durable"
)

type machine struct {
	kv.Store
	count  *uint64
	synced func(time.Duration)
	syncs  int
}

func (m *machine) Save(key, value []byte) error {
	b := m.Batch()
	b.Set(key, value)
	return b.Commit()
}

func (m *machine) StartSync(done func(time.Duration)) { m.synced, m.syncs = done, m.syncs+1 }

type witness struct{ *machine }

func (w witness) Store(count uint64) { w.count = &count }

func (w witness) Load() (uint64, bool) {
	if w.count == nil {
		return 0, false
	}
	return *w.count, true
}

func (m *machine) start(t *testing.T, random uint64) *durable.Syncer {
	t.Helper()
	snapshot := m.Snapshot()
	s := durable.NewSyncer(m, witness{m}, durable.Examine(snapshot, witness{m}, durable.Clues{}), random)
	if err := errors.Join(snapshot.Close(), s.Start()); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestWritesDuringASyncShareTheNext(t *testing.T) {
	m := &machine{Store: memkv.New()}
	s, durables := m.start(t, 100), 0
	write := func() {
		s.AfterSync(true, func() { durables++ })
		if err := s.SyncIfNeeded(0); err != nil {
			t.Fatal(err)
		}
	}
	write()
	write()
	if m.synced(0); durables != 1 {
		t.Fatalf("%d writes count as durable, and the sync began after one", durables)
	}
	write()
	if m.synced(0); durables != 3 || m.syncs != 2 {
		t.Fatalf("%d writes are durable after %d syncs, want 3 after 2", durables, m.syncs)
	}
}

func TestOnlyTheDiskThatTheWitnessLastSawIsCurrent(t *testing.T) {
	m := &machine{Store: memkv.New()}
	if s := m.start(t, 100); s.DiskCurrent || s.DiskBehind {
		t.Fatalf("without a witness: %+v", s.Finding)
	}
	if s := m.start(t, 200); !s.DiskCurrent || s.DiskBehind {
		t.Fatalf("after a kill: %+v", s.Finding)
	}
	m.count = new(uint64(300))
	if s := m.start(t, 400); s.DiskCurrent || !s.DiskBehind {
		t.Fatalf("an old copy: %+v", s.Finding)
	}
}
