package ration

import "errors"

// handshakeBytes is several times what a client needs. TLS itself would keep 256 KiB for one.
const handshakeBytes = 16 << 10

var errLongHandshake = errors.New("the client's handshake is too long")

// A Handshake bounds what a client sends before TLS is established. The zero Handshake has not begun.
type Handshake struct{ left *int }

// During bounds the reads that shake makes.
func (h *Handshake) During(shake func()) {
	h.left = new(handshakeBytes)
	shake()
	h.left = nil
}

// Read makes one read from below TLS.
func (h *Handshake) Read(read func() (int, error)) (int, error) {
	if h.left == nil {
		return read()
	}
	if *h.left <= 0 {
		return 0, errLongHandshake
	}
	n, err := read()
	*h.left -= n
	return n, err
}
