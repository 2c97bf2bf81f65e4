package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/lanternway/lethe/internal/edge/gateway"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/io/transport"
)

// nodeGatewayFlags run a gateway inside a node.
type nodeGatewayFlags struct {
	// Spares each call a hop (journal/gateway-inside.md). It needs an address, so it is off unless one is given, as `lethe dev` and the install
	// guide do. Leave it off where callers are strangers, since their input is then parsed in the process that holds the data.
	GatewayListen string       `placeholder:"HOST:PORT" help:"Also be a gateway, and serve HTTP there. It takes a quarter of --memory-mb, and at least 256."`
	GatewayTLS    string       `name:"gateway-tls" placeholder:"DIR" help:"With --tls, the gateways' directory from 'lethe certs'."`
	Serving       servingFlags `embed:""`
}

// A nodeRunner is server.Run, or does more beside it.
type nodeRunner func(context.Context, server.Config) error

// runner refuses what is wrong with the flags before the node has changed anything.
func (f *nodeGatewayFlags) runner(node listenFlags, memoryMB int64) (nodeRunner, error) {
	switch {
	case reflect.ValueOf(*f).IsZero():
		return server.Run, nil
	case f.GatewayListen == "":
		return nil, wrongUsage("a node takes a gateway's flags only with --gateway-listen")
	case (f.GatewayTLS == "") != (node.TLS == ""):
		return nil, wrongUsage("with --gateway-listen, give both --tls and --gateway-tls, or neither")
	case memoryMB < 2*minGatewayMB:
		return nil, wrongUsage("with --gateway-listen, --memory-mb must be at least %d", 2*minGatewayMB)
	}
	options, err := f.Serving.options(listenFlags{TLS: f.GatewayTLS, Insecure: node.Insecure}, f.GatewayListen)
	if err != nil {
		return nil, fmt.Errorf("the node's gateway: %w", err)
	}
	listener, err := listenForCallers(f.GatewayListen, "--gateway-listen")
	if err != nil {
		return nil, err
	}
	_ = listener.Close() // until the node is open, so that callers go elsewhere
	options.MemoryBytes = max(memoryMB/4, minGatewayMB) << 20
	return func(ctx context.Context, node server.Config) error {
		return runWithGateway(ctx, node, f.GatewayListen, options)
	}, nil
}

// gatewayHeadStart bounds how long a slow caller can put off a planned stop's hand-over.
const gatewayHeadStart = 2 * time.Second

// runWithGateway stops the gateway first, which needs the node to finish its requests.
func runWithGateway(ctx context.Context, node server.Config, address string, options gateway.Options) error {
	collectSeldom()
	ration.ShareDescriptors()
	opened := make(chan transport.Receiver, 1)
	node.MemoryBytes -= options.MemoryBytes
	node.Gateway = server.Gateway{HeapBytes: gatewayHeapBytes(options.MemoryBytes), Opened: opened}
	if options.TLS != "" {
		node.Gateway.TLS = options.Certificates[0]
	}
	options.Nodes, options.Logger = []string{node.Node.Address}, node.Node.Logger

	running, stopNode := context.WithCancelCause(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() { time.AfterFunc(gatewayHeadStart, func() { stopNode(nil) }) })()
	go func() {
		select {
		case <-ctx.Done():
			stopNode(nil)
		case handle := <-opened:
			options.Inside = &gateway.Node{ID: node.Node.ID, Shortcut: transport.Shortcut{Address: node.Node.Address, Handle: handle}}
			stopNode(serveGateway(ctx, address, "--gateway-listen", options))
		}
	}()
	if err := server.Run(running, node); err != nil || errors.Is(context.Cause(running), context.Canceled) {
		return err
	}
	return context.Cause(running)
}
