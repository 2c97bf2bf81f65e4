package shard

import (
	"encoding/binary"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
)

// escortWindow is how long before an erase, beyond the lag of the increments, a write may be the first half of its move.
const escortWindow = 10 * time.Second

// Escorted has, for some owners, the time up to which an earlier shipment has taken their records along.
type Escorted map[memory.Hash]memory.Time

// Escort has a shipment's erases take their owners' latest records along; backup/escort.go says why.
// It returns what the target has once the shipment counts, and whether none is left out. The reader may be newer than s.
func (s *State) Escort(r packed.Reader, shipment *backup.Shipment, erasings []backup.Erasing, earlier Escorted) (_ Escorted, whole bool, err error) {
	if stored := r.Get(layout.ShardTime(s.id)); len(stored) < 8 || memory.Time(binary.BigEndian.Uint64(stored)) != s.time {
		if s, err = Load(r, s.id, s.binary); err != nil || !s.Founded() {
			return nil, false, err
		}
	}
	copying := &s.work.Copying
	escort := backup.Escort{Time: s.time, Repairs: s.rules.Repair.Count, Backup: max(copying.Take, copying.Part.Backup, copying.Recording.Backup)}
	if escort.Backup == 0 || s.work.Journal.Stream != shipment.Stream {
		return nil, false, nil
	}
	v, taken := barrier.Read(r, s.rules.Barrier(), s.time, 0), Escorted{}
	whole = true
	for _, e := range erasings {
		if s.work.Journal.Era > shipment.Last.Note { // later rows may have names that the target knows nothing of
			escort.Time = e.Last
		}
		since := max(e.First.Add(-escortWindow-copying.Recording.Lag), earlier[e.Place]+1)
		if !s.rules.Range.Contains(e.Place) || !shipment.Escort(e, escort, v.Owner(e.Place), since) {
			whole = false
		}
		taken[e.Place] = e.Last
	}
	return taken, whole, v.Err()
}
