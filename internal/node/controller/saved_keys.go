package controller

import (
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/wire"
)

// The leader may see a clone of the backup target. So each voter saves the API keys at the target
// that it sees, and the pulse confirms a revocation only once most of them have.

// A target that is put back while nothing is written shows no lapse, so a voter also looks now and then.
const checkKeysEvery = time.Minute

// savedKeys is that work.
type savedKeys struct {
	own     wire.KeysSaved
	saving  bool
	saveAt  time.Duration
	checkAt time.Duration
	tellAt  time.Duration
	others  map[wire.NodeID]wire.KeysSaved
}

// SaveKeys runs on each beat of every voter.
func (c *Controller) SaveKeys(now time.Duration) {
	s := &c.savedKeys
	wanted, owed := c.state.KeysWanted()
	if wanted.Revision == 0 || s.saving {
		return
	}
	if s.own == wanted && (owed || now < s.checkAt) {
		if leader := c.group.Leader(now); owed && leader != 0 && leader != c.Self && now >= s.tellAt { // mail may be lost
			s.tellAt = now + evidence.Retry
			c.group.TellKeysSaved(leader, &s.own)
		}
		return
	}
	if now < s.saveAt {
		return
	}
	task := c.state.KeysTask()
	s.saving = true
	c.group.AtTarget(task, func(b backup.Bucket) error { return backup.SaveAPIKeys(b, task) }, func(err error, now time.Duration) {
		if s.saving = false; err != nil {
			s.saveAt = now + evidence.Retry
			return
		}
		s.own, s.tellAt, s.checkAt = wanted, now, now+checkKeysEvery
		c.SaveKeys(now)
	})
}

// DoubtSavedKeys has them saved again, since the node's target has turned out to lack other things.
func (c *Controller) DoubtSavedKeys() { c.savedKeys.own = wire.KeysSaved{} }

// TakeKeysSaved takes a follower's word.
func (c *Controller) TakeKeysSaved(from wire.NodeID, said *wire.KeysSaved) {
	c.savedKeys.others[from] = *said
}

// mostHaveSaved reports whether enough followers have saved a revision to make a majority with the leader.
func (c *Controller) mostHaveSaved(revision uint64) bool {
	wanted, _ := c.state.KeysWanted()
	return c.group.Roster().HasQuorum(func(id wire.NodeID) bool {
		said := c.savedKeys.others[id]
		return id == c.Self || said.Stream == wanted.Stream && said.Adoptions == wanted.Adoptions && said.Revision >= revision
	})
}
