package upkeep

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A node that has sent parcels looks so often whether the target still has the last and its backup.Bookmark, and moves that on half as often.
const lookForBookmarkEvery = 5 * time.Second

type bookmark struct {
	left   *backup.Bookmark // at the target, and saved here; nil until it is first needed
	latest backup.Bookmark  // of the last parcel
	busy   bool
	lookAt time.Duration
	moveAt time.Duration
}

// savedBookmark is what a node keeps over a restart. The first release of store version 7 reads only the Bookmark.
type savedBookmark struct {
	backup.Bookmark
	Parcel wire.Dispatch `json:"parcel,omitzero"` // the last that has arrived
	// Uncorroborated are saved in a planned stop. If all nodes stop, the corroborators are gone, and each shard would need a patch.
	Uncorroborated []dispatch `json:"unwitnessed,omitempty"`
}

// recallBookmark comes before the first parcel and the first look.
func (k *Keeper) recallBookmark() {
	if k.bookmark.left != nil {
		return
	}
	var saved savedBookmark
	k.node.Stop(k.node.Load(layout.NodeBookmark.Key(), &saved))
	k.bookmark.left, k.sender.arrived, k.sender.recalled = &saved.Bookmark, saved.Parcel, true
	k.corroborators.waiting = append(saved.Uncorroborated, k.corroborators.waiting...)
}

func (k *Keeper) saveBookmark() {
	saved := savedBookmark{Bookmark: *k.bookmark.left, Parcel: k.sender.arrived}
	if k.sender.leaving && k.corroborators.dissenter == 0 {
		saved.Uncorroborated = k.corroborators.waiting
	}
	k.node.Stop(k.node.Save(layout.NodeBookmark.Key(), saved))
}

// hasLostRecalled is hasLost for a parcel from before a restart. The store may have missed later ones, so it must look before it sends another.
func hasLostRecalled(b backup.Bucket, known wire.TargetIdentity, node wire.NodeID, last wire.Dispatch) bool {
	if found, err := backup.Corroborate(b, known, &last); found || err != nil {
		return false
	}
	later, err := backup.Tray{Stream: last.Stream, Node: node}.HasParcelSince(b, last.Name)
	return !later && err == nil && hasLost(b, known, last)
}

// hasLost looks for a node's previous parcel, and notes a lapse if that is gone. A bookmark misses a short loss,
// which would still keep a restore from using any later parcel. A failed look does not hold up the parcels.
func hasLost(b backup.Bucket, known wire.TargetIdentity, previous wire.Dispatch) bool {
	previous.Again = true
	previous.Since = previous.Since.Add(-4 * lookForBookmarkEvery) // the bookmark speaks for earlier ones
	found, err := backup.Corroborate(b, known, &previous)
	return !found && err == nil
}

func (k *Keeper) moveBookmark(now time.Duration) {
	m, order := &k.bookmark, k.node.BackupOrder()
	if m.busy || order.Increments.Backup == 0 {
		return
	}
	k.recallBookmark()
	left := *m.left
	if left.Stream != order.Stream.ID {
		left = backup.Bookmark{Stream: order.Stream.ID}
	}
	next := left
	if m.latest.Stream == left.Stream && m.latest.Sent > left.Sent && now >= m.moveAt {
		next, m.moveAt = m.latest, now+2*lookForBookmarkEvery
	} else if left.Sent == 0 || now < m.lookAt {
		return
	}
	m.busy, m.lookAt = true, now+lookForBookmarkEvery
	last, recalled, lapsed := k.sender.arrived, k.sender.recalled, false
	k.node.AtTarget(order.Stream.Location, k.toCheck(order.Identity, now), func(b backup.Bucket) (err error) {
		lapsed, err = left.Move(b, k.cfg.ID, next.Sent)
		switch {
		case lapsed || err != nil || last.Stream != left.Stream:
		case recalled:
			lapsed = hasLostRecalled(b, order.Identity, k.cfg.ID, last)
		default:
			lapsed = hasLost(b, order.Identity, last)
		}
		return err
	}, func(err error, _ time.Duration) {
		if m.busy = false; lapsed {
			k.node.Lapsed()
			k.sender.forget(last)
		}
		if err == nil && next != *m.left {
			*m.left = next
			k.saveBookmark()
		}
	})
}
