package layout

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// These keys concern one owner but lie outside its place, in the order in which
// they are swept. All shards share their spaces, and each has its range of places.

// Pending marks an owner that has erased rows on disk.
func Pending(place memory.Hash) []byte { return kv.In(PendingSpace).Bytes(place[:]) }

// PendingOwners spans the Pending keys in a range.
func PendingOwners(r wire.Range) kv.Span { return places(kv.In(PendingSpace), r) }

const bucketEnd = 1 + numberBytes

func bucket(due uint64) kv.Key { return kv.In(ExpirySpace).Uint64(due) }

// Expiry lists a row in the bucket that is due at a second.
func Expiry(due uint64, place memory.Hash, revision uint64) []byte {
	return bucket(due).Bytes(place[:]).Uint64(^revision)
}

// Expiries spans a range's part of a bucket.
func Expiries(due uint64, r wire.Range) kv.Span { return places(bucket(due), r) }

// ExpiringRow returns the row that an Expiry key lists.
func ExpiringRow(key []byte) (place memory.Hash, revision uint64) {
	return hashAt(key, bucketEnd), RevisionIn(key)
}

func requests(window uint64) kv.Key { return kv.In(RequestSpace).Uint64(window) }

// Request holds the outcome of a write that applied in a window of logged time.
func Request(window uint64, place, id memory.Hash) []byte {
	return requests(window).Bytes(place[:]).Bytes(id[:])
}

// Requests spans a range's part of a window.
func Requests(window uint64, r wire.Range) kv.Span { return places(requests(window), r) }
