package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	authorityKeyFile = "ca.key"
	authorityYears   = 20
	// Apple's systems refuse a server's certificate that lasts longer.
	certificateDays = 820
)

var hostName = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// Make writes an authority into dir, unless one is there, and new certificates
// into dir/node and dir/gateway. The gateway's is for the hosts and for loopback.
// Without hosts, it is for those of the one that it replaces. It returns when they expire.
func Make(dir string, hosts []string) (expiry time.Time, err error) {
	now := time.Now()
	expiry = now.AddDate(0, 0, certificateDays)
	from := validFrom(dir, now)
	leaf := func(name string) *x509.Certificate {
		return &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotBefore: from, NotAfter: expiry,
			KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		}
	}
	gateway := leaf(gatewayName)
	if len(hosts) == 0 {
		hosts = Hosts(dir)
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(append([]string{"localhost", "127.0.0.1", "::1"}, hosts...)))) {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			gateway.IPAddresses = append(gateway.IPAddresses, ip)
		case !hostName.MatchString(host) || strings.HasSuffix(strings.ToLower(host), ".invalid"):
			return expiry, fmt.Errorf("%q is neither a host's name nor an IP address; give no scheme or port", host)
		default:
			gateway.DNSNames = append(gateway.DNSNames, host)
		}
	}
	authority, trusted, err := loadOrMakeAuthority(dir, now)
	if err != nil {
		return expiry, err
	}
	return expiry, errors.Join(issue(filepath.Join(dir, "node"), leaf(nodeName), authority, trusted), issue(filepath.Join(dir, "gateway"), gateway, authority, trusted))
}

// validFrom allows for clocks that are a day behind. It is later than that of the
// certificates in dir whatever the clock says, so that a floor can tell them apart.
func validFrom(dir string, now time.Time) time.Time {
	from := now.AddDate(0, 0, -1).Truncate(time.Second)
	for _, role := range []string{"node", "gateway"} {
		// One that is not valid yet has never been of use, and would make its successor as useless.
		if former := leafIn(filepath.Join(dir, role)); former != nil && !from.After(former.NotBefore) && former.NotBefore.Before(now) {
			from = former.NotBefore.Add(time.Second)
		}
	}
	return from
}

// Hosts returns those that the gateway's certificate in dir is for.
func Hosts(dir string) []string { return hostsOf(leafIn(filepath.Join(dir, "gateway"))) }

// hostsOf returns none for nil.
func hostsOf(certificate *x509.Certificate) (hosts []string) {
	if certificate == nil {
		return nil
	}
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return append(hosts, slices.DeleteFunc(certificate.DNSNames, func(name string) bool { return name == gatewayName })...)
}

// loadOrMakeAuthority returns the authority that signs, and the whole of ca.crt, which may hold another.
func loadOrMakeAuthority(dir string, now time.Time) (_ *tls.Certificate, trusted []byte, err error) {
	certificatePath, keyPath := filepath.Join(dir, authorityFile), filepath.Join(dir, authorityKeyFile)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if err := refuseIssued(dir); err != nil {
			return nil, nil, err
		}
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "Lethe cluster " + rand.Text()[:8]}, NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(authorityYears, 0, 0),
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		}
		if err := sign(certificatePath, keyPath, template, nil); err != nil {
			return nil, nil, err
		}
	}
	read, err := paths{authority: certificatePath, key: keyPath}.read()
	if err == nil {
		err = errors.New("ca.crt holds no certificate")
		for _, candidate := range certificatesIn([]byte(read.authority)) {
			var authority tls.Certificate
			if authority, err = tls.X509KeyPair(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: candidate.Raw}), []byte(read.key)); err == nil {
				return &authority, []byte(read.authority), nil
			}
		}
	}
	return nil, nil, fmt.Errorf("the authority in %s: %w; for a new cluster, give an empty directory", dir, err)
}

// refuseIssued keeps a new authority from overwriting an earlier one's key, or what that has issued.
func refuseIssued(dir string) error {
	for _, name := range []string{authorityKeyFile, "node/" + keyFile, "node/" + certificateFile, "node/" + authorityFile,
		"gateway/" + keyFile, "gateway/" + certificateFile, "gateway/" + authorityFile} {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s has %s but no ca.crt; to renew, put ca.crt and ca.key back (node/ca.crt is a copy); for a new cluster, give an empty directory", dir, name)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func issue(dir string, template *x509.Certificate, authority *tls.Certificate, trusted []byte) error {
	if err := sign(filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile), template, authority); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, authorityFile), trusted, 0o644)
}

// sign writes a new key and its certificate, which signs itself if there is no authority.
func sign(certificatePath, keyPath string, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, unsigned := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	keyBytes, unencoded := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(unsigned, unencoded, os.MkdirAll(filepath.Dir(keyPath), 0o700)); err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", keyBytes, 0o600); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", certificate, 0o644)
}

func writePEM(path, kind string, content []byte, mode os.FileMode) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}), mode)
}
