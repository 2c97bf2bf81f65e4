package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/verify/longtest"
)

// await makes a call as the client does. It gives up once ctx has ended.
func await(ctx context.Context, w *Waiter, address string, frame []byte) result {
	done := make(chan result, 1)
	w.Send(address, frame, func(reply []byte, err error) {
		done <- result{reply, err}
		w.Wake()
	})
	for w.Wait(ctx); len(done) == 0; w.Wait(ctx) {
		if ctx.Err() != nil {
			return result{err: ctx.Err()}
		}
	}
	return <-done
}

// settled returns the connection to an address, once no goroutine reads or writes it.
func settled(pool *Pool, address string) *conn {
	pool.mu.RLock()
	c := pool.conns[address]
	pool.mu.RUnlock()
	for ; ; runtime.Gosched() {
		c.mu.Lock()
		busy := c.writing || c.reading && !c.mailed
		if c.mu.Unlock(); !busy {
			return c
		}
	}
}

// holding serves frames with an echo, but hands over the reply to "hold".
func holding(t *testing.T) (pool *Pool, address string, held chan func([]byte)) {
	held = make(chan func([]byte), 1)
	_, address = serve(t, func(frame []byte, reply func([]byte)) {
		if string(frame) == "hold" {
			held <- reply
		} else {
			reply(frame)
		}
	})
	pool = newPool(t)
	mustEcho(t, pool, address, []byte("dial"))
	settled(pool, address)
	return pool, address, held
}

func TestALoneCallerWritesAndReadsForItself(t *testing.T) {
	pool, address, _ := holding(t)
	w, c := pool.NewWaiter(), settled(pool, address)
	var stack []byte
	w.Send(address, []byte("x"), func([]byte, error) {
		stack = make([]byte, 1<<14)
		stack = stack[:runtime.Stack(stack, false)]
		w.Wake()
	})
	if c.written != c.lastCall {
		t.Error("the call was left for another goroutine to write")
	}
	if w.Wait(t.Context()); !bytes.Contains(stack, []byte(t.Name()+"(")) {
		t.Errorf("another goroutine read the reply:\n%s", stack)
	}
}

func TestAReaderThatStopsWaitingLeavesNoCallUnread(t *testing.T) {
	for _, how := range []string{"woken", "cancelled", "never waits"} {
		t.Run(how, func(t *testing.T) {
			pool, address, held := holding(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			w, late := pool.NewWaiter(), make(chan []byte, 1)
			w.Send(address, []byte("hold"), func(reply []byte, _ error) { late <- reply })
			reply := <-held
			if how == "never waits" {
				w.Leave()
			} else {
				stop := map[string]func(){"woken": w.Wake, "cancelled": cancel}[how]
				go func() {
					mustEcho(t, pool, address, []byte("read by the one who waits"))
					stop()
				}()
				w.Wait(ctx)
			}
			reply([]byte("late"))
			select {
			case <-late:
			case <-time.After(20 * time.Second):
				t.Fatal("no one read the reply")
			}
		})
	}
}

func TestReadersChangeInTheMiddleOfFrames(t *testing.T) {
	longtest.Mark(t)
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		s, pool := start(echoing), newPool(t)
		pool.TLS = s.tls
		callAndGiveUp(t, pool, s.address)
	})
}

// callAndGiveUp makes calls of many sizes, and abandons half of them at any moment.
func callAndGiveUp(t *testing.T, pool *Pool, address string) {
	var callers sync.WaitGroup
	for caller := range 4 {
		callers.Go(func() {
			w, random := pool.NewWaiter(), rand.New(rand.NewPCG(uint64(caller), 0))
			for i := range 500 {
				frame := bytes.Repeat(fmt.Append(nil, caller, i), 1<<random.IntN(16))
				patience := time.Minute
				if i%2 == 0 {
					patience = time.Duration(random.IntN(200)) * time.Microsecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				r := await(ctx, w, address, frame)
				if cancel(); !bytes.Equal(r.reply, frame) && (r.err == nil || patience == time.Minute) {
					t.Errorf("sent %d bytes, got %d others back: %v", len(frame), len(r.reply), r.err)
				}
				time.Sleep(time.Duration(random.IntN(300)) * time.Microsecond)
			}
		})
	}
	callers.Wait()
}

func TestAConnectionThatClosedUnreadCostsNoCall(t *testing.T) {
	for name, tc := range map[string]struct{ lateReader, waits bool }{
		"no reader":                   {},
		"no reader, caller waits":     {waits: true},
		"a late reader":               {lateReader: true},
		"a late reader, caller waits": {lateReader: true, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			server, address := serve(t, echo)
			pool := newPool(t)
			mustEcho(t, pool, address, []byte("dial"))
			c, slow, last := settled(pool, address), pool.NewWaiter(), make(chan result, 1)
			if tc.lateReader {
				slow.Send(address, []byte("last"), func(reply []byte, err error) { last <- result{reply, err} })
				for !polls(c, unix.POLLIN) {
					runtime.Gosched()
				}
			}
			for server.Close(); !polls(c, pollHungUp); {
				runtime.Gosched()
			}
			t.Cleanup(Serve(listen(t, address), echo).Close)
			var caller *Waiter
			if tc.waits {
				caller = pool.NewWaiter()
			}
			next := make(chan result, 1)
			pool.call(address, []byte("x"), func(reply []byte, err error) { next <- result{reply, err} }, caller)
			if slow.Leave(); tc.waits {
				caller.Leave()
			}
			if r := <-next; r.err != nil {
				t.Fatalf("the call went to the old connection: %v", r.err)
			}
			if tc.lateReader {
				if r := <-last; string(r.reply) != "last" {
					t.Fatalf("a reply that came before the end was lost: %v", r.err)
				}
			}
		})
	}
}

