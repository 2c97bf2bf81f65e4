// Package certs makes a cluster's certificates, and the TLS settings that use them.
//
// Each cluster has an authority of its own, so nothing from another can pass for
// a member. A certificate names a role and not a machine: all nodes share one, so
// a node can join or change its address without a new one.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"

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

// A Bundle is a cluster's authority and, for its own processes, a certificate. A
// nil Bundle means no TLS, and its methods return nil.
type Bundle struct {
	authority   []byte
	roots       *x509.CertPool
	certificate []tls.Certificate
}

// Load reads a role's directory, or only an authority's certificate. It returns
// nil for an empty path.
func Load(path string) (*Bundle, error) {
	if path == "" {
		return nil, nil
	}
	b := &Bundle{roots: x509.NewCertPool()}
	info, err := os.Stat(path)
	if err == nil && info.IsDir() {
		b.certificate = make([]tls.Certificate, 1)
		b.certificate[0], err = tls.LoadX509KeyPair(filepath.Join(path, certificateFile), filepath.Join(path, keyFile))
		path = filepath.Join(path, authorityFile)
	}
	if err == nil {
		b.authority, err = os.ReadFile(path)
	}
	if err == nil && !b.roots.AppendCertsFromPEM(b.authority) {
		err = fmt.Errorf("%s holds no certificate", path)
	}
	if err == nil && b.certificate != nil {
		_, err = b.certificate[0].Leaf.Verify(x509.VerifyOptions{Roots: b.roots})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; give ca.crt, or the directory node or gateway, from `lethe certs`", err)
	}
	return b, nil
}

// Standing returns what nodes will take the holder for.
func (b *Bundle) Standing() access.Standing {
	switch {
	case b == nil:
		return access.Plain
	case b.certificate == nil:
		return access.Stranger
	}
	return standingOf(b.certificate[0].Leaf)
}

// StandingOf returns what the other end of a connection has proved.
func StandingOf(state *tls.ConnectionState) access.Standing {
	switch {
	case state == nil:
		return access.Plain
	case len(state.VerifiedChains) == 0:
		return access.Stranger
	}
	return standingOf(state.VerifiedChains[0][0])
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

// ToNodes returns the settings for calling storage nodes.
func (b *Bundle) ToNodes() *tls.Config {
	if b == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: b.roots, ServerName: nodeName, Certificates: b.certificate}
}

// ToGateways returns the settings for HTTPS. A gateway may have a public certificate.
func (b *Bundle) ToGateways() *tls.Config {
	if b == nil {
		return nil
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM(b.authority)
	return &tls.Config{RootCAs: roots}
}

// AsNode returns the settings that a storage node listens with.
func (b *Bundle) AsNode() *tls.Config {
	if b == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: b.certificate, ClientCAs: b.roots, ClientAuth: tls.VerifyClientCertIfGiven,
		DynamicRecordSizingDisabled: true, // small first records help only a browser
	}
}

// AsGateway returns the settings that a gateway listens with.
func (b *Bundle) AsGateway() *tls.Config {
	if b == nil {
		return nil
	}
	return &tls.Config{Certificates: b.certificate}
}
