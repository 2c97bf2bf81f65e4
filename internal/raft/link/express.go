package link

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// Mail to a peer leaves in order, so megabytes of appends on a slow link would hold up a heartbeat
// until its lease had ended. While a link carries bulk, urgent letters therefore take a way of their
// own. Otherwise they share the mail, and so its system call.
const (
	bulkBytes = 128 << 10 // between two ticks
	bulkTicks = 300       // by when that has arrived, or been given up
)

type express struct {
	send    func(frame []byte)
	letters []wire.Letter
	sent    int // bytes the usual way, since the last tick
	openFor int // ticks
}

// SetExpress gives the link a second way to the peer.
func (l *Link) SetExpress(send func(frame []byte)) { l.express.send = send }

// Tick comes with each of the node's ticks.
func (l *Link) Tick() { l.express.sent, l.express.openFor = 0, max(l.express.openFor-1, 0) }

func (e *express) noteSent(bytes int) {
	if e.sent += bytes; e.sent >= bulkBytes && e.send != nil {
		e.openFor = bulkTicks
	}
}

// SendUrgent queues a small letter that may overtake earlier ones.
func (l *Link) SendUrgent(letter wire.Letter) error {
	if l.express.openFor == 0 {
		return l.Send(letter)
	}
	l.express.letters = append(l.express.letters, letter)
	return nil
}

func (l *Link) flushExpress() {
	if len(l.express.letters) > 0 {
		mail := l.next
		mail.Letters, l.express.letters = slices.Concat(l.head, l.express.letters), nil
		l.express.send(codec.Append([]byte{byte(wire.PeerFrame)}, &mail))
	}
}
