package upkeep

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
)

// A node bundles a tray that has so many parcels, or backup.BundleBytes, or that a later one has followed.
const trayParcels = 256

// A bundler knows the trays that have parcels.
type bundler struct {
	trays []*filledTray
	busy  bool
}

type filledTray struct {
	tray
	parcels, bytes int
	due            bool
}

// count follows a parcel.
func (b *bundler) count(t tray, bytes int) {
	b.trays = slices.DeleteFunc(b.trays, func(other *filledTray) bool { return other.Stream != t.Stream })
	if !slices.ContainsFunc(b.trays, func(other *filledTray) bool { return other.Tray == t.Tray }) {
		b.trays = append(b.trays, &filledTray{tray: t})
	}
	for _, filled := range b.trays {
		if filled.identity = t.identity; filled.Tray == t.Tray {
			filled.parcels, filled.bytes = filled.parcels+1, filled.bytes+bytes
		}
		filled.due = filled.due || filled.Backup < t.Backup || filled.parcels >= trayParcels || filled.bytes >= backup.BundleBytes
	}
}

// bundle takes one tray at a time. One that fails is tried again only if it fills again, since a restore reads parcels too.
func (k *Keeper) bundle(now time.Duration) {
	b := &k.bundler
	i := slices.IndexFunc(b.trays, func(t *filledTray) bool { return t.due })
	looking := k.bookmark.busy // for a parcel that would then seem lost
	if b.busy || looking || k.sender.failure != nil || i < 0 {
		return
	}
	t := b.trays[i].tray
	b.trays, b.busy = slices.Delete(b.trays, i, i+1), true
	before, nonce := min(k.sender.arrivedAt, cmp.Or(k.sender.sending, k.cfg.Clock.Present(now))), k.cfg.Random.Uint64()
	for _, uncorroborated := range k.corroborators.waiting {
		before = min(before, uncorroborated.sentAt)
	}
	k.node.AtTarget(t.location, t.identity, func(target backup.Bucket) (err error) {
		for more := true; more && err == nil; {
			if err = backup.CheckRoom(target); err == nil {
				more, err = t.Bundle(target, before, nonce)
			}
		}
		return err
	}, func(error, time.Duration) { b.busy = false })
}
