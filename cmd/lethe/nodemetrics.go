package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/lanternway/lethe/internal/metrics"
)

// serveMetrics serves for the rest of the process's life, if there is an address.
func (r *NodeRunCmd) serveMetrics(logger *slog.Logger) (*metrics.Node, error) {
	if r.MetricsListen == "" {
		return nil, nil
	}
	listener, err := net.Listen("tcp", r.MetricsListen)
	if err != nil {
		return nil, fmt.Errorf("--metrics-listen: %w", err)
	}
	observed, mux := metrics.NewNode(), http.NewServeMux()
	mux.Handle("GET /metrics", observed)
	server := &http.Server{
		Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	logger.Info("serving metrics", "address", listener.Addr().String())
	go func() { _ = server.Serve(listener) }()
	return observed, nil
}
