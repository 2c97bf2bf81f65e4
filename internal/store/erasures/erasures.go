// Package erasures is a shard's ledger: an entry for each erase that it has applied, by logged time.
//
// The entries belong to the shard and not to their owners, so a split leaves them all with
// the parent. Whoever reads the feed asks every shard anyway.
package erasures

import (
	"bytes"
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Ledger is what a shard's state knows of its entries.
type Ledger struct {
	Oldest  memory.Time    `json:"oldest,omitzero"`  // no entry is older; zero if there is none
	Dropped wire.ErasureID `json:"dropped,omitzero"` // the last that has passed its retention
}

// Restored returns the Ledger of entries that a restore stores, whose ages the first Trim finds out.
func Restored(dropped wire.ErasureID) Ledger { return Ledger{Oldest: 1, Dropped: dropped} }

// Store writes an entry. Writing it again changes nothing.
func Store(b kv.Batch, shard wire.GroupID, e *wire.Erasure) {
	b.Set(layout.Erasure(shard, e.ID), codec.Append(nil, &e.ErasureFacts))
}

// Add enters an erase that is being applied.
func (l *Ledger) Add(b kv.Batch, shard wire.GroupID, e *wire.Erasure) {
	if Store(b, shard, e); l.Oldest == 0 {
		l.Oldest = e.ID.Time
	}
}

// Read returns up to so many entries after one id and through another, and whether there are more.
func Read(r kv.Reader, shard wire.GroupID, after, through wire.ErasureID, limit int) (entries []wire.Erasure, more bool, _ error) {
	for key, value := range r.Scan(layout.ErasuresAfter(shard, after)) {
		e := wire.Erasure{ID: layout.ErasureIn(key)}
		if e.ID.Compare(through) > 0 {
			break
		}
		if len(entries) == limit {
			return entries, true, nil
		}
		if err := codec.Decode(bytes.Clone(value), &e.ErasureFacts); err != nil {
			return nil, false, fmt.Errorf("the ledger's entry of %s: %w", e.ID.Time, err)
		}
		entries = append(entries, e)
	}
	return entries, false, nil
}

// grace lets a follower that begins at the end of the retention get away from it.
const grace = 24 * time.Hour

// keptFrom moves by the hour, so that a sweep finds many entries to drop.
func keptFrom(now memory.Time) memory.Time {
	return memory.TimeOf(now.Add(-wire.ErasuresKept - grace).UTC().Truncate(time.Hour))
}

// Due reports whether Trim has work.
func (l *Ledger) Due(now memory.Time) bool { return l.Oldest != 0 && l.Oldest < keptFrom(now) }

// Trim drops up to so many entries that have passed their retention.
func (l *Ledger) Trim(b kv.Batch, shard wire.GroupID, now memory.Time, most int) {
	if !l.Due(now) {
		return
	}
	entries := layout.ErasuresAfter(shard, wire.ErasureID{Time: l.Oldest})
	l.Oldest = 0
	for key := range b.Scan(entries) {
		id := layout.ErasureIn(key)
		if most--; most < 0 || id.Time >= keptFrom(now) {
			l.Oldest = id.Time
			return
		}
		if b.Delete(key); id.Compare(l.Dropped) > 0 {
			l.Dropped = id
		}
	}
}
