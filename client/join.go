package client

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// An owner's plain reads that are issued together leave as one request. The first caller yields, and
// sends what has joined it meanwhile. Nothing joins a request that has left, so each read still
// sees all that was acknowledged before it began. Each caller checks the validity of its own part.

const (
	// partyBytes is far below the size at which a node ends a page early.
	partyBytes = 512 << 10
	// After a party has had to read again one by one, so many reads do not try.
	shyReads = 1024
)

// A joiner is where reads meet.
type joiner struct {
	company transport.Company
	shy     atomic.Int32
	places  [64]meetingPlace // by the owner's hash
}

type meetingPlace struct {
	mu      sync.Mutex
	open    *party
	reading atomic.Uint64 // the hash of an owner with a lone read under way
}

// A party is the reads of one request.
type party struct {
	exchange *exchange[session.Reply] // until it has left
	records  int
	ctx      partyContext

	done  chan struct{}
	reply session.Reply
	err   error // that any of them would have got alone
	ended error // or only those whose context is the leader's
}

// A partyContext ends with the leader's, but has the latest deadline of all: nodes refuse what
// they cannot serve in time, and one read's hurry must not fail the others.
type partyContext struct {
	context.Context
	deadline time.Time // zero for none
}

func (c *partyContext) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

func (c *partyContext) lastUntil(deadline time.Time) {
	if deadline.IsZero() || !c.deadline.IsZero() && deadline.After(c.deadline) {
		c.deadline = deadline
	}
}

var ownerSeed = maphash.MakeSeed()

func mayJoin(op *wire.Op) bool {
	plainList := op.Kind == wire.List && op.Filter == nil && op.Order == nil && op.Offset == 0 && len(op.Cursor) == 0 && op.Limit > 0
	return (plainList || op.Kind == wire.Get) && !op.Renew && !op.WithEmbeddings && op.ErasedWithin == 0
}

// doTogether is do for one read that mayJoin.
func (e *exchange[T]) doTogether(ctx context.Context) (T, error) {
	j, owner := &e.client.link.joiner, maphash.String(ownerSeed, e.request.Owner)
	place := &j.places[owner%uint64(len(j.places))]
	if j.expectsOthers(place, owner) {
		p, seat := place.join(ctx, e.client, &e.request)
		if p != nil && seat == 0 {
			j.lead(place, p)
			close(p.done)
		}
		if p != nil {
			if replied, err := p.await(ctx); err != nil || replied && e.take(p.reply, seat) {
				defer e.release()
				return e.result, err
			}
		}
	}
	place.reading.Store(owner)
	defer place.reading.CompareAndSwap(owner, 0)
	return e.do(ctx, nil)
}

func (j *joiner) expectsOthers(place *meetingPlace, owner uint64) bool {
	if j.shy.Load() > 0 {
		j.shy.Add(-1)
		return false
	}
	return j.company.Likely(place.reading.Load() == owner)
}

// join returns nil if the read fits no party. The one in the first seat must lead it.
func (m *meetingPlace) join(ctx context.Context, c *Client, r *session.Request) (_ *party, seat int) {
	deadline, _ := ctx.Deadline()
	m.mu.Lock()
	defer m.mu.Unlock()
	p, records := m.open, max(r.Ops[0].Limit, 1)
	if p == nil {
		p = &party{exchange: newExchange[session.Reply](c, r.Owner, 0), ctx: partyContext{ctx, deadline}, done: make(chan struct{})}
		m.open = p
	} else if joint := p.exchange; *joint.client != *c || joint.request.Owner != r.Owner ||
		len(joint.request.Ops) == keptOps || records > wire.ShortRecords-p.records {
		return nil, 0
	}
	p.ctx.lastUntil(deadline)
	ops := &p.exchange.request.Ops
	*ops, p.records = append(*ops, r.Ops[0]), p.records+records
	return p, len(*ops) - 1
}

// gather lets others join for as long as more come, and returns how many there are.
func (m *meetingPlace) gather(p *party) (size int) {
	for before := 1; ; before = size {
		runtime.Gosched()
		m.mu.Lock()
		if size = len(p.exchange.request.Ops); size == before {
			m.open = nil
			m.mu.Unlock()
			return size
		}
		m.mu.Unlock()
	}
}

func (j *joiner) lead(place *meetingPlace, p *party) {
	joint, joined := p.exchange, place.gather(p) > 1
	if j.company.Note(joined); !joined {
		joint.release()
		return
	}
	joint.decodeAll, joint.request.MaxReplyBytes, joint.request.Joined = keepReply, partyBytes, true
	var err error
	if p.reply, err = joint.do(&p.ctx, nil); err != nil && !p.share(err) {
		j.shy.Store(shyReads)
	}
}

// share passes on an error, unless it may be due to the joining or to another's read. That holds also if time has run out.
func (p *party) share(err error) bool {
	switch {
	case !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded):
		return false
	case p.ctx.Err() != nil: // the others may have more time
		p.ended = err
	default:
		p.err = err
	}
	return true
}

// keepReply copies what the session will use again.
func keepReply(_ *Client, _ []wire.Op, reply session.Reply) (session.Reply, error) {
	reply.Response = new(*reply.Response)
	reply.Results = slices.Clone(reply.Results)
	return reply, nil
}

// await reports whether the party has a reply, or returns the error that a read would have got alone.
func (p *party) await(ctx context.Context) (replied bool, _ error) {
	if ctx.Done() == p.ctx.Done() {
		<-p.done
		return p.reply.Response != nil, cmp.Or(p.err, p.ended)
	}
	select {
	case <-p.done:
		return p.reply.Response != nil, p.err
	case <-ctx.Done():
		return false, nil
	}
}

// take makes the result of one part of a reply, and reports whether that may be handed on.
func (e *exchange[T]) take(reply session.Reply, op int) bool {
	var err error
	e.result, err = e.decodeOnly(e.client.answerTo(reply, op))
	return err == nil && !validityOf(reply).Lapsed()
}
