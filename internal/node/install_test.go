package node

import (
	"iter"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/node/writeback"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A watchedStore tells of each scan of a snapshot, and of each key that it yields.
type watchedStore struct {
	*memkv.Store
	scans []kv.Span
	keys  int
}

type watchedSnapshot struct {
	kv.Snapshot
	store *watchedStore
}

func (w *watchedStore) Snapshot() kv.Snapshot { return watchedSnapshot{w.Store.Snapshot(), w} }

func (w watchedSnapshot) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	w.store.scans = append(w.store.scans, span)
	return func(yield func(key, value []byte) bool) {
		for key, value := range w.Snapshot.Scan(span) {
			if w.store.keys++; !yield(key, value) {
				return
			}
		}
	}
}

func openPacked(t *testing.T, keys kv.Store) *packed.Store {
	store, err := packed.Open(keys, packed.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestDeletingManyShortSpansReadsLittle(t *testing.T) {
	const buckets, rows = 5000, 5
	store := &watchedStore{Store: memkv.New()}
	var spans []kv.Span
	b := store.Batch()
	for bucket := range uint64(buckets) {
		for row := range uint64(rows) {
			b.Set(kv.In(layout.ExpirySpace).Uint64(bucket).Byte('d').Uint64(row), nil)
		}
		b.Set(kv.In(layout.ExpirySpace).Uint64(bucket).Byte('k'), nil)
		spans = append(spans, kv.Under(kv.In(layout.ExpirySpace).Uint64(bucket).Byte('d')))
	}
	if err := b.Commit(); err != nil {
		t.Fatal(err)
	}

	deleting := openPacked(t, store).Batch()
	deleteAll(deleting, store.Snapshot(), spans...)
	if err := deleting.Commit(); err != nil || store.keys > buckets {
		t.Errorf("it read %d keys: %v", store.keys, err)
	}
	left := 0
	for range store.Snapshot().Scan(kv.Under(kv.In(layout.ExpirySpace))) {
		left++
	}
	if left != buckets {
		t.Errorf("%d keys are left, not %d", left, buckets)
	}
}

// A real store reads what was deleted in a span, until it has compacted it.
func TestUnpackingScansNoDeletedChunk(t *testing.T) {
	const chunks = 5
	store := &watchedStore{Store: memkv.New()}
	n, b := &Node{keys: store, store: openPacked(t, store)}, store.Batch()
	n.writer = writeback.New(nil, n.store, writerNode{n})
	store.scans = nil
	for seq := range uint64(chunks) {
		c, key := codec.Encoder(nil), []byte(kv.In(layout.OwnerSpace).Uint64(seq))
		codec.Bytes(&c, &key)
		codec.Bytes(&c, &key)
		b.Set(layout.StagedChunk(1, seq), c.Buffer())
	}
	b.Set(layout.SnapshotAccepted(1), []byte{})
	if err := b.Commit(); err != nil {
		t.Fatal(err)
	}
	if err := n.recoverInstall(1); err != nil || store.keys != chunks {
		t.Fatalf("it unpacked %d chunks: %v", store.keys, err)
	}
	for seq, span := range store.scans[1 : chunks+1] {
		if span.Contains(layout.StagedChunk(1, uint64(seq))) {
			t.Errorf("chunk %d is scanned again", seq)
		}
	}
}

// A state hash reads every row, so a new buffer for each chunk would be most of a node's garbage.
func TestChunksShareABuffer(t *testing.T) {
	store, n := memkv.New(), &Node{cfg: Config{CacheBytes: 1 << 10}}
	b := store.Batch()
	for i := range uint64(100) {
		b.Set(kv.In(layout.OwnerSpace).Uint64(i), make([]byte, 100))
	}
	if err := b.Commit(); err != nil {
		t.Fatal(err)
	}
	first, left := n.readPairs(nil, store.Snapshot(), []kv.Span{kv.Under(kv.In(layout.OwnerSpace))})
	if second, _ := n.readPairs(first, store.Snapshot(), left); &second[0] != &first[0] {
		t.Error("the second chunk has a buffer of its own")
	}
}
