package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// resolveBy has a pool take every name for 127.0.0.x, and asks for x at each lookup.
func resolveBy(pool *Pool, x func() byte) {
	pool.resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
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
	resolveBy(pool, func() byte { return max(<-answers, 1) })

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
	t.Parallel()
	address, _ := serveUnderAName(t)
	pool := newPool(t)
	resolveBy(pool, func() byte {
		time.Sleep(dialTimeout + 100*time.Millisecond)
		return 1
	})
	mustEcho(t, pool, address, []byte("late"))
}
