package transport

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errDropped = memory.Errorf(wire.ReplyTooLarge, "the request was served, but its reply is larger than the caller has room for")

// Bounded sends calls whose replies may be larger than there is memory for, and which a node cannot refuse for that.
// Such a reply is passed over unread, and the caller gets wire.ReplyTooLarge in its place.
type Bounded struct {
	Pool      *Pool
	MostBytes int
}

// Send is Pool.Call.
func (b Bounded) Send(address string, frame []byte, done func(reply []byte, err error)) {
	w := &Waiter{pool: b.Pool, mostBytes: b.MostBytes}
	w.Send(address, frame, func(reply []byte, err error) {
		if err == nil && (len(reply) == 0 || len(reply) > b.MostBytes) {
			reply = wire.RefusalFrame([]byte{byte(wire.DataFrame)}, errDropped)
		}
		done(reply, err)
	})
}

// unwanted reports whether a reply is past its call's bound.
func (c *conn) unwanted(call uint64, size int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	most, bounded := c.bounds[call]
	return bounded && size > most
}
