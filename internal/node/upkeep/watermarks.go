package upkeep

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A node renews the backup.Watermark of each shard that it leads, and wakes none for that.

// A leader without a lease knows only by its heartbeats that it still led so long ago.
const heartbeatsConfirm = time.Second

type watermarks struct {
	busy  bool
	putAt time.Duration
}

// A watermark outlasts its replica's lead, since the next leader may never write one.
type watermark struct {
	backup.Watermark
	stream uint64
}

func (k *Keeper) putWatermarks(now time.Duration) {
	w := &k.watermarks
	if w.busy || now < w.putAt {
		return
	}
	order, present := k.node.BackupOrder(), k.cfg.Clock.Present(now)
	if order.Increments.Backup == 0 || present == 0 {
		return
	}
	var marks []backup.Watermark
	renewed := false
	for r := range shardsAmong(k.replicas) {
		renewed = r.renewWatermark(present, now) || renewed
		if r.watermark.stream == order.Stream.ID {
			marks = append(marks, r.watermark.Watermark)
		}
	}
	if !renewed {
		w.putAt = now + backup.WatermarksEvery/4
		return
	}
	w.busy, w.putAt = true, now+backup.WatermarksEvery
	k.node.AtTarget(order.Stream.Location, k.toCheck(order.Identity, now), func(b backup.Bucket) error {
		return backup.PutWatermarks(b, order.Stream.ID, k.cfg.ID, marks)
	}, func(error, time.Duration) { w.busy = false })
}

// renewWatermark needs what a read needs: that no other replica can have confirmed a write which this one lacks.
func (r *Replica) renewWatermark(present memory.Time, now time.Duration) (renewed bool) {
	state, o, replica := r.shard.State(), &r.owing, r.group.Replica()
	if !replica.Ready() || !state.Recording().On() || state.Closed() || o.lacks() {
		return false
	}
	if !replica.ServesAt(now) {
		present, now = present.Add(-heartbeatsConfirm), now-heartbeatsConfirm
	}
	if !replica.ServesAt(now) {
		return false
	}
	// A restore takes a note for whole once a watermark has passed it, so none passes an entry that is still being logged.
	until := min(present, r.shard.OldestProposal())
	mark := backup.Watermark{Range: state.Range(), Repairs: state.Repaired().Count, Sent: o.heldAfter, Until: until}
	if len(o.runs) > 0 {
		mark.Until = backup.TimeOfFirst(o.runs[0].changes) - 1
	}
	r.watermark = watermark{mark, state.Journal().Stream.ID}
	return true
}
