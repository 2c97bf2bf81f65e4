package memkv_test

import (
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
)

// Package disk holds both stores to one model. These tests cover what only
// this one can do.

var everything = kv.Span{Start: []byte("a"), End: []byte("z")}

func set(s *memkv.Store, key string) error {
	b := s.Batch()
	b.Set([]byte(key), nil)
	return b.Commit()
}

func expect(t *testing.T, s *memkv.Store, want string) {
	t.Helper()
	var keys []byte
	for key := range s.Snapshot().Scan(everything) {
		keys = append(keys, key...)
	}
	if string(keys) != want {
		t.Errorf("keys are %q, want %q", keys, want)
	}
}

func TestPowerLossAndCopy(t *testing.T) {
	s := memkv.New()
	if err := errors.Join(set(s, "a"), s.Sync(), set(s, "b"), set(s, "c")); err != nil || s.Unsynced() != 2 {
		t.Fatalf("%d unsynced batches, error %v", s.Unsynced(), err)
	}
	for keep, want := range []string{"a", "ab", "abc", "abc"} {
		expect(t, s.PowerLoss(keep), want)
		expect(t, s.PowerLoss(keep).PowerLoss(0), want)
	}

	image := s.Copy()
	if err := errors.Join(set(s, "d"), set(image, "e"), s.Sync()); err != nil {
		t.Fatal(err)
	}
	expect(t, s.PowerLoss(0), "abcd")
	expect(t, image.PowerLoss(0), "a")
	expect(t, image.PowerLoss(3), "abce")
}

func TestFailures(t *testing.T) {
	s, broken := memkv.New(), errors.New("broken")
	if err := set(s, "a"); err != nil {
		t.Fatal(err)
	}
	s.Fail(memkv.Commits|memkv.Syncs, broken)
	if !errors.Is(set(s, "b"), broken) || !errors.Is(s.Sync(), broken) {
		t.Error("a commit or a sync did not fail")
	}
	expect(t, s, "a")
	expect(t, s.PowerLoss(0), "")

	s.Fail(memkv.Reads, broken)
	snapshot, batch := s.Snapshot(), s.Batch()
	found := snapshot.Get([]byte("a")) != nil || batch.Get([]byte("a")) != nil
	s.Fail(0, nil)
	batch.Reset()
	batch.Set([]byte("c"), nil)
	if found || snapshot.Get([]byte("a")) != nil || !errors.Is(snapshot.Close(), broken) || !errors.Is(batch.Commit(), broken) {
		t.Error("a read error did not stick")
	}
	expect(t, s, "a")
}
