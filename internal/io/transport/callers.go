package transport

import (
	"crypto/x509"
	"maps"
	"net"
	"slices"
)

// A Caller is an open connection that has shown a certificate.
type Caller struct {
	Chain   []*x509.Certificate
	Address net.Addr
	CutOff  func()
}

// Callers returns those that are open now.
func (s *Server) Callers() []*Caller {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.callers))
}

// list has Callers return a connection, until unlist is called.
func (s *Server) list(socket *inbound) (unlist func()) {
	if socket.tls == nil || len(socket.tls.ConnectionState().PeerCertificates) == 0 {
		return func() {}
	}
	caller := &Caller{socket.tls.ConnectionState().PeerCertificates, socket.RemoteAddr(), socket.cutOff}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.callers[caller] = struct{}{}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.callers, caller)
	}
}
