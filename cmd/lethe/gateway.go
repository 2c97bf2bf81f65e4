package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/edge/gateway"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
)

// GatewayCmd is `lethe gateway`.
type GatewayCmd struct {
	Listen string   `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Where to serve HTTP (default: ${default})."`
	Nodes  []string `required:"" placeholder:"HOST:PORT" help:"Some storage nodes. Any one that is up leads to the rest."`
	ClusterFlag
	ProtocolVersion memory.Version `placeholder:"N" help:"Run no request above this app version."`
	// Gives a version to a caller that cannot declare one; the gain was not measured. It is off because a shared gateway would
	// then pass old callers for new ones. Turn it on where a gateway is deployed with its one caller. No journal entry covers it.
	Sidecar bool   `help:"Serve one caller: a request that declares no version runs at --protocol-version."`
	Name    string `help:"What to call this process when it holds up a drain (default: its host and pid)."`
	// Lets a proxy pass its own host name; the gain was not measured. It is off because a foreign page could otherwise reach a gateway
	// by a name that it controls. Turn it on behind a proxy, without TLS. journal/bugs/foreign-page-renews-a-memory.md has a like case.
	AllowHost []string    `placeholder:"NAME" help:"Without TLS, also answer to this host name, as from a proxy."`
	MemoryMB  int64       `name:"memory-mb" default:"1024" help:"The memory that the gateway keeps within, whatever its callers send."`
	Secure    listenFlags `embed:""`
	HTTPSCert string      `name:"https-cert" and:"https" type:"path" placeholder:"FILE" help:"Show callers this certificate, in place of the one in --tls."`
	HTTPSKey  string      `name:"https-key" and:"https" type:"path" placeholder:"FILE" help:"Its private key."`
	Doors     doorFlags   `embed:""`
}

// ClusterFlag goes with a list of nodes.
type ClusterFlag struct {
	Cluster string `placeholder:"ID" help:"Take only the cluster with this id, which a gateway logs as it connects. Without it or TLS, over half of the given nodes must be members."`
}

const minGatewayMB = 256

// Validate is called by the parser.
func (c *GatewayCmd) Validate() error {
	if c.Sidecar && c.ProtocolVersion == 0 {
		return errors.New("--sidecar needs --protocol-version, the version of its caller")
	}
	if c.MemoryMB < minGatewayMB || c.MemoryMB > 1<<30 {
		return fmt.Errorf("--memory-mb must be at least %d", minGatewayMB)
	}
	return nil
}

// https returns nil for a gateway without TLS.
func (c *GatewayCmd) https() (*tls.Config, error) {
	bundle, err := c.Secure.load(access.Gateway, c.Listen)
	if err != nil {
		return nil, err
	}
	config := bundle.AsGateway()
	if c.HTTPSCert != "" {
		public, err := tls.LoadX509KeyPair(c.HTTPSCert, c.HTTPSKey)
		if err != nil {
			return nil, fmt.Errorf("--https-cert: %w", err)
		}
		config = &tls.Config{Certificates: []tls.Certificate{public}}
	}
	return config, nil
}

// Run serves until it is stopped.
func (c *GatewayCmd) Run(ctx context.Context) error {
	doors, err := c.Doors.doors()
	if err != nil {
		return err
	}
	https, err := c.https()
	if err != nil {
		return err
	}
	listener, err := arrival.Listen(c.Listen, host.Elapsed)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400) // a gateway keeps next to nothing, and would collect all the time
	}
	debug.SetMemoryLimit((c.MemoryMB - 48) << 20 * 3 / 4) // the rest is for the binary, and for bursts
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	logger.Info("gateway listening", "address", listener.Addr().String())
	return gateway.Serve(ctx, listener, gateway.Options{
		Nodes: c.Nodes, Cluster: c.Cluster, TLS: c.Secure.TLS, Process: c.Name, Version: c.ProtocolVersion, Sidecar: c.Sidecar, AllowHosts: c.AllowHost, Logger: logger,
		HTTPS: https, Doors: doors, MemoryBytes: c.MemoryMB << 20,
	})
}
