package session

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// All attempts at a read that renews share an id. Once one of them has ended, the others renew nothing,
// so a copy that was held up cannot outlast the deadlines that the answer showed.
// A node of store version 4 cannot read the id. So a Session gives one only once it has seen
// store floor 5, or a shard has demanded it, as each does from its fence on.

// identifyRead gives another read under the same idempotency key another id.
func (j *dataJob) identifyRead(c *Call, hasher memory.Hasher) {
	if j.IdempotencyKey == "" {
		c.session.host.Random(j.attempt.ID[:])
		return
	}
	j.identifyByKey(hasher)
	j.attempt.ID = hasher.Text(string(binary.LittleEndian.AppendUint64(append([]byte("read:"), j.attempt.ID[:]...), j.attempt.Fingerprint)))
}

// changesID reports whether a read goes on after a refusal that is due to its id.
func (j *dataJob) changesID(c *Call, refusal *wire.Response) bool {
	switch {
	case c.writes || refusal.Err.Code != memory.NotRepeatable:
		return false
	case j.attempt.ID == memory.Hash{}:
		c.session.identifiesReads.Store(true)
		j.identifyRead(c, c.session.routes.Load().Hasher)
	case j.IdempotencyKey == "": // the reply to the attempt that ended was lost, or has lapsed
		c.session.host.Random(j.attempt.ID[:])
	default:
		return false
	}
	c.startOver()
	return true
}
