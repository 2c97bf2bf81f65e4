package transport

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// flushBytes of replies are written at once, even if more calls are waiting.
	flushBytes = 128 << 10
	// A frame that waits for room holds up those behind it. A call can be made
	// again; mail waits until any sender who has stalled can be put out.
	callPatience = 250 * time.Millisecond
	mailPatience = 2 * ration.Grace
)

var (
	errNoRoom         = memory.Errorf(memory.Overloaded, "the node has too many large requests arriving; try again shortly, or send less at a time")
	errNoRoomForReply = memory.Errorf(memory.Overloaded, "the node has too many large replies on their way; try again shortly, or ask for less at a time")
	errReplyTooLarge  = memory.Errorf(memory.TooLarge, "the reply is larger than a frame, which holds %d bytes; ask for less at a time", wire.MaxFrameBytes)
)

// An answerer is one incoming connection.
type answerer struct {
	socket net.Conn
	out    *outbox
	hangUp func() // after the replies already given
	cutOff func() // at once

	connection *ration.Share
	rations    *rations
	turn       turn
	mayMail    bool
	// corked is set while the reader handles a burst of calls. It flushes their
	// replies itself, in one write and without waking the writer.
	corked atomic.Bool
}

func (a *answerer) read(handle Handler) {
	defer a.turn.end()
	frames := newFrameReader(a.socket)
	for a.take(frames, handle) == nil {
		if frames.hasNext() && a.out.size() < flushBytes {
			continue
		}
		a.turn.end()
		// Blocking here is what slows a caller that does not read its replies.
		a.connection.Await(transferLimit)
		if a.corked.Store(false); a.out.flush(a.socket) != nil {
			return
		}
		a.connection.Await(idleLimit)
	}
}

// take reads one frame and has it handled.
func (a *answerer) take(frames *frameReader, handle Handler) error {
	call, size, err := frames.header()
	if err != nil {
		return err
	}
	if size > frames.Buffered() {
		a.connection.Await(transferLimit)
	}
	var share *ration.Share
	if size > ration.SmallBytes {
		a.turn.end()
		if share = a.makeRoom(call, size); share == nil {
			return a.refuse(frames, call, size)
		}
		defer share.Release()
		share.Await(transferLimit)
	}
	frame, err := frames.body(size)
	if err != nil {
		return err
	}
	if share.Serve(); !a.corked.Swap(true) {
		a.connection.Serve()
	}
	if !a.isMail(call) {
		a.turn.count()
	}
	if call == oneWay {
		handle(frame, func([]byte) {})
	} else {
		handle(frame, func(reply []byte) { a.reply(call, frame, reply) })
	}
	return nil
}

func (a *answerer) isMail(call uint64) bool { return call == oneWay && a.mayMail }

func (a *answerer) makeRoom(call uint64, size int) *ration.Share {
	if a.isMail(call) {
		return a.rations.mail.Take(int64(size), mailPatience, a.cutOff)
	}
	return a.rations.calls.Take(int64(size), callPatience, a.cutOff)
}

// refuse passes over a frame, so that the connection's other calls go on.
func (a *answerer) refuse(frames *frameReader, call uint64, size int) error {
	start, err := frames.Peek(wire.KindBytes)
	if err != nil {
		return err
	}
	if call != oneWay {
		a.reply(call, nil, wire.RefusalFrame(start, errNoRoom))
	}
	_, err = frames.Discard(size)
	return err
}

func (a *answerer) reply(call uint64, request, frame []byte) {
	var share *ration.Share
	if len(frame) > wire.MaxFrameBytes {
		frame = withheld(request, errReplyTooLarge)
	}
	if len(frame) > ration.SmallBytes {
		if share = a.rations.replies.Take(int64(len(frame)), 0, a.cutOff); share == nil {
			frame = withheld(request, errNoRoomForReply)
		}
		share.Await(transferLimit)
	}
	if _, err := a.out.add(call, frame, share); err != nil {
		share.Release()
		a.hangUp() // the only way left to tell the caller that no reply will come
	} else if !a.corked.Load() {
		a.out.flushSoon()
	}
}

// withheld stands in for a reply that cannot be sent.
func withheld(request []byte, why *memory.Error) []byte {
	if wire.OnlyReads(request) {
		return wire.RefusalFrame(request, why)
	}
	return wire.RefusalFrame(request, memory.Errorf(memory.OutcomeUnknown, "%s", why.Message))
}
