package replica

import "time"

// A leader whose disk hangs still hears and answers, so nothing would replace it, though
// it can apply no write. It hands over instead, to a voter that can lead.
const (
	// A replica whose sync has taken slowSync does not offer to lead.
	slowSync = time.Second
	// StalledSync is when a leader gives way. It is well above slowSync, so that when all
	// disks stall together no follower still offers to, and reads go on.
	StalledSync = 3 * time.Second
)

func (r *Replica) diskKeepsUp() bool { return r.Syncing < slowSync }

func (r *Replica) diskStalled() bool { return r.Syncing >= StalledSync }
