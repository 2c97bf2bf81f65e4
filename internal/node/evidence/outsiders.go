package evidence

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// All of a shard's replicas may see one clone. So they tell the other nodes in turn how far its journal
// has been shipped, and those look too. No erase waits for that, since a shard must serve without them.

// tellOutsider stays with one that has found a loss, so that the report is steady.
func (s *Shipper) tellOutsider(w *backup.Watch, now time.Duration) {
	l := s.lookout
	if now < l.tellAt || w.Unserved {
		return
	}
	l.turn, l.tellAt = l.turn+1, now+lookOften/2
	outsiders := s.shard.Outsiders()
	if len(outsiders) == 0 {
		return
	}
	to := outsiders[(int(s.node)+l.turn)%len(outsiders)]
	if s.alarmAt(now) != "" && slices.Contains(outsiders, s.alarm.from) {
		to = s.alarm.from
	}
	s.shard.Tell(to, wire.ShippedTopic, &wire.Sighting{Stream: w.Stream.ID, Note: w.Shipped, Adoptions: w.Adoptions})
}

// Check takes an outsider's look, by a visit to its target, and calls alarm if that lacks the notes.
func (l *Lookout) Check(shard wire.GroupID, said *wire.Sighting, order *wire.BackupOrder,
	visit func(work func(backup.Bucket) error, done func(error, time.Duration)), alarm func(*wire.Sighting),
) {
	if l.checking || said.Stream == 0 || said.Stream != order.Stream.ID || said.Adoptions != order.Adoptions {
		return
	}
	w := &backup.Watch{Journal: backup.Journal{Stream: order.Stream, Last: backup.Position{Shard: shard}, Shipped: said.Note}, Adoptions: said.Adoptions}
	l.checking = true
	visit(w.Check, func(err error, _ time.Duration) {
		if l.checking = false; errors.Is(err, backup.ErrBehind) {
			alarm(wordOfLoss(w))
		}
	})
}
