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

// linger is how long a busy node lets work gather. A round of its loop costs
// about the same in wake-ups, system calls and syncs, whatever it carries.
const linger = 2 * time.Millisecond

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
	period := node.TickEvery
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	var spare []func()
	for {
		select {
		case <-m.wake:
			spare = m.runPosted(spare)
		case <-ticker.C:
			m.skew.refresh()
			n.Tick()
		}
		left := ctx.Err() != nil && n.HandOver()
		if err := n.Flush(); err != nil || left {
			return err
		}
		if wanted := n.TickPeriod(); wanted != period {
			period = wanted
			ticker.Reset(period)
		}
		if n.Busy() {
			time.Sleep(linger)
		}
	}
}
