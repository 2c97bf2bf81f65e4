package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestASilentClientIsHungUpOnBeforeAnIdleOne(t *testing.T) {
	server, address := serve(t, echo)
	idle, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer idle.Close()
	ping := func() error {
		_, sent := idle.Write(appendFrame(nil, 1, nil))
		_, answered := io.ReadFull(idle, make([]byte, headerBytes))
		return errors.Join(sent, answered)
	}
	if err := ping(); err != nil {
		t.Fatal(err)
	}
	for _, start := range [][]byte{nil, appendFrame(nil, 1, make([]byte, 100))[:50]} {
		silent, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer silent.Close()
		_, _ = silent.Write(start)
		ended := make(chan struct{})
		go func() { _, _ = io.ReadAll(silent); close(ended) }()
		for waiting := true; waiting; {
			select {
			case <-ended:
				waiting = false
			case <-time.After(50 * time.Millisecond):
				server.rations.connections.Expire(host.Elapsed() + transferLimit + time.Second)
			}
		}
	}
	if err := ping(); err != nil {
		t.Fatal(err)
	}
}

func TestWithoutRoomLargeFramesAreRefusedAndTheRestGoOn(t *testing.T) {
	longtest.Mark(t)
	large, mail := make([]byte, ration.SmallBytes+1), make(chan int, 1)
	server, address := serve(t, func(frame []byte, reply func([]byte)) {
		switch wire.Kind(frame[0]) {
		case wire.PeerFrame:
			mail <- len(frame)
		case wire.DataFrame:
			reply(large)
		default:
			reply(frame)
		}
	})
	calls, replies := server.rations.calls.Take(1<<40, 0, nil), server.rations.replies.Take(1<<40, 0, nil)
	pool := newPool(t)
	read := (&wire.Request{Ops: []wire.Op{{Kind: wire.Get}}}).Frame()
	for _, test := range []struct {
		op   wire.Op
		want memory.Code
	}{
		{wire.Op{Kind: wire.Put, Value: large}, memory.Overloaded}, // it never reached the node
		{wire.Op{Kind: wire.Put}, memory.OutcomeUnknown},
		{wire.Op{Kind: wire.Get}, memory.Overloaded},
	} {
		var response wire.Response
		r := <-call(pool, address, (&wire.Request{Ops: []wire.Op{test.op}}).Frame())
		if err := errors.Join(r.err, codec.Decode(r.reply, &response)); err != nil || response.Err == nil || response.Err.Code != test.want {
			t.Errorf("got %v, %v; want %s", response.Err, err, test.want)
		}
	}
	mustEcho(t, pool, address, []byte("small"))
	if pool.Send(address, append([]byte{byte(wire.PeerFrame)}, large...)); <-mail != len(large)+1 {
		t.Error("the mail is not whole")
	}

	calls.Release()
	replies.Release()
	for range 2 * defaultMemoryBytes / 16 / len(large) { // more than there is room for, unless it is given back
		if r := <-call(pool, address, append(read, large...)); !bytes.Equal(r.reply, large) {
			t.Fatalf("got %.200q, %v", r.reply, r.err)
		}
	}
}
