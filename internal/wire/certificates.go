package wire

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// RaiseCertificateFloor bars the certificates that became valid before a time. Evict lets it bar those of gateways, and of nodes that are down.
const RaiseCertificateFloor Verb = "certificates/floor" // CertificateFloor, Evict

// RenewCertificatesWithin is how long before a certificate's end the status asks for its renewal.
const RenewCertificatesWithin = 21 * 24 * time.Hour

// CertificateDates say when a certificate is valid.
type CertificateDates struct {
	From  memory.Time `json:"from"`
	Until memory.Time `json:"until"`
}

// NodeCertificates are the certificates in use at one node. It sends them from store floor 7, and they are never logged.
type NodeCertificates struct {
	Own CertificateDates `json:"own"`
	// Gateway is the oldest that a gateway's open connection has shown, and GatewayHost is where that came from.
	Gateway     CertificateDates `json:"gateway,omitzero"`
	GatewayHost string           `json:"gateway_host,omitempty"`
	// Floor is the certificate floor that a power loss would leave the node.
	Floor memory.Time `json:"floor,omitzero"`
}

// CertificateStatus is the certificate that ends first, of all that nodes and gateways use.
type CertificateStatus struct {
	Until       memory.Time `json:"until"`
	SecondsLeft int64       `json:"seconds_left"` // negative once it has ended
	UsedBy      string      `json:"used_by"`
	Floor       memory.Time `json:"floor,omitzero"`
}
