package node

import (
	"encoding/binary"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// nonce tells one attempt at the target from every other.
func (n *Node) nonce() uint64 {
	var random [8]byte
	n.host.Random(random[:])
	return binary.LittleEndian.Uint64(random[:])
}

// atTarget runs work off the loop, and then done on it.
func (n *Node) atTarget(location string, known wire.TargetIdentity, work func(backup.Bucket) error, done func(err error, now time.Duration)) {
	if !n.vetting.owed {
		n.visitTarget(location, known, work, done)
		return
	}
	n.vetting.waiting = append(n.vetting.waiting, func(err error) {
		if err != nil {
			done(err, n.loop.Now())
		} else {
			n.visitTarget(location, known, work, done)
		}
	})
}

func (n *Node) visitTarget(location string, known wire.TargetIdentity, work func(backup.Bucket) error, done func(err error, now time.Duration)) {
	n.host.Go(func() {
		b, err := n.cfg.OpenTarget(location)
		if err == nil {
			err = backup.CheckIdentity(b, known)
		}
		if err == nil {
			err = work(b)
		}
		n.loop.Post(func(now time.Duration) { done(err, now) })
	})
}
