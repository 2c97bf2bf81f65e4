package transport

import (
	"bytes"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A Shortcut leads to a server in this process. A call that takes it is handled on its
// caller's goroutine, so one that is answered at once wakes no thread.
type Shortcut struct {
	Address string // at which the server also listens
	Handle  Receiver
}

// Take has the calls of the Pool's Waiters take the shortcut.
func (p *Pool) Take(s *Shortcut) { p.shortcut.Store(s) }

func (s *Shortcut) call(frame []byte, done func([]byte, error)) {
	defer func() {
		if failure := recover(); failure != nil { // the caller might recover, and leave the server with half a change
			fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", failure, debug.Stack())
			os.Exit(2)
		}
	}()
	s.Handle(bytes.Clone(frame), nearCaller(done))
}

// A nearCaller is the wire.Exchange of a call by a Shortcut.
type nearCaller func(reply []byte, err error)

func (done nearCaller) Respond(r *wire.Response) { r.Send(done.reply) }

func (done nearCaller) Later() func([]byte) { return done.reply }

func (done nearCaller) reply(frame []byte) { done(bytes.Clone(frame), nil) }

// StepAside keeps the caller from a disk that may hang, so that it is free to ask another replica.
func (nearCaller) StepAside() bool { return false }

func (nearCaller) Waited() time.Duration { return 0 }
