package session

import (
	"encoding/json"

	"github.com/lanternway/lethe/internal/wire"
)

// As has the call present another key than the session's own, unless that is nil.
// It must come before the first Poll.
func (c *Call) As(key *wire.Credential) *Call {
	if key != nil {
		c.key = key
	}
	return c
}

// FetchKeys returns a call that asks some node for the digests of the cluster's
// keys. It sets keys to nil if that has none newer than the revision.
func (s *Session) FetchKeys(since uint64, keys **wire.Keys, wake func()) *Call {
	return s.newCall(&keysJob{since: since, keys: keys}, wake)
}

type keysJob struct {
	mapJob
	since uint64
	keys  **wire.Keys
}

func (j *keysJob) appendFrame(buf []byte, c *Call) []byte {
	return append(buf, wire.JSONFrame(wire.MapFrame, wire.MapRequest{Since: c.session.Map().Version, KeysSince: &j.since})...)
}

func (j *keysJob) receive(c *Call, f flight, data []byte) error {
	var reply wire.MapReply
	if err := json.Unmarshal(data, &reply); err != nil {
		return err
	}
	*j.keys = reply.Keys
	return j.mapJob.receive(c, f, data)
}
