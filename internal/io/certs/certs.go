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
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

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
	authorities chain
	roots       *x509.CertPool
	certificate []tls.Certificate
	own         chain // that certificate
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
	b := &Bundle{roots: x509.NewCertPool()}
	info, err := os.Stat(path)
	if err == nil && info.IsDir() {
		b.certificate = make([]tls.Certificate, 1)
		b.certificate[0], err = LoadKeyPair(filepath.Join(path, certificateFile), filepath.Join(path, keyFile))
		path = filepath.Join(path, authorityFile)
	}
	if err == nil {
		err = b.readAuthority(path)
	}
	if err == nil && b.certificate != nil {
		if b.own, err = x509.ParseCertificates(slices.Concat(b.certificate[0].Certificate...)); err == nil {
			err = b.verifyEver(b.own)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w; give ca.crt, or the directory node or gateway, from `lethe certs`", err)
	}
	return b, nil
}

func (b *Bundle) readAuthority(path string) (err error) {
	if b.authority, err = readPEM(path); err != nil {
		return err
	}
	for block, rest := pem.Decode(b.authority); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			b.authorities = append(b.authorities, authority)
			b.roots.AddCert(authority)
		}
	}
	if b.authorities == nil {
		return fmt.Errorf("%s holds no certificate", path)
	}
	return nil
}

// CheckExpiry judges the holder's own certificate by the machine's clock.
func (b *Bundle) CheckExpiry() error {
	if b == nil || b.own == nil {
		return nil
	}
	return b.verifyFrom(b.own, time.Now())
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
	return b.toNodes(func(c chain) error { return b.verifyFrom(c, time.Now()) })
}

func (b *Bundle) toNodes(verify func(chain) error) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: nodeName, Certificates: b.certificate,
		InsecureSkipVerify: true, // the usual check goes by the machine's clock alone, so this one takes its place
		VerifyConnection: func(state tls.ConnectionState) error {
			return cmp.Or(verify(state.PeerCertificates), state.PeerCertificates[0].VerifyHostname(nodeName))
		},
	}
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

// AsNode returns the settings that a storage node serves its metrics with.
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