// polls reports whether the kernel has an event for the connection.
func polls(c *conn, event int16) (has bool) {
	_ = c.socket.raw.Control(func(fd uintptr) {
		fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN | event}}
		_, _ = unix.Poll(fds, 0)
		has = fds[0].Revents&event != 0
	})
	return has
}

// A countingStream counts writes.
type countingStream struct {
	net.Conn
	writes int
}

func (s *countingStream) Write(buf []byte) (int, error) {
	s.writes++
	return s.Conn.Write(buf)
}

func TestCallsIssuedTogetherShareAWrite(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pool, address, _ := holding(t)
	c := settled(pool, address)
	stream := &countingStream{Conn: c.stream}
	c.mu.Lock()
	c.stream = stream
	c.mu.Unlock()
	const turns, calls = 200, 9
	for range turns {
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() { await(t.Context(), pool.NewWaiter(), address, []byte("x")) })
		}
		callers.Wait()
	}
	if settled(pool, address); stream.writes > 3*turns {
		t.Errorf("%d turns of %d calls took %d writes", turns, calls, stream.writes)
	}
}

func TestMailLeavesAtOnceAndWaitsInOrderForRoom(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		s, listener, pool := start(echoing), listen(t, "127.0.0.1:0"), newPool(t)
		if pool.TLS = s.tls; s.tls != nil {
			listener = tls.NewListener(listener, s.server.tls)
		}
		mailASlowReader(t, pool, listener)
	})
}

func mailASlowReader(t *testing.T, pool *Pool, listener net.Listener) {
	address := listener.Addr().String()
	var want []byte
	send := func(frame []byte) {
		pool.Send(address, frame)
		want = appendFrame(want, oneWay, frame)
	}
	send(nil)
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := io.ReadFull(socket, make([]byte, len(want))); err != nil {
		t.Fatal(err)
	}
	want = nil
	c := settled(pool, address)
	// On a busy machine the reader may begin so late that the kernel would take it for dead.
	if err := c.socket.raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, deadAfterOption, 0) }); err != nil {
		t.Fatal(err)
	}
	if send([]byte("x")); c.writing {
		t.Error("the frame was left for another goroutine to write")
	}
	for i := 0; len(want) < maxQueuedBytes/2; i++ { // far more than the kernel takes
		send(bytes.Repeat([]byte{byte(i)}, 100_000))
	}
	got := make([]byte, len(want))
	if _, err := io.ReadFull(socket, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("other bytes arrived than were sent: %v", err)
	}
}

func FuzzReplyParser(f *testing.F) {
	f.Add(appendFrame(appendFrame(appendFrame(nil, 1, []byte("hello")), 2, nil), 3, make([]byte, 99)), uint8(4))
	f.Add([]byte("HTTP/1.1 400 Bad Request\r\n"), uint8(0))
	f.Fuzz(func(t *testing.T, stream []byte, step uint8) {
		var parser replyParser
		var again []byte
		for part := range slices.Chunk(stream, int(step)+1) {
			if parser.parse(part, func(call uint64, frame []byte) { again = appendFrame(again, call, frame) }) != nil {
				return
			}
		}
		if again = append(append(again, parser.header[:parser.filled]...), parser.frame...); !bytes.Equal(again, stream) {
			t.Fatalf("read %q from %q", again, stream)
		}
	})
}
