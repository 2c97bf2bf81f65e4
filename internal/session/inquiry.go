package session

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An id is remembered at the owner's place, and a rename gives its new name another
// place. So a write with an idempotency key first asks the name's former places, and
// so does one that was sent to such a place and never answered. Their answers are
// final, since every shard closed the name before the map had the rename.

// inquireFor is how long after a rename a session asks. By then no
// place remembers an id from before it.
const inquireFor = 3 * wire.MaxNotAfter

// An inquiry takes over a call until the former places have answered.
type inquiry struct {
	write    *dataJob
	places   []memory.Hash // yet to answer
	question wire.Request
	sent     bool      // the write's own attempts may have applied
	past     wire.Past // so far, if a shard has asked for that

	// Of a write that has been refused, and only looks up its id.
	refusal   *memory.Error
	notBefore time.Duration
}

var errRenamedMeanwhile = memory.Errorf(memory.Unavailable, "a migration renamed the owner meanwhile")

// inquire begins an inquiry if a keyed write needs one, and reports whether it did.
func (j *dataJob) inquire(c *Call, routes *routes) bool {
	if !c.keyed || j.renames == len(routes.OwnerRenames) || c.inDoubt() || routes.renameAge(c) > inquireFor {
		return false
	}
	places := j.formerPlaces(routes)
	if len(places) > 0 {
		c.job, c.writes = &inquiry{write: j, places: places}, false
	}
	return len(places) > 0
}

// renameAge returns how old the latest rename of owners is, at the least.
func (r *routes) renameAge(c *Call) time.Duration {
	if r.RenamedBy == 0 {
		return c.now - r.renamedAt
	}
	return max(c.now-r.renamedAt, c.session.clock.at(c.now).Sub(r.RenamedBy))
}

// followRename takes a write that is in doubt at one place to another, which would
// take it for a first attempt. It stays in doubt, since one shard may hold both.
func (j *dataJob) followRename(c *Call, routes *routes, place memory.Hash) *group {
	if slices.ContainsFunc(c.flights, func(f flight) bool { return c.now < f.resendAt }) {
		return nil // an erase that is only waiting out earlier replies will yet be answered
	}
	places := j.formerPlaces(routes)
	if !slices.Contains(places, c.place) {
		c.fail(errRenamedMeanwhile)
		return nil
	}
	c.startOver()
	c.job, c.place = &inquiry{write: j, places: places, sent: true}, place
	return c.job.route(c)
}

// askPast begins an inquiry whether the owner's name was closed before a rename gave it away. The answer is final too.
func (j *dataJob) askPast(c *Call, f flight, refusal *memory.Error) {
	routes := c.session.routes.Load()
	givenBy, _ := routes.history.GivenBy(j.Owner)
	places := routes.history.AbandonedPlaces(routes.Placer(), j.Owner)
	if places == nil || givenBy == j.attempt.Past.GivenBy { // the map lacks that rename, or the shard a later one
		c.refused(f, memory.Errorf(wire.Misrouted, "%s", refusal.Message), 0)
		return
	}
	sent := c.inDoubt()
	c.startOver()
	c.job, c.writes = &inquiry{write: j, places: places, sent: sent, past: wire.Past{GivenBy: givenBy}}, sent
}

func (j *dataJob) formerPlaces(routes *routes) []memory.Hash {
	j.renames = len(routes.OwnerRenames)
	return routes.history.FormerPlaces(routes.Placer(), j.Owner)
}

func (q *inquiry) route(c *Call) *group {
	j := q.write
	token, ok := q.token(c)
	if !ok {
		return nil
	}
	routes := c.session.routes.Load()
	shard := routes.shardOf(q.places[0])
	q.question = j.recall(token, routes.cluster, shard.id, q.places[0])
	return shard
}

func (q *inquiry) token(c *Call) (wire.Token, bool) {
	if q.refusal != nil {
		return c.session.tokenOfNoLease(), c.now >= q.notBefore
	}
	return c.session.token(c, &q.write.Request)
}

// recall returns the request that asks a place whether it remembers the job's id.
func (j *dataJob) recall(token wire.Token, cluster uint64, shard wire.GroupID, place memory.Hash) wire.Request {
	return wire.Request{
		Lease: token, Cluster: cluster, Shard: shard, Owner: j.Owner, Validity: time.Nanosecond,
		Ops: []wire.Op{{Kind: wire.Recall, Row: wire.RowRef{Place: place, Revision: uint64(j.attempt.Date())}, Key: string(j.attempt.ID[:])}},
	}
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
	case err != nil:
		if err.Code == wire.LeaseLapsed {
			c.session.doubtLease(q.question.Lease)
		}
		c.refused(f, err, response.Leader)
		return nil
	case len(response.Results) != 1:
		return errMismatch
	}
	switch remembered := response.Results[0].Revision != 0; {
	case q.refusal != nil && remembered:
		c.end(errAnsweredBefore(q.refusal))
		return nil
	case q.refusal != nil && len(q.places) == 1:
		c.fail(q.refusal)
		return nil
	case q.sent && remembered:
		c.fail(errRenamedMeanwhile)
		return nil
	case remembered:
		c.end(memory.Errorf(memory.OutcomeUnknown, "%s", wire.UsedBeforeRename))
		return nil
	}
	c.startOver()
	facts, _ := response.Results[0].EraseFacts()
	q.past.Closed = q.past.Closed || facts.Has(wire.LeftClosed)
	if q.places, c.doubt = q.places[1:], q.sent; len(q.places) == 0 {
		if c.job, c.writes = q.write, true; q.past.GivenBy != 0 {
			q.write.attempt.Past = q.past
		}
	}
	return nil
}
