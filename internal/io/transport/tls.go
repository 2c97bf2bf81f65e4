package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const handshakeTimeout = 5 * time.Second

// secure starts TLS on a socket that was dialled, unless config is nil.
func secure(ctx context.Context, socket net.Conn, config *tls.Config) (net.Conn, error) {
	if config == nil {
		return socket, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	secured := tls.Client(socket, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
			return nil, fmt.Errorf("TLS: %w", err)
		}
		return nil, fmt.Errorf("TLS: %w; both ends need --tls, from one run of `lethe certs`", err)
	}
	return secured, nil
}

var needsTLS = wire.JSON(wire.Reply{Err: memory.Errorf(memory.Unauthenticated, "the node speaks only TLS; give the cluster's ca.crt as --tls")})

// acceptTLS is the other end of secure. It returns nil, and closes the socket, if
// the handshake fails.
func acceptTLS(ctx context.Context, socket net.Conn, config *tls.Config) *tls.Conn {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	secured := tls.Server(socket, config)
	err := secured.HandshakeContext(ctx)
	if err == nil {
		return secured
	}
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		// A client's first call is one whose reply is JSON.
		_ = socket.SetDeadline(time.Now().Add(farewell))
		_, _ = socket.Write(appendFrame(nil, 1, needsTLS))
		_, _ = io.Copy(io.Discard, socket) // closing on unread bytes would take the reply back
	}
	_ = socket.Close()
	return nil
}
