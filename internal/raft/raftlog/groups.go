package raftlog

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// Create starts the log of a new group, in the batch that writes its state as of
// a position.
func Create(b kv.Batch, group wire.GroupID, header Header, at wire.LogPosition) {
	(&Log{Header: header, group: group}).Restart(b, at)
}

// Groups returns those that have a log in the store.
func Groups(r kv.Reader) (groups []wire.GroupID) {
	for key := range r.Scan(layout.LogHeaders()) {
		groups = append(groups, layout.GroupIn(key))
	}
	return groups
}
