package raftlog

import "github.com/lanternway/lethe/internal/wire"

// DropUnsendable cuts a log that has just been opened before the first entry that is
// larger than a frame. Store version 2 could log such an entry, and its group then
// committed nothing more for as long as that log led. One that is a little smaller
// may have been sent and committed, so it stays, and mail has room for it.
//
// No other replica can have that entry, and so none has a later one of this log.
// Among several voters, nothing that is cut was ever committed. It must come before
// Raft starts, so that this replica never again leads in those entries' terms.
func (l *Log) DropUnsendable() error {
	if len(l.Header.Roster.Voters) < 2 {
		return nil
	}
	for i := int(l.applied - l.base.Index); i < len(l.slots); i++ {
		size := l.slots[i].end
		if i > 0 {
			size -= l.slots[i-1].end
		}
		if size > wire.MaxFrameBytes {
			b := l.store.Batch()
			l.drop(b, l.base.Index+uint64(i)+1, l.Last().Index)
			l.slots = l.slots[:i]
			return b.Commit()
		}
	}
	return nil
}
