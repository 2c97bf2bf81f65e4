package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/edge/gateway"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/host"
)

// GatewayCmd is `lethe gateway`.
type GatewayCmd struct {
	Listen string   `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Where to serve HTTP (default: ${default})."`
	Nodes  []string `required:"" placeholder:"HOST:PORT" help:"Some storage nodes. Any one that is up leads to the rest."`
	ClusterFlag
	// Gives a version to a caller that cannot declare one; the gain was not measured. It is off because a shared gateway would
	// then pass old callers for new ones. Turn it on where a gateway is deployed with its one caller. No journal entry covers it.
	Sidecar  bool         `help:"Serve one caller: a request that declares no version runs at --protocol-version."`
	Name     string       `help:"What to call this process when it holds up a drain (default: its host and pid)."`
	MemoryMB int64        `name:"memory-mb" default:"1024" help:"The memory that the gateway keeps within, whatever its callers send."`
	Secure   listenFlags  `embed:""`
	Serving  servingFlags `embed:""`
}

// servingFlags are for any gateway, also inside a node.
type servingFlags struct {
	ProtocolVersion memory.Version `placeholder:"N" help:"Run no request above this app version."`
	// Lets a proxy pass its own host name; the gain was not measured. It is off because a foreign page could otherwise reach a gateway
	// by a name that it controls. Turn it on behind a proxy, without TLS. journal/bugs/foreign-page-renews-a-memory.md has a like case.
	AllowHost []string  `placeholder:"NAME" help:"Without TLS, also answer to this host name, as from a proxy."`
	HTTPSCert string    `name:"https-cert" and:"https" type:"path" placeholder:"FILE" help:"Show callers this certificate, in place of the one in --tls."`
	HTTPSKey  string    `name:"https-key" and:"https" type:"path" placeholder:"FILE" help:"Its private key."`
	Doors     doorFlags `embed:""`
}

// ClusterFlag goes with a list of nodes.
type ClusterFlag struct {
	Cluster string `placeholder:"ID" help:"Take only the cluster with this id, which a gateway logs as it connects. Without it or TLS, all the given nodes must be members."`
}

// wayBy leads to the cluster by the nodes, or without any by the gateway.
func (f ClusterFlag) wayBy(nodes []string, endpoint string) client.Options {
	if len(nodes) == 0 {
		return client.Options{Endpoint: endpoint, Cluster: f.Cluster}
	}
	return client.Options{Nodes: nodes, Cluster: f.Cluster}
}

const minGatewayMB = 256

// Validate is called by the parser.
func (c *GatewayCmd) Validate() error {
	if c.Sidecar && c.Serving.ProtocolVersion == 0 {
		return errors.New("--sidecar needs --protocol-version, the version of its caller")
	}
	if c.MemoryMB < minGatewayMB || c.MemoryMB > 1<<30 {
		return fmt.Errorf("--memory-mb must be at least %d", minGatewayMB)
	}
	return nil
}

func (f *servingFlags) options(secure listenFlags, address string) (options gateway.Options, err error) {
	options = gateway.Options{TLS: secure.TLS, Version: f.ProtocolVersion, AllowHosts: f.AllowHost}
	if options.Doors, err = f.Doors.doors(); err != nil {
		return options, err
	}
	bundle, err := secure.load(access.Gateway, address)
	if err != nil {
		return options, err
	}
	if bundle != nil {
		options.HTTPS, options.Certificates = bundle.AsGateway(), []*certs.Bundle{bundle}
	}
	if f.HTTPSCert != "" {
		public, err := certs.LoadPublic(f.HTTPSCert, f.HTTPSKey)
		if err != nil {
			return options, fmt.Errorf("--https-cert: %w", err)
		}
		options.HTTPS, options.Certificates = public.AsGateway(), append(options.Certificates, public)
	}
	return options, nil
}

// Run serves until it is stopped.
func (c *GatewayCmd) Run(ctx context.Context) error {
	options, err := c.Serving.options(c.Secure, c.Listen)
	if err != nil {
		return err
	}
	options.Nodes, options.Cluster, options.Process, options.Sidecar = c.Nodes, c.Cluster, c.Name, c.Sidecar
	options.MemoryBytes, options.Logger = c.MemoryMB<<20, slog.New(slog.NewTextHandler(os.Stderr, nil))
	const binaryBytes = 48 << 20
	collectSeldom()
	debug.SetMemoryLimit(gatewayHeapBytes(options.MemoryBytes - binaryBytes))
	return serveGateway(ctx, c.Listen, "--listen", options)
}

// gatewayHeapBytes leaves room for bursts.
func gatewayHeapBytes(memoryBytes int64) int64 { return memoryBytes * 3 / 4 }

// collectSeldom is for a gateway, which keeps next to nothing of what it allocates, and would collect all the time.
func collectSeldom() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}

func listenForCallers(address, flag string) (*arrival.Listener, error) {
	listener, err := arrival.Listen(address, host.Elapsed)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with %s", err, flag)
	}
	return listener, nil
}

func serveGateway(ctx context.Context, address, flag string, options gateway.Options) error {
	listener, err := listenForCallers(address, flag)
	if err != nil {
		return err
	}
	options.Logger.Info("gateway listening", "address", listener.Addr().String())
	return gateway.Serve(ctx, listener, options)
}
