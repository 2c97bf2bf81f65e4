package transport

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A Shortcut leads to a server in this process. A call that takes it needs no socket. It is handled
// on its caller's goroutine, since a new one would wake a thread and grow its stack. See wire.Exchange.OnCaller.
type Shortcut struct {
	Address string // at which the server also listens
	Handle  Receiver
}

// Take has the calls of the Pool's Waiters take the shortcut.
func (p *Pool) Take(s *Shortcut) { p.shortcut.Store(s) }

func (s *Shortcut) call(frame []byte, done func([]byte, error)) {
	defer endAtPanic()
	s.Handle(bytes.Clone(frame), nearCaller(done))
}

// endAtPanic keeps a panic of the server from its caller's recover. The server may have
// left a lock held, or its state half changed, so the process must end.
func endAtPanic() {
	if failure := recover(); failure != nil {
		go panic(fmt.Sprintf("%v\n\n%s", failure, debug.Stack()))
		select {}
	}
}

// A nearCaller is the wire.Exchange of a call by a Shortcut.
type nearCaller func(reply []byte, err error)

func (done nearCaller) Respond(r *wire.Response) { done(r.AppendTo(make([]byte, 0, r.Size())), nil) }

func (done nearCaller) Later() func([]byte) { return done.reply }

func (done nearCaller) reply(frame []byte) { done(bytes.Clone(frame), nil) }

// StepAside leaves the disk to the server's lanes, since nothing else bounds how many such calls there are.
func (nearCaller) StepAside() bool { return false }

func (nearCaller) OnCaller() bool { return true }

func (nearCaller) Waited() time.Duration { return 0 }

func (nearCaller) Vouch(wire.KeyID) {}
