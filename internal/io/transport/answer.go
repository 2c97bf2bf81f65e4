package transport

import (
	"errors"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/brake"
	"github.com/lanternway/lethe/internal/io/loop"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

const (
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

// An answerer is one incoming connection. It is served a turn at a time, by one of the
// loop's workers or by a goroutine of its own, and is the wire.Exchange of its frames.
type answerer struct {
	socket  *inbound
	frames  *frameReader
	backlog backlog // only a loop keeps it
	out     replyQueue
	handle  Receiver
	cutOff  func() // ends the connection at once
	hungUp  sync.Once
	ended   func() // is called once it is closed

	connection *ration.Share
	readBuffer *ration.Share // once it is more than tiny
	rations    *rations
	mayMail    bool

	// A turn has either a worker or, while it handles calls, one of the turns.
	worker *loop.Worker
	turn   turn

	// The frame that is being handled.
	call    uint64
	frame   []byte
	vouched bool
	key     wire.KeyID // that it was vouched for by
}

// An outcome is how a turn has left its connection.
type outcome uint8

const (
	drained outcome = iota // until more arrives
	unfinished
	broken
)

// takeTurn handles the frames that have arrived, or the first of them, and writes
// their replies. It waits only for the rest of a frame, or for the client to read.
func (a *answerer) takeTurn(w *loop.Worker) outcome {
	a.worker = w
	a.out.cork()
	left, served := unfinished, false
	for range callsPerTurn {
		a.socket.waits = false
		call, size, err := a.frames.header()
		if errors.Is(err, errWouldWait) {
			left = drained
			break
		}
		if a.socket.waits, served = true, true; err != nil || a.take(call, size) != nil {
			a.turn.end()
			return broken
		}
		if a.out.full() {
			break
		}
	}
	a.turn.end()
	if waited := a.flush(); served || waited {
		a.connection.Await(idleLimit)
	}
	return left
}

func (a *answerer) flush() (waited bool) {
	a.out.flush(func() {
		waited = true
		a.beforeWait()
		a.connection.Await(transferLimit)
	})
	return waited
}

// beforeWait sees to it that no other connection waits with this one.
func (a *answerer) beforeWait() {
	if a.turn.end(); a.worker != nil {
		a.worker.Leave()
		a.worker = nil
	}
}

// take reads the rest of a frame, and has it handled.
func (a *answerer) take(call uint64, size int) error {
	if size > ration.TinyBytes || !a.isMail(call) { // heartbeats go on
		brake.Wait()
	}
	if size > a.frames.Buffered() {
		a.turn.end()
		a.flush()
		a.connection.Await(transferLimit)
	}
	var share *ration.Share
	if size > ration.SmallBytes || size > max(ration.TinyBytes, a.frames.Buffered()) && !a.isMail(call) {
		if share = a.makeRoom(call, size); share == nil {
			return a.refuse(call, size)
		}
		defer share.Release()
		share.Await(transferLimit)
	}
	frame, err := a.frames.body(size, func(bytes int) bool { return a.isMail(call) || a.mayBuffer(bytes) })
	if err != nil {
		return err
	}
	share.Serve()
	a.connection.Serve()
	if a.worker == nil && !a.isMail(call) {
		a.turn.begin()
	}
	a.out.cork()
	a.call, a.frame, a.vouched = call, frame, false
	a.handle(frame, a)
	if !a.vouched {
		a.connection.SetKnown(false)
	} else if a.connection.Vouch(string(a.key)) {
		a.hangUp()
	}
	a.frame = nil
	return nil
}

func (a *answerer) isMail(call uint64) bool { return call == oneWay && a.mayMail }

func (a *answerer) makeRoom(call uint64, size int) *ration.Share {
	room := a.rations.calls
	if size <= ration.SmallBytes {
		room = a.rations.parts
		if share := room.Take(int64(size), 0, a.cutOff); share != nil {
			return share
		}
	}
	if a.beforeWait(); a.isMail(call) {
		return a.rations.mail.Take(int64(size), mailPatience, a.cutOff)
	}
	return room.Take(int64(size), callPatience, a.cutOff)
}

func (a *answerer) mayBuffer(bytes int) bool {
	if bytes <= ration.TinyBytes {
		return true
	}
	larger := a.rations.readBuffers.Take(int64(bytes), 0, nil)
	if larger != nil {
		a.readBuffer.Release()
		a.readBuffer = larger
	}
	return larger != nil
}

// refuse passes over a frame, so that the connection's other calls go on.
func (a *answerer) refuse(call uint64, size int) error {
	start, err := a.frames.Peek(wire.KindBytes)
	if err != nil {
		return err
	}
	refusal := wire.RefusalFrame(start, errNoRoom)
	a.reply(call, false, nil, len(refusal), copying(refusal))
	_, err = a.frames.Discard(size)
	return err
}

// Respond implements wire.Exchange. It encodes straight into the connection's buffer.
func (a *answerer) Respond(resp *wire.Response) {
	a.reply(a.call, false, a.frame, resp.Size(), resp.AppendTo)
}

// Later implements wire.Exchange.
func (a *answerer) Later() func([]byte) {
	call, request := a.call, a.frame
	if call != oneWay {
		a.out.owe()
	}
	return func(frame []byte) {
		if len(frame) > keptBufferBytes {
			brake.Wait()
		}
		a.reply(call, true, request, len(frame), copying(frame))
	}
}

// Vouch implements wire.Exchange.
func (a *answerer) Vouch(key wire.KeyID) { a.vouched, a.key = true, key }

// StepAside implements wire.Exchange.
func (a *answerer) StepAside() bool {
	if a.worker == nil {
		return true
	}
	if !a.turn.held && !a.turn.tryBegin() {
		return false
	}
	a.worker.MayWait()
	return true
}

func (a *answerer) reply(call uint64, late bool, request []byte, size int, encode func([]byte) []byte) {
	if call == oneWay {
		return
	}
	var err error
	share, why := a.roomForReply(size)
	if why == nil {
		err = a.out.add(call, late, size, share, encode)
	} else {
		refusal := withheld(request, why)
		err = a.out.add(call, late, len(refusal), nil, copying(refusal))
	}
	if err != nil {
		share.Release()
		a.hangUp() // the only way left to tell the caller that no reply will come
	}
}

func copying(frame []byte) func([]byte) []byte {
	return func(buf []byte) []byte { return append(buf, frame...) }
}

func (a *answerer) roomForReply(size int) (share *ration.Share, refusal *memory.Error) {
	if size > wire.MaxFrameBytes {
		return nil, errReplyTooLarge
	}
	if size > ration.SmallBytes {
		if share = a.rations.replies.Take(int64(size), 0, a.cutOff); share == nil {
			return nil, errNoRoomForReply
		}
		share.Await(transferLimit)
	}
	return share, nil
}

// hangUp ends the connection after the replies already given.
func (a *answerer) hangUp() {
	a.hungUp.Do(func() {
		a.socket.stopReading()
		time.AfterFunc(farewell, a.cutOff)
	})
}

// close follows the last turn.
func (a *answerer) close() {
	a.hangUp()
	a.out.close()
	a.socket.close()
	a.ended()
}

// withheld stands in for a reply that cannot be sent.
func withheld(request []byte, why *memory.Error) []byte {
	if wire.OnlyReads(request) {
		return wire.RefusalFrame(request, why)
	}
	return wire.RefusalFrame(request, memory.Errorf(memory.OutcomeUnknown, "%s", why.Message))
}

func (*answerer) OnCaller() bool { return false }
