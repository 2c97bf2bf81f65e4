package server

import (
	"cmp"
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// agreedTime is the time that certificates are judged by: the node's last present, carried forward.
type agreedTime struct {
	node   atomic.Pointer[node.Node] // once it is open
	origin atomic.Int64
}

func (a *agreedTime) now() (time.Time, bool) {
	if n := a.node.Load(); n != nil {
		if present := n.Present(); present != 0 {
			a.origin.Store(int64(present.Add(-host.Elapsed())))
		}
	}
	origin := memory.Time(a.origin.Load())
	return origin.Add(host.Elapsed()).UTC(), origin != 0
}

// reviewCertificates runs on the loop.
func (m *machine) reviewCertificates(n *node.Node) {
	redial, err := m.judge.Review()
	if n.Stop(err); redial {
		m.peers.Redial()
		m.express.Redial()
		m.copies.Redial()
	}
}

// certificatesInUse is for node.Config.
func (m *machine) certificatesInUse() (used wire.NodeCertificates) {
	if gateways := m.gateways.Load(); gateways != nil {
		used = *gateways
	}
	used.Own = m.judge.Own()
	return used
}

// followCertificates runs until ctx ends. When the files or the floor change, it ends
// the incoming connections that they rule out, and makes the outgoing ones anew.
func (m *machine) followCertificates(ctx context.Context, n *node.Node, calls *transport.Server, cfg Config) {
	logger := cfg.Node.Logger
	floor, stale := n.CertificateFloor(), 0
	warn := sync.OnceFunc(func() {
		logger.Warn("this node stays out, since its peers' certificates have expired by this machine's clock; set that clock right, or renew them")
	})
	m.judge.Follow(ctx, logger, func(changed bool) {
		if m.judge.Disputes() {
			warn()
		}
		if latest := n.CertificateFloor(); changed || latest > floor {
			floor, stale = latest, 2 // a handshake may be under way at the first look
			m.peers.Renew()
			m.express.Renew()
			m.copies.Renew()
		}
		callers := calls.Callers()
		if stale > 0 {
			stale--
			m.cutOffDisowned(callers)
		}
		m.gateways.Store(oldestGateway(callers, cfg.Gateway.TLS, cfg.Node.Address))
	})
}

func (m *machine) cutOffDisowned(callers []*transport.Caller) {
	disowned := map[string]bool{} // thousands may share a certificate
	for _, caller := range callers {
		leaf := string(caller.Chain[0].Raw)
		if _, judged := disowned[leaf]; !judged {
			disowned[leaf] = m.judge.Disowns(caller.Chain)
		}
		if disowned[leaf] {
			caller.CutOff()
		}
	}
}

// oldestGateway breaks ties by the host, so that the node's report stays the same. The node's own gateway may have no connection.
func oldestGateway(callers []*transport.Caller, inside *certs.Bundle, address string) *wire.NodeCertificates {
	oldest := new(wire.NodeCertificates)
	consider := func(chain []*x509.Certificate, address string) {
		if len(chain) == 0 || !certs.IsGateway(chain[0]) {
			return
		}
		dates := certs.DatesOf(chain[0])
		host, _, _ := net.SplitHostPort(address)
		if oldest.GatewayHost == "" || cmp.Or(cmp.Compare(dates.From, oldest.Gateway.From), cmp.Compare(host, oldest.GatewayHost)) < 0 {
			oldest.Gateway, oldest.GatewayHost = dates, host
		}
	}
	consider(inside.Chain(), address)
	for _, caller := range callers {
		consider(caller.Chain, caller.Address.String())
	}
	return oldest
}

// warnOfRefusals says why a node that has missed a raise of the floor, or a new authority, finds no peer.
func (m *machine) warnOfRefusals(logger *slog.Logger) {
	warn := sync.OnceFunc(func() {
		logger.Warn("a peer refuses this node's certificate; if that is out of date or barred, copy the latest from `lethe certs` over its files")
	})
	m.peers.Ended = func(cause error) {
		if certs.IsRefusal(cause) {
			warn()
		}
		m.judge.NoteEnd(cause)
	}
}
