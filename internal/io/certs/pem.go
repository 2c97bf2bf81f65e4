package certs

import (
	"bytes"
	"os"
)

// readPEM drops the byte order marks that Windows editors write, which hide the block that they stand before.
// A file may have several, if it was joined from others.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}
