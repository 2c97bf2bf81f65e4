package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"

	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// The roofline is the least that a turn can cost: its bytes cross real sockets, and its put is synced
// on two of three servers, but there is no store behind them. It is never a peer.

func startRoofline(ctx context.Context, s *servers) (to target, _ error) {
	ports, err := freePorts(replicas)
	if err != nil {
		return to, err
	}
	self, err := os.Executable()
	if err != nil {
		return to, err
	}
	for i := replicas - 1; i >= 0; i-- { // the first leads, and needs the others
		role := ports[i : i+1]
		if i == 0 {
			role = ports
		}
		argv := []string{"env", "GOMAXPROCS=1", "GOGC=off", "GODEBUG=asyncpreemptoff=1", rooflineVariable + "=" + strings.Join(role, ","), self}
		if err := s.launch(fmt.Sprint("roofline-", i+1), argv...); err != nil {
			return to, err
		}
		err := s.await(ctx, func(context.Context) error {
			socket, err := net.Dial("tcp", loopback+":"+ports[i])
			if err != nil {
				return err
			}
			return socket.Close()
		})
		if err != nil {
			return to, err
		}
	}
	address := loopback + ":" + ports[0]
	return target{Addresses: []string{address}, Endpoint: "http://" + address}, nil
}

// roofline makes up its answers as the null store does, and moves as many bytes through Lethe's transport.
type roofline struct {
	bench.Store
	servers *servers
	address string
	calls   sync.Pool
}

type rooflineCall struct {
	waiter *transport.Waiter
	done   func([]byte, error)
	ended  chan error
	frame  [putBytes]byte
}

// About what Lethe sends.
const (
	readBytes  = 80
	putBytes   = 480
	replyBytes = 16
	rowBytes   = 430
)

func dialRoofline(_ context.Context, to target, s *servers) (bench.Store, error) {
	r, pool := &roofline{servers: s, address: to.Addresses[0]}, transport.NewPool()
	if to.data.Owners > 0 { // the doors have data of their own
		r.Store = bench.Null(to.data)
	}
	r.calls.New = func() any {
		c := &rooflineCall{waiter: pool.NewWaiter(), ended: make(chan error, 1)}
		c.waiter.Repeatable = true
		c.done = func(_ []byte, err error) {
			c.ended <- err
			c.waiter.Wake()
		}
		return c
	}
	return r, nil
}

// call asks for a reply of some length. To ask for none is to put.
func (r *roofline) call(sent, wanted int) error {
	c := r.calls.Get().(*rooflineCall)
	defer r.calls.Put(c)
	binary.BigEndian.PutUint32(c.frame[:], uint32(wanted))
	c.waiter.Send(r.address, c.frame[:min(sent, len(c.frame))], c.done)
	for {
		c.waiter.Wait(context.Background())
		if len(c.ended) > 0 {
			return <-c.ended
		}
	}
}

// MakesUpAnswers keeps the judge away.
func (*roofline) MakesUpAnswers() {}

func (r *roofline) CPUSeconds(ctx context.Context) map[string]float64 {
	return r.servers.CPUSeconds(ctx)
}

func (r *roofline) Read(ctx context.Context, read *bench.Read) error {
	return r.ReadAll(ctx, []*bench.Read{read})
}

func (r *roofline) ReadAll(ctx context.Context, reads []*bench.Read) error {
	wanted := 0
	for _, read := range reads {
		if err := r.Store.Read(ctx, read); err != nil {
			return err
		}
		wanted += replyBytes + rowBytes*len(read.Found)
	}
	return r.call(readBytes*len(reads), wanted)
}

func (r *roofline) Put(context.Context, bench.Record) (uint64, error) { return 1, r.call(putBytes, 0) }
