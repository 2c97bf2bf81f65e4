// Package layout is the one place that knows the bytes of a stored key. Others
// ask it for keys and spans, and hand it the keys of a scan to be taken apart.
//
// Numbers are big-endian, so keys sort as their parts compare. No key holds a
// name or content. Snapshots and state hashes carry keys as they are, so a
// change here needs a new store version.
//
// These are a shard's keys. Revisions are inverted (^revision), so the newest comes first.
//
//	d segment, offset                      Dead values that wait for a wipe †
//	f place                                The root of the owner's packed rows †
//	o place a                              Erase state: epoch, minimum epoch, last revision, pending erases ‡
//	o place e epoch                        Evidence of one erase: its time, and a keyed hash of its scope ‡
//	o place f epoch                        How many derived records went with that erase ‡
//	o place g epoch, hash of scope         A rollback's index of that evidence ‡
//	o place r hash of ancestor, ^revision  The index of derived rows
//	o place t hash of namespace            A shared lifetime
//	o place x hash of scope                When that scope was last erased, for imports
//	o place y hash of name                 The last line that an import saved under that name ‡
//	x bucket, place, ^revision             The expiry index, of the rows that do not lapse
//	p place                                A mark that this owner has erased rows on disk
//	i window, place, request id            A write's outcome, without names or content
//	h …                                    Blocks of such outcomes †
//	s shard r, t, w, x                     The shard's rules, logged time, cursors and expiry calendar
//	s shard e time, place, epoch           An erase's scope, reference and key
//	s shard p logged time                  The history of purges
//	s shard j number                       Evidence that the backup target may lack
//
// † The node's own, so replicas differ in it. ‡ Never deleted.
package layout

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The first byte of a key is its space.
const (
	NodeSpace    = 'a' // node.go: what a node knows of itself, and does not replicate
	ControlSpace = 'c' // control.go: the control group's state
	DeadSpace    = 'd' // packed.go: where segments have dead values
	RootSpace    = 'f' // packed.go: the way to each owner's rows
	SegmentSpace = 'g' // packed.go: segments, in a store that has no files
	OutcomeSpace = 'h' // outcomes.go: the blocks in which a node keeps most remembered outcomes
	RequestSpace = 'i' // indexes.go: remembered outcomes of writes
	LogSpace     = 'l' // log.go: the Raft logs
	OwnerSpace   = 'o' // owner.go: everything of one owner, under its place
	PendingSpace = 'p' // indexes.go: owners whose erased rows are still to be deleted
	RowSpace     = 'r' // packed.go: rows as snapshots carry them; nothing is stored here
	ShardSpace   = 's' // shard.go: each shard's own state
	ExpirySpace  = 'x' // indexes.go: rows by the time at which they are due
)

const (
	numberBytes = 8
	hashBytes   = len(memory.Hash{})
)

// Everything spans the whole store.
func Everything() kv.Span { return kv.Span{Start: []byte{0}, End: []byte{0xff}} }

// Replicated spans the state and the logs of all groups.
func Replicated() kv.Span { return kv.Span{Start: []byte{NodeSpace + 1}, End: []byte{0xff}} }

// places spans the keys that are the prefix followed by a place in the range.
func places(prefix kv.Key, r wire.Range) kv.Span {
	prefix = slices.Clip(prefix)
	return kv.Span{Start: prefix.Uint32(r.First), End: kv.Under(prefix.Uint32(r.Last)).End}
}

// hashAt returns the hash at an offset, padded with zeros if the key is too short.
func hashAt(key []byte, offset int) (hash memory.Hash) {
	copy(hash[:], key[offset:])
	return hash
}

func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-numberBytes:]) }
