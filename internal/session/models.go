package session

import (
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Below memory.NamedModels a request is served without the names of its embeddings' models, even while the control
// group is down. So its own shard judges whether it may be: it goes without them, as one of the previous store version.
// A shard that has the fence refuses that, and then gets the names.

// withholdModels does so if the request needs no more than the floor otherwise. It leaves the caller's operations as they are.
func (j *dataJob) withholdModels(floor memory.Version) bool {
	nameless := j.attempt
	nameless.Ops = slices.Clone(j.Ops)
	for i := range nameless.Ops {
		nameless.Ops[i].Embedding = nameless.Ops[i].Embedding.Floats()
	}
	if nameless.Needs() > floor {
		return false
	}
	j.withheld, j.Ops, j.attempt.Ops = j.Ops, nameless.Ops, nameless.Ops
	return true
}

// toSend returns the attempt, which must not pass the fence while it lacks the names.
func (j *dataJob) toSend() *wire.Request {
	if j.withheld == nil {
		return &j.attempt
	}
	older := j.attempt
	older.Lease.Versions.Store = min(older.Lease.Versions.Store, memory.NamedModels-1)
	return &older
}

// refitsModels reports whether a refusal shows that the shard wants the names after all, or cannot take them, and then starts over.
// The second follows the first if a shard has the fence before its child.
func (j *dataJob) refitsModels(c *Call, refusal *memory.Error) bool {
	byStoreFence := refusal.Code == memory.BelowFloor && strings.Contains(refusal.Message, "store version") // and not the app's
	switch {
	case byStoreFence && j.withheld != nil:
		j.Ops, j.attempt.Ops, j.withheld = j.withheld, j.withheld, nil
	case refusal.Code == memory.NeedsFloor && j.attempt.NamesModels() && j.withholdModels(floorOfALease):
	default:
		return false
	}
	doubt := c.inDoubt()
	c.startOver()
	c.doubt = doubt
	return true
}
