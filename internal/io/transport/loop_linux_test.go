package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestAnIdleCallerHasNoGoroutine(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		const callers = 200
		s := start(echoing)
		before := runtime.NumGoroutine()
		for range callers {
			s.connect().echo([]byte("again"))
		}
		if more := runtime.NumGoroutine() - before; more > callers/4 {
			t.Errorf("%d callers have %d goroutines", callers, more)
		}
	})
}

func TestAHandlerThatWaitsForTheDiskLeavesTheLoopAtOnce(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		servers := make(chan *Server, 1)
		s := start(func(frame []byte, sender wire.Exchange) {
			if string(frame) == "disk" {
				w := sender.(*answerer).worker
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				sender.StepAside()
				if (<-servers).loop.BeforeWait(); !w.Left() {
					t.Error("the loop waits for a handler that waits for the disk")
				}
			}
			echoing(frame, sender)
		})
		servers <- s.server
		s.connect().echo([]byte("disk"))
	})
}

func TestOnlyAFewHandlersMayWaitForTheDisk(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		allowed, proceed := make(chan bool), make(chan struct{})
		s := start(func(frame []byte, sender wire.Exchange) {
			if string(frame) == "disk" {
				mayWait := sender.StepAside()
				if allowed <- mayWait; mayWait {
					<-proceed
				}
			}
			echoing(frame, sender)
		})
		defer close(proceed)
		callers := make([]*speaker, cap(s.server.turns)+1)
		for i := range callers {
			callers[i] = s.connect()
		}
		for i, c := range callers {
			if c.send(2, []byte("disk")); <-allowed != (i < cap(s.server.turns)) {
				t.Fatalf("handler %d of %d was wrongly told whether it may wait", i+1, len(callers))
			}
		}
		last := callers[len(callers)-1]
		last.expect(2, []byte("disk"))
		last.echo([]byte("meanwhile"))
	})
}

// The loop takes a connection over with its first call already there, so no event dates that call.
func TestAFirstCallIsNoOlderThanItsConnection(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		waits := make(chan time.Duration, 1)
		s := start(func(frame []byte, sender wire.Exchange) {
			waits <- sender.Waited()
			echoing(frame, sender)
		})
		time.Sleep(200 * time.Millisecond) // for the server to age
		for range 10 {
			dialled := time.Now()
			s.connect() // which makes one call
			if waited, age := <-waits, time.Since(dialled); waited > age {
				t.Fatalf("on a connection of %v, a call is said to have waited for %v", age, waited)
			}
		}
	})
}
