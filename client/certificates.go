package client

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/wire"
)

// RaiseCertificateFloor bars, for good, the certificates that became valid before a time. It returns once every node
// that is up has saved that. It gets ErrConflict if a node or a gateway still uses such a certificate, or a
// node is down. With evict, only the nodes that are up count.
func (c *Client) RaiseCertificateFloor(ctx context.Context, floor time.Time, evict bool) error {
	call := wire.Call{Verb: wire.RaiseCertificateFloor, CertificateFloor: memory.TimeOf(floor), Evict: evict}
	if _, err := c.control(ctx, call); err != nil {
		return err
	}
	lacksIt := func(node NodeStatus) bool {
		return node.Certificates != nil && node.Certificates.Floor < call.CertificateFloor
	}
	for {
		status, err := c.Status(ctx)
		if err != nil {
			return memory.Errorf(ErrOutcomeUnknown, "the certificate floor is logged, but some node may not have it yet; repeat the call: %v", err)
		}
		if !slices.ContainsFunc(status.Nodes, lacksIt) {
			return nil
		}
		time.Sleep(wire.TickPeriod)
	}
}

// followCertificates leaves the connections that were made with other files, or below another floor.
func (l *link) followCertificates(ctx context.Context, bundle *certs.Bundle) {
	var floor memory.Time
	bundle.Follow(ctx, slog.New(slog.DiscardHandler), func(changed bool) {
		if latest := l.certificateFloor(); changed || latest > floor {
			floor = latest
			l.pool.Renew()
			l.bulk.Renew()
		}
	})
}

func (l *link) certificateFloor() memory.Time { return l.session.Map().CertificateFloor }
