package main

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/metrics"
	"github.com/lanternway/lethe/internal/io/ration"
)

// serveMetrics serves for the rest of the process's life, if there is an address.
func (r *NodeRunCmd) serveMetrics(bundle *certs.Bundle, logger *slog.Logger) (*metrics.Node, error) {
	if r.MetricsListen == "" {
		return nil, nil
	}
	if bundle == nil {
		if err := r.Secure.mayExpose(r.MetricsListen, "give --tls"); err != nil {
			return nil, fmt.Errorf("--metrics-listen: %w", err)
		}
	}
	listener, err := net.Listen("tcp", r.MetricsListen)
	if err != nil {
		return nil, fmt.Errorf("--metrics-listen: %w", err)
	}
	var shown []*certs.Bundle
	if bundle != nil {
		listener, shown = tls.NewListener(listener, bundle.AsNode()), append(shown, bundle)
	}
	observed, mux := metrics.NewNode(metrics.Certificates(shown...)), http.NewServeMux()
	mux.Handle("GET /metrics", observed)
	mux.HandleFunc("GET /healthz", observed.Live)
	mux.HandleFunc("GET /readyz", observed.Ready)
	server := &http.Server{
		Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ConnState: ration.KeepNewest(), ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	logger.Info("serving metrics", "address", listener.Addr().String())
	go func() { _ = server.Serve(listener) }()
	return observed, nil
}
