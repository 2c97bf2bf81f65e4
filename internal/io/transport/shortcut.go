package transport

import (
	"bytes"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A Shortcut leads to a server in this process. A call that takes it needs no socket. It is handled
// on a goroutine of its own, so that its caller can ask another server while this one hangs.
type Shortcut struct {
	Address string // at which the server also listens
	Handle  Receiver
}

// Take has the calls of the Pool's Waiters take the shortcut.
func (p *Pool) Take(s *Shortcut) { p.shortcut.Store(s) }

func (s *Shortcut) call(frame []byte, done func([]byte, error)) {
	go s.Handle(bytes.Clone(frame), nearCaller(done))
}

// A nearCaller is the wire.Exchange of a call by a Shortcut.
type nearCaller func(reply []byte, err error)

func (done nearCaller) Respond(r *wire.Response) { r.Send(done.reply) }

func (done nearCaller) Later() func([]byte) { return done.reply }

func (done nearCaller) reply(frame []byte) { done(bytes.Clone(frame), nil) }

// StepAside leaves the disk to the server's lanes, since nothing else bounds how many such calls there are.
func (nearCaller) StepAside() bool { return false }

func (nearCaller) Waited() time.Duration { return 0 }

func (nearCaller) Vouch() {}
