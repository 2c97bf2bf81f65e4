package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/brake"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/io/ration"
)

// replySizes are what a read lets the node send, one after the other. Nothing in a request tells
// how large its reply is, and thousands may be under way. So each needs room before the node is asked:
// the first at the gate for replies, and the others in the Room where they also wait for a slow client.
var replySizes = [...]int{2 * ration.SmallBytes, 1280 << 10, 6 << 20, maxPageBytes}

const (
	leastRecordBytes = 64  // about the least that one takes in a node's reply
	usualLimit       = 100 // of a read that gives none
	replyPatience    = 3 * time.Second
)

var errNoRoomForReply = memory.Errorf(memory.Overloaded, "this gateway has too many large replies on their way; try again shortly, or ask for less at a time")

// A replyRoom is what a call holds for its reply.
type replyRoom struct {
	cost    int64 // of the first of replySizes, with its copies
	ticket  admit.Ticket
	unsized bool          // it also writes, so a node would send a reply of any size
	worst   bool          // it also writes, and its ticket is for the largest reply
	erases  bool          // it is a batch that does
	part    *ration.Share // of what those may hold
	tried   int           // reads in its latest trial
	lean    bool          // it has no ticket yet, and makes do with a reply as small as most are

	step  int // in replySizes
	bytes int
	share *ration.Share
	grow  func(bytes int) bool // if it is unsized

	evicted atomic.Bool // its bytes have been given to another
}

// awaitClient comes before the reply is sent. A slow reader holds nothing that it cannot be put out of,
// except for a ticket that stands in for its share. Those come only from an idle gate.
func (room *replyRoom) awaitClient() {
	if room.share != nil || room.bytes == 0 {
		room.ticket.Leave()
	}
	room.part.Release()
	room.share.Await(httpserver.TransferLimit)
}

func (room *replyRoom) release() {
	room.ticket.Leave()
	room.share.Release()
	room.part.Release()
}

// takePart reports whether the call may wait with that much room.
func (room *replyRoom) takePart(of *ration.Room, size int64) bool {
	if room.erases {
		room.share.Release() // or it would wait here with room that its part no longer counts
		room.share, room.bytes = nil, 0
		room.part.Release()
		room.part = of.Take(size, ration.Patience, nil)
	}
	return !room.erases || room.part != nil
}

// expect never waits. It leaves half of the gate to reads that are known to need it.
func (c *call) expect(records int) {
	if records == 0 {
		return
	}
	room, gate := &c.room, c.gates.replies
	var entered bool
	room.cost = int64(2*replySizes[0] + decodedRecordBytes*min(records, replySizes[0]/leastRecordBytes))
	if room.ticket, entered = gate.EnterIdle(admit.Read, room.cost); !entered && gate.Held()+room.cost <= gate.Limit()/2 {
		room.ticket, entered = gate.TryEnter(c.demand.work(admit.Read, room.cost))
	}
	room.lean = !entered
}

func (c *call) maxReplyBytes() int {
	if c.room.lean {
		return int(c.gates.leanBytes)
	}
	return replySizes[c.room.step]
}

// inRoom runs a call, and again with more room for as long as its reply needs it.
func (g *gateway) inRoom(ctx context.Context, w http.ResponseWriter, c *call, handle func() (any, error)) (any, error) {
	if c.room.unsized {
		c.room.grow = func(bytes int) bool { return g.growRoom(w, c, bytes) }
	}
	for room := &c.room; ; {
		brake.Wait()
		c.validity, c.rechecks = nil, nil
		reply, err := handle()
		if !errors.Is(err, client.ErrReplyTooLarge) || room.step+1 == len(replySizes) {
			return reply, err
		}
		if room.lean {
			if room.lean = false; !room.takePart(g.gates.erasingSmall, room.cost) || !c.awaitBulk(ctx, g.gates.replies, &room.ticket, room.cost, replyPatience) {
				return nil, errNoRoomForReply
			}
			continue
		}
		room.ticket.Leave()
		if room.step++; !room.takePart(g.gates.erasingLarge, int64(replySizes[room.step])) || !g.makeRoom(w, room, replySizes[room.step], ration.Patience) {
			return nil, errNoRoomForReply
		}
	}
}

// makeRoom reports whether a reply of that size may be held until its client has taken it.
func (g *gateway) makeRoom(w http.ResponseWriter, room *replyRoom, size int, patience time.Duration) bool {
	if size <= max(room.bytes, ration.SmallBytes) {
		return true
	}
	room.share.Release()
	room.bytes, room.share = size, g.replies.Take(int64(size), patience, func() {
		room.evicted.Store(true)
		cutOff(w)
	})
	return room.share != nil || room.worst && room.ticket.Cost() >= int64(size) // a refusal would lose the reads
}

func cutOff(w http.ResponseWriter) {
	if connection, ok := w.(interface{ CutOff() }); ok {
		connection.CutOff()
	}
}

// recordsOf returns how many memories a request may return.
func recordsOf(body any) int {
	upTo := func(limit *int) int { return cmp.Or(orZero(limit), usualLimit) }
	switch body := body.(type) {
	case *api.Get, *api.GetItem:
		return 1
	case *api.List:
		return upTo(body.Limit)
	case *api.Search:
		return upTo(body.Limit)
	case *api.SearchItems:
		return upTo(body.Limit)
	case *api.Batch:
		records := 0
		for _, op := range body.Operations {
			switch {
			case op.Writes():
			case op.List != nil:
				records += upTo(op.List.Limit)
			case op.Search != nil:
				records += upTo(op.Search.Limit)
			default:
				records++
			}
		}
		return records
	}
	return 0
}
