package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/brake"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/io/ration"
)

// replySizes are what a read lets the node send, one after the other. Nothing in
// a request tells how large its reply is, and thousands may be under way. So all but
// the first need room before the node is asked, and the first needs an allowance.
var replySizes = [...]int{2 * ration.SmallBytes, 1280 << 10, 6 << 20, maxPageBytes}

var errNoRoomForReply = memory.Errorf(memory.Overloaded, "this gateway has too many large replies on their way; try again shortly, or ask for less at a time")

// A replyRoom is what a call holds for its reply.
type replyRoom struct {
	step  int // in replySizes
	bytes int
	share *ration.Share

	evicted atomic.Bool // its bytes have been given to another
}

// inRoom runs a call, and again with more room for as long as its reply needs it.
func (g *gateway) inRoom(ctx context.Context, w http.ResponseWriter, c *call, handle func() (any, error)) (any, error) {
	for {
		brake.Wait()
		c.validity, c.rechecks = nil, nil
		reply, err := handle()
		if !errors.Is(err, client.ErrReplyTooLarge) || c.room.step+1 == len(replySizes) {
			return reply, err
		}
		if c.forReply.leanBytes > 0 {
			if !c.allowances.await(ctx, c.owner, &c.forReply) {
				return nil, errNoRoomForReply
			}
			continue
		}
		c.forReply.release()
		if c.room.step++; !g.makeRoom(w, &c.room, replySizes[c.room.step], true) {
			return nil, errNoRoomForReply
		}
	}
}

// makeRoom reports whether a reply of that size may be held until its client has taken it.
func (g *gateway) makeRoom(w http.ResponseWriter, room *replyRoom, size int, wait bool) bool {
	if size <= max(room.bytes, ration.SmallBytes) {
		return true
	}
	cutOff := func() {} // a tool takes its reply at once
	if x, ok := w.(*httpserver.Exchange); ok {
		cutOff = func() { room.evicted.Store(true); x.CutOff() }
	}
	patience := ration.Patience
	if !wait {
		patience = 0
	}
	room.share.Release()
	room.bytes, room.share = size, g.replies.Take(int64(size), patience, cutOff)
	return room.share != nil
}
