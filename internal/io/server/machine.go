package server

import (
	"context"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A machine is the real node.Host.
type machine struct {
	peers *transport.Pool
	via   map[wire.NodeID]string
	skew  clockSkew

	mu     sync.Mutex
	posted []func()
	wake   chan struct{} // holds a token whenever posted is not empty
}

func newMachine(faults Faults) *machine {
	m := &machine{peers: transport.NewPool(), via: faults.Via, skew: clockSkew{file: faults.ClockFile}, wake: make(chan struct{}, 1)}
	m.skew.refresh()
	return m
}

func (*machine) Elapsed() time.Duration { return host.Elapsed() }
func (m *machine) Wall() memory.Time    { return host.Wall().Add(m.skew.offset()) }
func (*machine) Random(b []byte)        { host.Random(b) }
func (*machine) Go(f func())            { go f() }

func (m *machine) Send(to wire.NodeID, address string, frame []byte) {
	if detour, ok := m.via[to]; ok {
		address = detour
	}
	m.peers.Send(address, frame)
}

func (m *machine) Post(f func()) {
	m.mu.Lock()
	m.posted = append(m.posted, f)
	m.mu.Unlock()
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// runPosted runs all that has been posted, and returns their slice for the next
// call. The busier the node, the longer the burst that one Flush serves.
func (m *machine) runPosted(spare []func()) []func() {
	m.mu.Lock()
	burst := m.posted
	m.posted = spare
	m.mu.Unlock()
	for _, f := range burst {
		f()
	}
	clear(burst)
	return burst[:0]
}

// loop drives the node until it fails or, once ctx has ended, has handed over.
func (m *machine) loop(ctx context.Context, n *node.Node) error {
	var armedFor time.Duration
	tick := func() {
		armedFor = 0
		m.skew.refresh()
		n.Tick()
	}
	alarm, err := newAlarm(func() { m.Post(tick) })
	if err != nil {
		return err
	}
	defer alarm.stop()
	defer context.AfterFunc(ctx, func() { m.Post(tick) })()
	for spare := []func(){}; ; {
		<-m.wake
		spare = m.runPosted(spare)
		left := ctx.Err() != nil && n.HandOver()
		if err := n.Flush(); err != nil || left {
			return err
		}
		if at := n.NextTick(); at != armedFor {
			armedFor = at
			alarm.set(at - host.Elapsed())
		}
	}
}
