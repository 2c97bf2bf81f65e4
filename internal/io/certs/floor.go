package certs

import (
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrBarred marks a certificate that is below the cluster's certificate floor.
var ErrBarred = errors.New("`lethe certs floor` has barred it; use those of the latest run of `lethe certs`")

// Heed has the Bundle refuse the certificates that became valid before a floor, which may rise at any time.
func (b *Bundle) Heed(floor func() memory.Time) {
	if b != nil {
		b.floor.Store(&floor)
	}
}

// CheckOwnFloor refuses the holder's own certificate, if it has one that is barred.
func (b *Bundle) CheckOwnFloor() error {
	if own := b.Chain(); own != nil {
		return b.checkFloor(own)
	}
	return nil
}

func (b *Bundle) checkFloor(c chain) error {
	floor := b.floor.Load()
	if floor == nil || memory.TimeOf(c[0].NotBefore) >= (*floor)() {
		return nil
	}
	return fmt.Errorf("the certificate is valid from %s, and %w", c[0].NotBefore.Format(time.RFC3339), ErrBarred)
}

// DatesOf returns a certificate's dates as the cluster compares them.
func DatesOf(leaf *x509.Certificate) wire.CertificateDates {
	return wire.CertificateDates{From: memory.TimeOf(leaf.NotBefore), Until: memory.TimeOf(leaf.NotAfter)}
}

// FloorOf returns the highest floor that bars neither of the certificates that Make has written into dir.
func FloorOf(dir string) (floor time.Time, err error) {
	for _, role := range []string{"node", "gateway"} {
		leaf := leafIn(filepath.Join(dir, role))
		if leaf == nil {
			return floor, fmt.Errorf("%s holds no certificate; give the directory that `lethe certs` has written", filepath.Join(dir, role, certificateFile))
		}
		if floor.IsZero() || leaf.NotBefore.Before(floor) {
			floor = leaf.NotBefore
		}
	}
	return floor, nil
}

// leafIn returns the certificate in a role's directory, or nil.
func leafIn(dir string) *x509.Certificate {
	text, _ := readPEM(filepath.Join(dir, certificateFile))
	if all := certificatesIn(text); all != nil {
		return all[0]
	}
	return nil
}
