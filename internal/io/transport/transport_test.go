package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func listen(t *testing.T, address string) net.Listener {
	t.Helper()
	listener, err := Listen(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func serve(t *testing.T, handle Handler) (*Server, string) {
	t.Helper()
	listener := listen(t, "127.0.0.1:0")
	server := ServeTLS(listener, newLoop(t), nil, defaultMemoryBytes, handle.greet)
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func newPool(t *testing.T) *Pool {
	pool := NewPool()
	t.Cleanup(pool.Close)
	return pool
}

func echo(frame []byte, reply func([]byte)) { reply(frame) }

type result struct {
	reply []byte
	err   error
}

func call(pool *Pool, address string, frame []byte) <-chan result {
	done := make(chan result, 1)
	pool.Call(address, frame, func(reply []byte, err error) { done <- result{reply, err} })
	return done
}

func mustEcho(t *testing.T, pool *Pool, address string, frame []byte) {
	t.Helper()
	if r := <-call(pool, address, frame); r.err != nil || !bytes.Equal(r.reply, frame) {
		t.Errorf("sent %d bytes, got %d others back: %v", len(frame), len(r.reply), r.err)
	}
}

func mustFail(t *testing.T, r result, neverSent bool) {
	t.Helper()
	if r.err == nil || errors.Is(r.err, wire.ErrNotSent) != neverSent {
		t.Fatalf("got %v; want a failure with never sent = %v", r.err, neverSent)
	}
}

func TestEachCallGetsItsOwnReply(t *testing.T) {
	_, address := serve(t, func(frame []byte, reply func([]byte)) {
		if len(frame)%2 == 0 {
			reply(frame)
		} else {
			go reply(frame)
		}
	})
	pool := newPool(t)
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for i := range 200 {
				mustEcho(t, pool, address, bytes.Repeat(fmt.Append(nil, caller, i), i))
			}
		})
	}
	callers.Wait()
}

func TestAWaitingCallHoldsUpNoOther(t *testing.T) {
	replies := make(chan func([]byte), 1)
	_, address := serve(t, func(frame []byte, reply func([]byte)) {
		if string(frame) == "slow" {
			replies <- reply
		} else {
			reply(frame)
		}
	})
	pool := newPool(t)
	slow := call(pool, address, []byte("slow"))
	mustEcho(t, pool, address, []byte("quick"))
	(<-replies)([]byte("at last"))
	if r := <-slow; string(r.reply) != "at last" {
		t.Fatalf("got %q, %v", r.reply, r.err)
	}
}

func TestFrameSizes(t *testing.T) {
	_, address := serve(t, echo)
	pool := newPool(t)
	largest := bytes.Repeat([]byte("0123456789abcde"), wire.MaxFrameBytes/15+1)
	mustEcho(t, pool, address, largest[:wire.MaxFrameBytes])
	mustFail(t, <-call(pool, address, largest[:wire.MaxFrameBytes+1]), true)
	mustEcho(t, pool, address, nil)
}

func TestOneWayFramesArriveInOrder(t *testing.T) {
	const count = 1000
	arrived := make(chan string, count)
	_, address := serve(t, func(frame []byte, _ func([]byte)) { arrived <- string(frame) })
	pool := newPool(t)
	for i := range count {
		pool.Send(address, fmt.Append(nil, i))
	}
	for i := range count {
		if got := <-arrived; got != fmt.Sprint(i) {
			t.Fatalf("frame %d is %q", i, got)
		}
	}
}

func TestNeverSentIsToldFromMayHaveArrived(t *testing.T) {
	arrived := make(chan struct{})
	server, address := serve(t, func([]byte, func([]byte)) { close(arrived) })
	pool := newPool(t)
	pending := call(pool, address, []byte("x"))
	<-arrived
	server.Close()
	mustFail(t, <-pending, false)
	mustFail(t, <-call(pool, address, []byte("x")), true)

	t.Cleanup(Serve(listen(t, address), echo).Close)
	mustEcho(t, pool, address, []byte("dialled again"))
	pool.Close()
	mustFail(t, <-call(pool, address, []byte("x")), true)
}

func TestAReceiverThatDoesNotReadFillsOnlyTheQueue(t *testing.T) {
	address := listen(t, "127.0.0.1:0").Addr().String()
	pool := newPool(t)
	frame := make([]byte, 4<<20)
	for queued := 0; queued < 4*maxQueuedBytes; queued += len(frame) {
		select {
		case r := <-call(pool, address, frame):
			mustFail(t, r, true)
			return
		default:
		}
	}
	t.Fatal("the queue has no bound")
}

func TestIdleConnectionsCloseAndUnansweredCallsFail(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	pool := newPool(t)
	pool.sweepPeriod = 20 * time.Millisecond
	pending := call(pool, listener.Addr().String(), []byte("x"))
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := io.ReadAll(socket); err != nil {
		t.Fatal(err)
	}
	mustFail(t, <-pending, false)
}

func TestCloseWritesTheRepliesAlreadyGiven(t *testing.T) {
	replies := make(chan func([]byte), 1)
	server, address := serve(t, func(_ []byte, reply func([]byte)) { replies <- reply })
	pending := call(newPool(t), address, []byte("x"))
	(<-replies)([]byte("farewell"))
	server.Close()
	if r := <-pending; string(r.reply) != "farewell" {
		t.Fatalf("got %q, %v", r.reply, r.err)
	}
}

func TestAnotherProtocolIsHungUpOn(t *testing.T) {
	_, address := serve(t, echo)
	socket, err := dial(t.Context(), nil, address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := socket.Write([]byte("GET / HTTP/1.1\r\n\r\n")); err != nil {
		t.Fatal(err)
	}
	if reply, _ := io.ReadAll(socket); len(reply) > 0 {
		t.Fatalf("got %q", reply)
	}
	mustEcho(t, newPool(t), address, []byte("still serving"))
}

func TestAReplyPastItsBoundIsDroppedAndTheNextArrives(t *testing.T) {
	_, address := serve(t, echo)
	pool := newPool(t)
	for _, size := range []int{1000, 1001, 4 << 20, 999} {
		done := make(chan result, 1)
		Bounded{pool, func(bytes int) bool { return bytes <= 1000 }}.Send(address, make([]byte, size), func(reply []byte, err error) { done <- result{reply, err} })
		r := <-done
		if dropped := bytes.Contains(r.reply, []byte(errDropped.Message)); r.err != nil || dropped != (size > 1000) || !dropped && len(r.reply) != size {
			t.Errorf("for %d bytes it got %d: %v", size, len(r.reply), r.err)
		}
	}
	mustEcho(t, pool, address, make([]byte, 4<<20))

	parser := replyParser{unwanted: func(uint64, int) bool { return true }}
	for part := range slices.Chunk(appendFrame(nil, 1, make([]byte, 4<<20)), 1<<10) {
		if err := parser.parse(part, func(uint64, []byte) {}); err != nil || parser.frame != nil {
			t.Fatalf("it keeps %d bytes of an unwanted reply: %v", len(parser.frame), err)
		}
	}
}
