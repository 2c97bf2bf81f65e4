package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/loop"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A stand is a server, and the means to speak to it frame by frame.
type stand struct {
	*testing.T
	server  *Server
	address string
	tls     *tls.Config
}

// withAndWithoutTLS runs a test on servers that it starts.
func withAndWithoutTLS(t *testing.T, test func(t *testing.T, start func(Receiver) *stand)) {
	t.Helper()
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	trusting := web.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trusting.ServerName = "127.0.0.1"
	for name, ends := range map[string][2]*tls.Config{"plain": {}, "tls": {{Certificates: web.TLS.Certificates}, trusting}} {
		t.Run(name, func(t *testing.T) {
			test(t, func(receive Receiver) *stand {
				listener := listen(t, "127.0.0.1:0")
				server := ServeTLS(listener, newLoop(t), ends[0], defaultMemoryBytes, func(*tls.ConnectionState) Receiver { return receive })
				t.Cleanup(server.Close)
				return &stand{t, server, listener.Addr().String(), ends[1]}
			})
		})
	}
}

func newLoop(t *testing.T) *loop.Loop {
	l, err := loop.New(runtime.GOMAXPROCS(0))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

type speaker struct {
	net.Conn
	t      *testing.T
	socket *dribbler
	frames *frameReader
}

// A dribbler writes a byte at a time, once told to.
type dribbler struct {
	*net.TCPConn
	dribbles bool
}

func (d *dribbler) Write(buf []byte) (int, error) {
	for i := 0; d.dribbles && i < len(buf); i++ {
		if _, err := d.TCPConn.Write(buf[i : i+1]); err != nil || i+1 == len(buf) {
			return i + 1, err
		}
		runtime.Gosched()
	}
	return d.TCPConn.Write(buf)
}

// connect returns a connection that has made its first call, and so is the loop's.
func (s *stand) connect() *speaker {
	s.Helper()
	socket, err := net.Dial("tcp", s.address)
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = socket.Close() })
	c := &speaker{t: s.T, socket: &dribbler{TCPConn: socket.(*net.TCPConn)}}
	if c.Conn = c.socket; s.tls != nil {
		c.Conn = tls.Client(c.socket, s.tls)
	}
	c.frames = newFrameReader(c.Conn)
	c.echo([]byte("hello"))
	return c
}

func (c *speaker) send(call uint64, frame []byte) {
	if _, err := c.Write(appendFrame(nil, call, frame)); err != nil {
		c.t.Error(err)
	}
}

func (c *speaker) expect(call uint64, frame []byte) {
	c.t.Helper()
	if gotCall, got, err := c.frames.next(); err != nil || gotCall != call || !bytes.Equal(got, frame) {
		c.t.Errorf("got %.40q for call %d, and %v; want %.40q for call %d", got, gotCall, err, frame, call)
	}
}

func (c *speaker) echo(frame []byte) {
	c.t.Helper()
	c.send(1, frame)
	c.expect(1, frame)
}

func echoing(frame []byte, sender wire.Exchange) { sender.Later()(frame) }

func TestAHandlerThatWaitsHoldsUpNoOtherConnection(t *testing.T) {
	withAndWithoutTLS(t, func(_ *testing.T, start func(Receiver) *stand) {
		waiting, proceed := make(chan struct{}), make(chan struct{})
		s := start(func(frame []byte, sender wire.Exchange) {
			switch string(frame) {
			case "disk":
				sender.StepAside()
				fallthrough
			case "lock":
				waiting <- struct{}{}
				<-proceed
			}
			echoing(frame, sender)
		})
		slow, quick := s.connect(), s.connect()
		for _, frame := range []string{"disk", "lock", "disk"} {
			slow.send(2, []byte(frame))
			<-waiting
			slow.send(3, []byte("behind"))
			quick.echo([]byte("meanwhile"))
			proceed <- struct{}{}
			slow.expect(2, []byte(frame))
			slow.expect(3, []byte("behind"))
		}
	})
}

func TestFramesThatComeInPiecesArriveWhole(t *testing.T) {
	withAndWithoutTLS(t, func(_ *testing.T, start func(Receiver) *stand) {
		s := start(echoing)
		slow, quick := s.connect(), s.connect()
		slow.socket.dribbles = true
		for size := range 40 {
			slow.echo(bytes.Repeat([]byte{byte(size)}, size*size))
		}
		whole := appendFrame(nil, 7, []byte("in two parts"))
		for cut := 1; cut < len(whole); cut++ {
			_, _ = slow.Write(whole[:cut])
			quick.echo([]byte("meanwhile"))
			_, _ = slow.Write(whole[cut:])
			slow.expect(7, []byte("in two parts"))
		}
	})
}

