package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/loop"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A machine is the real node.Host.
type machine struct {
	*turns
	crew
	peers    *transport.Pool
	copies   *transport.Pool // so that no mail waits behind a snapshot
	express  *transport.Pool // and no heartbeat behind appends
	via      map[wire.NodeID]string
	skew     clockSkew
	agreed   agreedTime
	judge    *certs.Judge
	gateways atomic.Pointer[wire.NodeCertificates] // only what concerns them
}

func newMachine(l *loop.Loop, store *disk.Store, faults Faults, bundle *certs.Bundle) *machine {
	m := &machine{turns: newTurns(l, store), peers: transport.NewPool(), copies: transport.NewPool(), express: transport.NewPool(), via: faults.Via, skew: clockSkew{file: faults.ClockFile}}
	m.skew.refresh()
	m.judge = bundle.NewJudge(func() time.Time { return m.Wall().UTC() }, m.agreed.now)
	m.peers.TLS = m.judge.ToNodes()
	m.peers.Lost = m.connectionEnded
	m.copies.TLS, m.express.TLS = m.peers.TLS, m.peers.TLS
	return m
}

func (*machine) Elapsed() time.Duration          { return host.Elapsed() }
func (*machine) ElapsedUnderLock() time.Duration { return host.Elapsed() }
func (m *machine) Wall() memory.Time             { return host.Wall().Add(m.skew.offset()) }
func (*machine) Random(b []byte)                 { host.Random(b) }

func (m *machine) Send(to wire.NodeID, address string, frame []byte) {
	m.peers.Send(cmp.Or(m.via[to], address), frame)
}

func (m *machine) connectionEnded(dialled string) {
	if n := m.agreed.node.Load(); n != nil {
		n.ConnectionEnded(func(id wire.NodeID, address string) bool { return cmp.Or(m.via[id], address) == dialled })
	}
}

func (m *machine) SendExpress(to wire.NodeID, address string, frame []byte) {
	m.express.Send(cmp.Or(m.via[to], address), frame)
}

func (m *machine) Call(to wire.NodeID, address string, frame []byte, done func([]byte, error)) {
	m.copies.Call(cmp.Or(m.via[to], address), frame, done)
}

// loop drives the node until it fails or, once ctx has ended, has handed over.
func (m *machine) loop(ctx context.Context, n *node.Node) error {
	m.agreed.node.Store(n)
	return m.drive(ctx, n, func() {
		m.skew.refresh()
		m.reviewCertificates(n)
	})
}
