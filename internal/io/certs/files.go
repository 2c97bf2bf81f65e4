package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

// paths are a Bundle's files. A client may have only an authority, and a public certificate has none.
type paths struct{ authority, certificate, key string }

// texts are what those files held at one reading.
type texts struct{ authority, certificate, key string }

// A material is those texts, parsed and found to fit together. It is never changed.
type material struct {
	texts
	authorities chain
	roots       *x509.CertPool
	pair        tls.Certificate // empty for a client
	own         chain           // of that pair
}

func (p paths) read() (t texts, err error) {
	read := func(path string) string {
		if path == "" || err != nil {
			return ""
		}
		var text []byte
		text, err = readPEM(path)
		return string(text)
	}
	t = texts{certificate: read(p.certificate), key: read(p.key), authority: read(p.authority)}
	return t, err
}

func (p paths) parse(t texts) (m *material, err error) {
	m = &material{texts: t, roots: x509.NewCertPool()}
	if p.certificate != "" {
		if m.pair, err = tls.X509KeyPair([]byte(t.certificate), []byte(t.key)); err != nil {
			return nil, err
		}
		if m.own, err = x509.ParseCertificates(slices.Concat(m.pair.Certificate...)); err != nil {
			return nil, err
		}
	}
	if p.authority == "" {
		return m, nil
	}
	if m.authorities = certificatesIn([]byte(t.authority)); m.authorities == nil {
		return nil, fmt.Errorf("%s holds no certificate", p.authority)
	}
	for _, authority := range m.authorities {
		m.roots.AddCert(authority)
	}
	if m.own != nil {
		err = m.verifyEver(m.own)
	}
	return m, err
}

func certificatesIn(text []byte) (all chain) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			all = append(all, certificate)
		}
	}
	return all
}

var errCutShort = errors.New("a file ends in the middle of a certificate")

// checkWhole finds what a parser passes over: a later certificate of a file that was written only in part.
func (t texts) checkWhole() error {
	for _, text := range []string{t.authority, t.certificate} {
		rest := []byte(text)
		for block := new(pem.Block); block != nil; {
			block, rest = pem.Decode(rest)
		}
		if bytes.Contains(rest, []byte("-----")) {
			return errCutShort
		}
	}
	return nil
}

// expiry is when the holder's certificate ends, or the last of its authorities if that is sooner.
func (m *material) expiry() time.Time {
	end := m.own[0].NotAfter
	if m.authorities == nil {
		return end
	}
	last := slices.MaxFunc(m.authorities, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	if last.NotAfter.Before(end) {
		return last.NotAfter
	}
	return end
}
