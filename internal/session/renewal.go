package session

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// All attempts at a read that renews share an id. Once one of them has ended, the others renew nothing,
// so a copy that was held up cannot outlast the deadlines that the answer showed.

// identifyRead gives another read under the same idempotency key another id.
func (j *dataJob) identifyRead(c *Call, hasher memory.Hasher) {
	if j.IdempotencyKey == "" {
		c.session.host.Random(j.attempt.ID[:])
		return
	}
	j.identifyByKey(hasher)
	j.attempt.ID = hasher.Text(string(binary.LittleEndian.AppendUint64(append([]byte("read:"), j.attempt.ID[:]...), j.attempt.Fingerprint)))
}

// changesID reports whether a read goes on under a new id, since the reply to the attempt that ended was lost, or has lapsed.
func (j *dataJob) changesID(c *Call, refusal *wire.Response) bool {
	if c.writes || refusal.Err.Code != memory.NotRepeatable || j.IdempotencyKey != "" {
		return false
	}
	c.session.host.Random(j.attempt.ID[:])
	c.startOver()
	return true
}
