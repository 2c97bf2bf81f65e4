package transport

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errDropped = memory.Errorf(wire.ReplyTooLarge, "the request was served, but its reply is larger than the caller has room for")

// Bounded sends calls whose replies may be larger than there is memory for, and which a node cannot refuse for that.
// Such a reply is passed over unread, and the caller gets wire.ReplyTooLarge in its place.
type Bounded struct {
	Pool *Pool
	// Takes must not block. It may be asked twice about one reply.
	Takes func(bytes int) bool
}

// Send is Pool.Call.
func (b Bounded) Send(address string, frame []byte, done func(reply []byte, err error)) {
	w := &Waiter{pool: b.Pool, takes: b.Takes}
	w.Send(address, frame, func(reply []byte, err error) {
		if err == nil && (len(reply) == 0 || !b.Takes(len(reply))) {
			reply = wire.RefusalFrame([]byte{byte(wire.DataFrame)}, errDropped)
		}
		done(reply, err)
	})
}

// unwanted reports whether a reply finds no room.
func (c *conn) unwanted(call uint64, size int) bool {
	c.mu.Lock()
	takes := c.bounds[call]
	c.mu.Unlock()
	return takes != nil && !takes(size)
}
