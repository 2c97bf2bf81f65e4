package certs

import (
	"bytes"
	"crypto/tls"
	"os"
)

// readPEM drops the byte order marks that Windows editors write, which hide the block that they stand before.
// A file may have several, if it was joined from others.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// LoadKeyPair reads a certificate and its key from PEM files.
func LoadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := readPEM(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := readPEM(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
