package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// CertificateFloor returns the one that the node has heard of, or zero. It is safe for concurrent use.
func (n *Node) CertificateFloor() memory.Time {
	if view := n.view.Load(); view != nil {
		return view.Map.CertificateFloor
	}
	return 0
}

// certificatesInUse is for the node's report.
func (n *Node) certificatesInUse() *wire.NodeCertificates {
	if n.cfg.Certificates == nil {
		return nil
	}
	used := n.cfg.Certificates()
	used.Floor = n.checkIn.certificateFloor
	return &used
}

// certificateFault says why no new connection to the node can succeed, if none can.
func (n *Node) certificateFault(now time.Duration) string {
	if n.cfg.Certificates == nil {
		return ""
	}
	switch own := n.cfg.Certificates().Own; {
	case own.Until < n.clock.Present(now):
		return "its certificate has expired; renew it with `lethe certs`"
	case own.From < n.CertificateFloor():
		return "its certificate is below the certificate floor; give it the latest from `lethe certs`"
	}
	return ""
}
