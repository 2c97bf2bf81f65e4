// Package certs makes a cluster's certificates, and the TLS settings that use them.
//
// Each cluster has an authority of its own, so nothing from another can pass for
// a member. A certificate names a role and not a machine: all nodes share one, so
// a node can join or change its address without a new one.
package certs

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
)

// The files of a role's directory, named as Kubernetes names them.
const (
	authorityFile   = "ca.crt"
	certificateFile = "tls.crt"
	keyFile         = "tls.key"
)

// The roles' names, in a domain that is reserved never to exist.
const (
	nodeName    = "node.lethe.invalid"
	gatewayName = "gateway.lethe.invalid"
)

// A Bundle is a cluster's authorities and, for its own processes, a certificate. The settings
// that it returns follow each Reload. A nil Bundle means no TLS, and those are then nil.
type Bundle struct {
	paths    paths
	current  atomic.Pointer[material]
	floor    atomic.Pointer[func() memory.Time]
	refusal  atomic.Pointer[error]
	lastRead texts
}

// Load reads a role's directory, or only an authority's certificate. It returns
// nil for an empty path.
func Load(path string) (*Bundle, error) {
	b, err := LoadUndated(path)
	if err == nil {
		err = b.CheckExpiry()
	}
	return b, err
}

// LoadUndated is Load for a storage node, which does not trust its machine's clock.
func LoadUndated(path string) (*Bundle, error) {
	if path == "" {
		return nil, nil
	}
	files := paths{authority: path}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		files = paths{filepath.Join(path, authorityFile), filepath.Join(path, certificateFile), filepath.Join(path, keyFile)}
	}
	b, err := load(files)
	if err != nil {
		return nil, fmt.Errorf("%w; give ca.crt, or the directory node or gateway, from `lethe certs`", err)
	}
	return b, nil
}

// LoadPublic reads a certificate that a gateway shows its callers, from any authority.
func LoadPublic(certificatePath, keyPath string) (*Bundle, error) {
	return load(paths{certificate: certificatePath, key: keyPath})
}

func load(files paths) (*Bundle, error) {
	read, err := files.read()
	if err != nil {
		return nil, err
	}
	m, err := files.parse(read)
	if err != nil {
		return nil, err
	}
	b := &Bundle{paths: files}
	b.current.Store(m)
	return b, nil
}

// CheckExpiry judges the holder's own certificate by the machine's clock.
func (b *Bundle) CheckExpiry() error {
	if b == nil {
		return nil
	}
	m := b.current.Load()
	if m.own == nil {
		return nil
	}
	return m.verifyFrom(m.own, time.Now())
}

// Chain returns the holder's certificates, or nil if it has none.
func (b *Bundle) Chain() []*x509.Certificate {
	if b == nil {
		return nil
	}
	return b.current.Load().own
}

// Expiry returns when the holder's certificate ends, or zero if it has none.
func (b *Bundle) Expiry() time.Time {
	if m := b.current.Load(); m.own != nil {
		return m.expiry()
	}
	return time.Time{}
}

// Role names the holder in logs and metrics.
func (b *Bundle) Role() string {
	switch {
	case b.paths.authority == "":
		return "https"
	case b.Standing() == access.Node:
		return "node"
	case b.Standing() == access.Gateway:
		return "gateway"
	}
	return "client"
}

// Standing returns what nodes will take the holder for.
func (b *Bundle) Standing() access.Standing {
	switch {
	case b == nil:
		return access.Plain
	case b.paths.certificate == "":
		return access.Stranger
	}
	return standingOf(b.current.Load().own[0])
}

func standingOf(leaf *x509.Certificate) access.Standing {
	switch {
	case slices.Contains(leaf.DNSNames, nodeName):
		return access.Node
	case slices.Contains(leaf.DNSNames, gatewayName):
		return access.Gateway
	}
	return access.Stranger
}

// ToNodes returns the settings for calling storage nodes. A caller has only its
// machine's clock, by which their certificate must not have expired.
func (b *Bundle) ToNodes() *tls.Config {
	if b == nil {
		return nil
	}
	return b.toNodes(func(c chain) error { return b.current.Load().verifyFrom(c, time.Now()) })
}

func (b *Bundle) toNodes(verify func(chain) error) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: nodeName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &b.current.Load().pair, nil },
		InsecureSkipVerify:   true, // the usual check goes by the machine's clock alone, so this one takes its place
		VerifyConnection: func(state tls.ConnectionState) error {
			return cmp.Or(verify(state.PeerCertificates), b.checkFloor(state.PeerCertificates), state.PeerCertificates[0].VerifyHostname(nodeName))
		},
	}
}

// ToGateways returns the settings for HTTPS, with the authorities of this moment. A gateway may have a public certificate.
func (b *Bundle) ToGateways() *tls.Config {
	if b == nil {
		return nil
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM([]byte(b.current.Load().authority))
	return &tls.Config{RootCAs: roots}
}

// AsNode returns the settings that a storage node serves its metrics with.
func (b *Bundle) AsNode() *tls.Config {
	if b == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, GetCertificate: b.certificate,
		DynamicRecordSizingDisabled: true, // small first records help only a browser
	}
}

// AsGateway returns the settings that a gateway listens with.
func (b *Bundle) AsGateway() *tls.Config {
	if b == nil {
		return nil
	}
	return &tls.Config{GetCertificate: b.certificate}
}

func (b *Bundle) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &b.current.Load().pair, nil
}
