package packed

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A specimen is a disk with one owner, who has every kind of value.
type specimen struct {
	disk  *memkv.Store
	model model
}

var specimenOptions = Options{PageBytes: 128}

func newSpecimen() specimen {
	s := specimen{memkv.New(), model{now: 1}.editing(places[0])}
	store, writer := must(Open(s.disk, specimenOptions)), &trial{random: rand.New(rand.NewPCG(1, 0))}
	for _, changes := range []int{100, 10, 1, 1} {
		for store.Scrub(); store.HasJob(); {
			must(0, store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit())
		}
		must(0, store.RemoveLitter())
		b := store.Batch()
		for range changes {
			writer.change(b, s.model, places[0], 100)
		}
		must(0, b.Commit())
	}
	return s
}

func (s specimen) stored(span kv.Span) (keys, values [][]byte) {
	for key, value := range s.disk.Snapshot().Scan(span) {
		keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(value))
	}
	return keys, values
}

func (s specimen) with(key, value []byte) (*Store, error) {
	damaged := s.disk.Copy()
	b := damaged.Batch()
	b.Set(key, value)
	must(0, b.Commit())
	return Open(damaged, specimenOptions)
}

// read returns the first wrong answer, and the Store's own error.
func (s specimen) read(store *Store) (wrong, failure error) {
	snapshot, random := store.SnapshotOf(places[0]), rand.New(rand.NewPCG(2, 0))
	wrong = s.model.differs(snapshot, s.model.all(places[0]))
	for i := 0; i < 8 && wrong == nil; i++ {
		wrong = s.model.differs(snapshot, s.model.drawQuery(random, places[0]))
	}
	return wrong, snapshot.Close()
}

func TestADamagedSegmentGivesNoWrongRow(t *testing.T) {
	s, failures := newSpecimen(), 0
	keys, values := s.stored(layout.SegmentParts())
	for i, key := range keys {
		for at := 0; at < len(values[i]); at += 37 {
			value := bytes.Clone(values[i])
			value[at] ^= 1
			if wrong, failure := s.read(must(s.with(key, value))); failure != nil {
				failures++
			} else if wrong != nil {
				t.Fatalf("with byte %d of %x changed, and no error: %v", at, key, wrong)
			}
		}
	}
	if failures == 0 {
		t.Error("no damage was noticed")
	}
}

func TestADamagedSegmentStopsTheStoreBeforeItsReaderCloses(t *testing.T) {
	s := newSpecimen()
	keys, values := s.stored(layout.SegmentParts())
	store := must(s.with(keys[0], make([]byte, len(values[0]))))
	snapshot := store.Snapshot()
	defer snapshot.Close()
	if s.model.differs(snapshot, s.model.all(places[0])) == nil {
		t.Fatal("the scan met no damage")
	}
	b := store.Batch()
	if b.DeleteRow(places[1], 1); !errors.Is(b.Commit(), kv.ErrCorrupt) {
		t.Error("the store goes on")
	}
}

// FuzzStoredValue also damages the root and the log of tails, whose checksums are the store's
// of keys. What still decodes may give other rows, but nothing may panic or spin.
func FuzzStoredValue(f *testing.F) {
	s := newSpecimen()
	keys, values := s.stored(layout.Everything())
	for i, value := range values {
		f.Add(uint8(i), uint16(3), []byte{}, true)
		for at := 0; at < len(value); at += 1 + len(value)/64 {
			f.Add(uint8(i), uint16(at), []byte{0x7f}, false)
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, at uint16, damage []byte, cut bool) {
		i := int(which) % len(keys)
		value := bytes.Clone(values[i])
		end := int(at) % len(value)
		if end += copy(value[end:], damage); cut {
			value = value[:end]
		}
		store, err := s.with(keys[i], value)
		if err != nil {
			return
		}
		_, _ = s.read(store)
		store.Scrub()
		for jobs := 0; store.HasJob() && store.NextJob(func(memory.Hash) memory.Time { return 50 }).Commit() == nil; jobs++ {
			if jobs > 1000 {
				t.Fatal("write-back never ends")
			}
		}
	})
}

// The numbers of missing segments would be given out again, and old roots would lead into the new ones.
func TestNothingIsWrittenBackWhileSegmentsAreMissing(t *testing.T) {
	s := newSpecimen()
	for id := range must(s.disk.ListSegments()) {
		must(0, s.disk.RemoveSegment(id))
	}
	store := must(Open(s.disk, specimenOptions))
	b := store.Batch()
	b.SetRow(places[2], rowOf(1, memory.UntilErased, memory.Name{}, 0, 10_000)) // which does not wait for its turn
	must(0, b.Commit())
	err := store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit()
	if !errors.Is(err, kv.ErrCorrupt) || len(must(s.disk.ListSegments())) > 0 {
		t.Errorf("the first Job got %v, and has made the segments %v", err, must(s.disk.ListSegments()))
	}
}
