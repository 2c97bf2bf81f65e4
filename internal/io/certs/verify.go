package certs

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrDates marks a certificate of the cluster that is not valid at the time in question.
var ErrDates = errors.New("renew the certificates with `lethe certs`, unless that time is wrong")

// A chain is a leaf, and what its holder has sent with it.
type chain []*x509.Certificate

func (m *material) verifyAt(c chain, at time.Time) error {
	options := x509.VerifyOptions{Roots: m.roots, Intermediates: x509.NewCertPool(), CurrentTime: at}
	for _, link := range c[1:] {
		options.Intermediates.AddCert(link)
	}
	_, err := c[0].Verify(options)
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return fmt.Errorf("%w; %w", err, ErrDates)
	}
	return err
}

// verifyFrom accepts a chain that is valid at the given time, or will be. A certificate
// that the authority has signed is not from the future, whatever a clock says.
func (m *material) verifyFrom(c chain, from time.Time) error {
	err := m.verifyAt(c, from)
	for _, link := range slices.Concat(c, m.authorities) {
		if err != nil && link.NotBefore.After(from) && m.verifyAt(c, link.NotBefore) == nil {
			return nil
		}
	}
	return err
}

// verifyEver leaves the dates aside.
func (m *material) verifyEver(c chain) error { return m.verifyFrom(c, c[0].NotBefore) }
