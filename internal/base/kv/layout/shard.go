package layout

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A shard's key is ShardSpace, its id, one of these parts, and what the comment
// lists before the colon.
const (
	erasurePart  = 'e' // logged time, place, epoch: an entry of the ledger of erases
	journalPart  = 'j' // number: a note of evidence that the backup target may lack
	purgePart    = 'p' // logged time: the holders as of a confirmed purge
	rulesPart    = 'r' // : the orders that the shard has logged
	timePart     = 't' // : its logged time
	workPart     = 'w' // : the cursors of its batches
	calendarPart = 'x' // bucket: nothing. The shard uses that bucket of the expiry index.
)

const shardEnd = 1 + numberBytes

func shard(id wire.GroupID) kv.Key { return kv.In(ShardSpace).Uint64(uint64(id)) }

// JournalNote is the key of one note in a shard's journal.
func JournalNote(id wire.GroupID, note uint64) []byte {
	return shard(id).Byte(journalPart).Uint64(note)
}

// Purge is the key of one step in a shard's history of purges.
func Purge(id wire.GroupID, at memory.Time) []byte {
	return shard(id).Byte(purgePart).Uint64(uint64(at))
}

// PurgesFrom spans that history from a time on.
func PurgesFrom(id wire.GroupID, from memory.Time) kv.Span {
	return kv.Span{Start: Purge(id, from), End: kv.Under(shard(id).Byte(purgePart)).End}
}

// ShardRules is the key of a shard's rules.
func ShardRules(id wire.GroupID) []byte { return shard(id).Byte(rulesPart) }

// ShardTime is the key of a shard's logged time.
func ShardTime(id wire.GroupID) []byte { return shard(id).Byte(timePart) }

// ShardWork is the key of a shard's cursors.
func ShardWork(id wire.GroupID) []byte { return shard(id).Byte(workPart) }

// Calendar marks a bucket of the expiry index that a shard uses.
func Calendar(id wire.GroupID, due uint64) []byte { return shard(id).Byte(calendarPart).Uint64(due) }

// DueIn returns the bucket in a Calendar key.
func DueIn(key []byte) uint64 { return lastNumber(key) }

// Shard spans a shard's own keys, without those of its owners.
func Shard(id wire.GroupID) kv.Span { return kv.Under(shard(id)) }

// ShardWithoutJournal spans those but for its ledger and its notes, which sort first.
func ShardWithoutJournal(id wire.GroupID) kv.Span {
	return kv.Span{Start: shard(id).Byte(journalPart + 1), End: Shard(id).End}
}

// Shards spans the own keys of all shards.
func Shards() kv.Span { return kv.Under(kv.In(ShardSpace)) }

// ShardIn returns the shard whose own key this is.
func ShardIn(key []byte) wire.GroupID { return wire.GroupID(binary.BigEndian.Uint64(key[1:])) }

// ForShard returns the key that is to one shard what the given key is to another.
func ForShard(id wire.GroupID, key []byte) []byte { return shard(id).Bytes(key[shardEnd:]) }