func TestACallerThatDoesNotReadIsSlowedAndLosesNothing(t *testing.T) {
	longtest.Mark(t)
	const calls, replyBytes = 3000, 40_000 // more than a connection may queue
	replyTo := func(frame []byte) []byte { return bytes.Repeat(frame[:1], replyBytes) }
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		var handled atomic.Int64
		s := start(func(frame []byte, sender wire.Exchange) {
			if len(frame) == 1 {
				handled.Add(1)
				frame = replyTo(frame)
			}
			echoing(frame, sender)
		})
		deaf, quick := s.connect(), s.connect()
		var burst []byte
		for i := range calls {
			burst = appendFrame(burst, uint64(i+1), []byte{byte(i)})
		}
		_, _ = deaf.Write(burst)
		for range calls {
			quick.echo([]byte("meanwhile"))
		}
		if handled.Load() > calls/2 {
			t.Errorf("%d replies were made for a caller that took none", handled.Load())
		}
		for i := range calls {
			deaf.expect(uint64(i+1), replyTo([]byte{byte(i)}))
		}
	})
}

func TestRepliesFromManyGoroutinesShareAConnection(t *testing.T) {
	longtest.Mark(t)
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		s := start(func(frame []byte, sender wire.Exchange) {
			reply := sender.Later()
			switch len(frame) % 3 {
			case 0:
				go reply(frame)
			case 1:
				sender.StepAside()
				fallthrough
			default:
				reply(frame)
			}
		})
		var callers sync.WaitGroup
		for range 8 {
			pool := newPool(t)
			pool.TLS = s.tls
			for caller := range 4 {
				callers.Go(func() {
					for i := range 150 {
						mustEcho(t, pool, s.address, bytes.Repeat([]byte{byte(caller)}, i*i*caller*caller+i))
					}
				})
			}
		}
		callers.Wait()
	})
}

func TestAResponseIsEncodedInPlace(t *testing.T) {
	response := func(size int) *wire.Response {
		resp := &wire.Response{Epoch: 7, Results: make([]wire.Result, 1)}
		resp.Results[0].Records.Add(&memory.Record{Value: bytes.Repeat([]byte("x"), size*size)})
		return resp
	}
	withAndWithoutTLS(t, func(_ *testing.T, start func(Receiver) *stand) {
		c := start(func(frame []byte, sender wire.Exchange) {
			if string(frame) == "hello" {
				echoing(frame, sender)
			} else {
				sender.Respond(response(len(frame)))
			}
		}).connect()
		sizes := []int{0, 10, 1000, 100}
		for i, size := range sizes {
			c.send(uint64(i+1), make([]byte, size))
		}
		for i, size := range sizes {
			c.expect(uint64(i+1), codec.Append(nil, response(size)))
		}
	})
}

func TestAnEndThatComesWithTheLastCallIsNoticed(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, start func(Receiver) *stand) {
		s := start(echoing)
		for range 50 {
			c := s.connect()
			c.send(2, []byte("last"))
			_ = c.socket.CloseWrite()
			c.expect(2, []byte("last"))
			if _, _, err := c.frames.next(); !errors.Is(err, io.EOF) {
				t.Fatalf("got %v after the last reply", err)
			}
		}
	})
}

func TestAFloodStarvesNeitherAQuietCallerNorMail(t *testing.T) {
	mail := make(chan struct{})
	_, address := serve(t, func(frame []byte, reply func([]byte)) {
		if string(frame) == "mail" {
			mail <- struct{}{}
		}
		reply(frame)
	})
	var flood sync.WaitGroup
	defer flood.Wait()
	burst := bytes.Repeat(appendFrame(nil, 1, nil), 10_000)
	for range 4 * runtime.GOMAXPROCS(0) {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		flood.Go(func() { _, _ = io.Copy(io.Discard, socket) })
		flood.Go(func() {
			for err := error(nil); err == nil; {
				_, err = socket.Write(burst)
			}
		})
	}
	caller, peer := newPool(t), newPool(t)
	for range 20 {
		mustEcho(t, caller, address, []byte("quiet"))
		peer.Send(address, []byte("mail"))
		<-mail
	}
}
