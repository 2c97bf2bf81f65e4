package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/lanternway/lethe/internal/verify/longtest"
)

// ResolverOf takes every name for 127.0.0.x, and asks for x at each lookup.
func ResolverOf(x func() byte) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go answerLookup(theirs, x)
		return ours, nil
	}}
}

// answerLookup leaves a lookup that has been given up unanswered.
func answerLookup(c net.Conn, x func() byte) {
	defer c.Close()
	var size uint16
	_ = binary.Read(c, binary.BigEndian, &size)
	query, m := make([]byte, size), new(dnsmessage.Message)
	if _, err := io.ReadFull(c, query); err != nil || m.Unpack(query) != nil {
		return
	}
	if m.Response, m.Authoritative = true, true; m.Questions[0].Type == dnsmessage.TypeA {
		m.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET},
			Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, x()}},
		}}
	}
	reply, _ := m.Pack()
	_, _ = c.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

// serveUnderAName serves on 127.0.0.1.
func serveUnderAName(t *testing.T) (address, port string) {
	_, address = serve(t, echo)
	_, port, _ = net.SplitHostPort(address)
	return "node.test.:" + port, port
}

func TestAConnectionFollowsItsName(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	address, port := serveUnderAName(t)
	greet := Handler(func(_ []byte, reply func([]byte)) { reply([]byte("the second")) }).greet
	t.Cleanup(ServeTLS(listen(t, "127.0.0.2:"+port), newLoop(t), nil, defaultMemoryBytes, greet).Close)
	pool, answers, ended := newPool(t), make(chan byte, 8), make(chan error, 2)
	pool.Ended = func(cause error) { ended <- cause }
	for _, x := range []byte{1, 3, 3, 2, 2, 2} { // nobody listens on the third
		answers <- x
	}
	close(answers)
	pool.resolver = ResolverOf(func() byte { return max(<-answers, 1) })

	mustEcho(t, pool, address, []byte("the first"))
	if cause := <-ended; !errors.Is(cause, errMoved) || len(answers) != 1 {
		t.Fatalf("with %d answers left, the connection has ended: %v", len(answers), cause)
	}
	r := <-call(pool, address, []byte("who?"))
	for errors.Is(r.err, errMoved) {
		r = <-call(pool, address, []byte("who?"))
	}
	if string(r.reply) != "the second" {
		t.Errorf("got %q, %v", r.reply, r.err)
	}
}

func TestALookupMayTakeLongerThanAConnect(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	address, _ := serveUnderAName(t)
	pool := newPool(t)
	pool.resolver = ResolverOf(func() byte {
		time.Sleep(dialTimeout + 100*time.Millisecond)
		return 1
	})
	mustEcho(t, pool, address, []byte("late"))
}

func TestNoLookupHoldsUpAConnectionsEnd(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	address, _ := serveUnderAName(t)
	pool, answering := newPool(t), ResolverOf(func() byte { return 1 })
	var silent atomic.Bool
	asked := make(chan struct{}, 64)
	pool.resolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		if silent.Load() {
			asked <- struct{}{}
			<-t.Context().Done()
		}
		return answering.Dial(ctx, network, server)
	}}
	mustEcho(t, pool, address, []byte("hello"))
	silent.Store(true)
	<-asked
	closed := make(chan struct{})
	go func() {
		pool.Close()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(time.Minute):
		t.Error("the pool waits for the lookup")
	}
}
