package session

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An id is remembered at the owner's place, and a rename gives its new name another
// place. So a write with an idempotency key first asks the name's former places. Their
// answers are final, since every shard closed the name before the map had the rename.

// inquireFor is how long after it has heard of a rename a session asks. By then no
// place remembers an id from before it.
const inquireFor = 3 * wire.MaxNotAfter

// An inquiry takes over a call until the former places have answered.
type inquiry struct {
	write    *dataJob
	places   []memory.Hash // yet to answer
	question wire.Request
}

// inquire begins an inquiry if the write needs one, and reports whether it did.
func (j *dataJob) inquire(c *Call, routes *routes) bool {
	if !c.keyed || j.renames == len(routes.OwnerRenames) || c.inDoubt() || c.now-routes.renamedAt > inquireFor {
		return false
	}
	j.renames = len(routes.OwnerRenames)
	var places []memory.Hash
	for _, root := range routes.history.FormerRoots(j.Owner) {
		places = append(places, routes.Placer().Owner(root))
	}
	if len(places) > 0 {
		c.job, c.writes = &inquiry{write: j, places: places}, false
	}
	return len(places) > 0
}

func (q *inquiry) route(c *Call) *group {
	j := q.write
	token, ok := c.session.token(c, j.Version, j.Caller)
	if !ok {
		return nil
	}
	routes := c.session.routes.Load()
	shard := routes.shardOf(q.places[0])
	q.question = wire.Request{
		Lease: token, Cluster: routes.cluster, Shard: shard.id, Owner: j.Owner, Validity: time.Nanosecond,
		Ops: []wire.Op{{Kind: wire.Recall, Row: wire.RowRef{Place: q.places[0]}, Key: string(j.attempt.ID[:])}},
	}
	return shard
}

func (q *inquiry) appendFrame(buf []byte, _ *Call) []byte {
	return q.question.AppendFrame(buf, &q.write.coder)
}

func (q *inquiry) receive(c *Call, f flight, reply []byte) error {
	var response wire.Response
	if err := codec.Decode(reply, &response); err != nil {
		return err
	}
	switch err := response.Err; {
	case err != nil && err.Code == memory.NeedsFloor: // a leader of store version 2 cannot say
	case err != nil:
		if err.Code == wire.LeaseLapsed {
			c.session.doubtLease(q.question.Lease)
		}
		c.refused(f, err, response.Leader)
		return nil
	case len(response.Results) != 1:
		return errMismatch
	case response.Results[0].Revision != 0:
		c.end(memory.Errorf(memory.OutcomeUnknown, "%s", wire.UsedBeforeRename))
		return nil
	}
	c.startOver()
	if q.places, c.doubt = q.places[1:], false; len(q.places) == 0 {
		c.job, c.writes = q.write, true
	}
	return nil
}
