package raftlog

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/wire"
)

// Create starts the log of a new group, in the batch that writes its state as of
// a position.
func Create(b kv.Batch, group wire.GroupID, header Header, at wire.LogPosition) {
	(&Log{Header: header, group: group}).Restart(b, at)
}

// The headers lie together, after all logs, so that they can be listed.
func headers() kv.Key { return kv.In(kv.LogSpace).Byte('h') }

// Groups returns those that have a log in the store.
func Groups(r kv.Reader) (groups []wire.GroupID) {
	for key := range r.Scan(kv.Under(headers())) {
		groups = append(groups, wire.GroupID(binary.BigEndian.Uint64(key[len(key)-8:])))
	}
	return groups
}
