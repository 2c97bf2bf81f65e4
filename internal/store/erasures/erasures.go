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

// Add enters an erase that is being applied.
func (l *Ledger) Add(b kv.Batch, shard wire.GroupID, e *wire.Erasure) {
	b.Set(layout.Erasure(shard, e.ID), codec.Append(nil, &e.ErasureFacts))
	if l.Oldest == 0 {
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

// DueAt returns when Trim has work. By then it has an hour's entries to drop.
func (l *Ledger) DueAt() memory.Time {
	if l.Oldest == 0 {
		return memory.LastTime
	}
	return dropAt(l.Oldest)
}

func dropAt(erased memory.Time) memory.Time {
	return memory.TimeOf(erased.UTC().Truncate(time.Hour)).Add(time.Hour + wire.ErasuresKept + grace)
}

// Trim drops up to so many entries that have passed their retention.
func (l *Ledger) Trim(b kv.Batch, shard wire.GroupID, now memory.Time, most int) {
	if now < l.DueAt() {
		return
	}
	entries := layout.ErasuresAfter(shard, wire.ErasureID{Time: l.Oldest})
	l.Oldest = 0
	for key := range b.Scan(entries) {
		id := layout.ErasureIn(key)
		if most == 0 || now < dropAt(id.Time) {
			l.Oldest = id.Time
			return
		}
		b.Delete(key)
		l.Dropped, most = id, most-1
	}
}
