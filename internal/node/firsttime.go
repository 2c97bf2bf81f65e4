package node

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/wire"
)

// Package clock decides whether a node may take its first present. This file brings it what bears that time out.

type firstTime struct {
	bookmarkAt time.Duration // when the next bookmark is due
	asking     bool          // the backup target, for its time
	askAt      time.Duration
}

// recallTime runs once the replicas are open. A store of an older binary has only its shards' times.
func (n *Node) recallTime() {
	now := n.host.Elapsed()
	n.clock.NoteReached(n.identity.Bookmark.At(n.cfg.Boot, now), now)
	n.clock.NoteReached(n.LoggedTime(), now)
	if n.cfg.TrustClocks {
		n.clock.TrustFirstTime()
	}
}

// bookmarkTime stores the present for the next start, since an idle shard logs none.
func (n *Node) bookmarkTime(now time.Duration) {
	present := n.clock.Present(now)
	if present == 0 || now < n.firstTime.bookmarkAt {
		return
	}
	n.firstTime.bookmarkAt = now + clock.BookmarkEvery
	n.identity.Bookmark = clock.Bookmark{Time: present, Boot: n.cfg.Boot, Elapsed: now}
	n.syncer.AfterSync(true, nil)
	n.stop(n.saveIdentity())
}

// tellReached keeps a peer with an empty disk from taking any time, and then bearing it out for all.
func (n *Node) tellReached(to wire.NodeID, beat *wire.Beat, now time.Duration) {
	reached := n.clock.Reached(now)
	if reached != 0 {
		n.send(to, wire.ReachedTopic, 0, &wire.LastTime{SentAt: beat.SentAt, Time: reached})
	}
}

// askTargetForTime spares the operator the question if the backup target has a clock of its own.
func (n *Node) askTargetForTime(now time.Duration) {
	f, view := &n.firstTime, n.view.Load()
	hasTarget := view != nil && view.Orders.Backup.Stream.ID != 0
	if !n.clock.InGap() || !hasTarget || f.asking || now < f.askAt {
		return
	}
	f.asking = true
	var said memory.Time
	n.visitTarget(view.Orders.Backup.Stream.Location, wire.TargetIdentity{}, func(b backup.Bucket) (err error) {
		said, err = backup.TimeAt(b)
		return err
	}, func(err error, now time.Duration) {
		f.asking, f.askAt = false, now+evidence.Retry
		if err == nil {
			n.clock.NoteReached(said, now)
		}
	})
}

// acceptTime takes the operator's word. The reply then shows whether the node has a present.
func (n *Node) acceptTime(said memory.Time, now time.Duration) *memory.Error {
	if !n.clock.InGap() {
		return nil
	}
	if refusal := n.clock.Accept(said, now); refusal != nil {
		return refusal
	}
	n.cfg.Logger.Warn("an operator has accepted the time", "time", said)
	n.keepTime(now)
	return nil
}
