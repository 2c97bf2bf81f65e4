package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/wire"
)

// DevCmd is `lethe dev`.
type DevCmd struct {
	Nodes    *int           `placeholder:"3" help:"Storage nodes, which find free ports (default: as many as --dir holds, or 3)."`
	Gateways *int           `xor:"gateways" placeholder:"N" help:"Run so many gateways as processes of their own (default: each node is a gateway too)."`
	InNodes  bool           `xor:"gateways" name:"gateways-in-nodes" help:"Have each node be a gateway too, as without --gateways."`
	Dir      string         `default:"lethe-data" help:"Where data, logs and processes.json go. The same directory brings the same data back."`
	Listen   string         `default:"127.0.0.1:7400" help:"The first gateway's address; the others take the next ports."`
	Metrics  netip.AddrPort `name:"metrics-listen" placeholder:"IP:PORT" help:"Where the first node serves Prometheus metrics; the others take the next ports."`
	Founding foundingFlags  `embed:""`
	Repair   repairFlags    `embed:""`
	Purge    purgeFlags     `embed:""`
	Backup   backupKeyFlags `embed:""`
	Doors    doorFlags      `embed:""`
}

const devStartLimit = 2 * time.Minute

// Run keeps a cluster up until ctx ends.
func (d *DevCmd) Run(ctx context.Context) error {
	if err := cmp.Or(d.check(), d.Founding.check(), d.Repair.check(), d.Purge.check()); err != nil {
		return err
	}
	if _, err := d.Doors.doors(); err != nil {
		return err
	}
	if _, err := d.Backup.load(); err != nil {
		return err
	}
	var ready atomic.Bool
	starting, cancel := context.WithTimeout(ctx, devStartLimit)
	defer cancel()
	cluster, err := dev.Start(starting, dev.Config{
		SharedWitnesses: true,

		Dir: d.Dir, Nodes: *cmp.Or(d.Nodes, new(int)), Gateways: *cmp.Or(d.Gateways, new(int)), Listen: d.Listen, Lease: d.Founding.Lease, Shards: d.Founding.Shards,
		GatewaysInNodes: d.Gateways == nil, GatewayArgs: d.Doors.args(), ReplaceAfter: d.Repair.ReplaceAfter,
		NodeArgs: d.nodeArgs,
		OnDelay:  func(obstacle error) { fmt.Fprintf(os.Stderr, "Starting: %v.\n", obstacle) },
		OnExit: func(p *dev.Process) {
			if ready.Load() {
				fmt.Fprintf(os.Stderr, "%s has stopped, and stays down. Its log is %s, and processes.json has its argv.\n", p.Name, p.LogPath)
			}
		},
	})
	if err != nil {
		return err
	}
	for _, p := range cluster.Nodes {
		fmt.Printf("%-10s %s\n", p.Name, p.Address)
	}
	for _, p := range cluster.ServingHTTP() {
		fmt.Printf("%-10s %s\n", p.Name, p.URL())
	}
	fmt.Printf("%-10s %s\n", "data", cluster.Dir)
	ready.Store(true)
	fmt.Println("ready")
	<-ctx.Done()
	return cluster.Close()
}

func (d *DevCmd) check() error {
	if d.Nodes != nil && *d.Nodes < 1 {
		return wrongUsage("--nodes must be at least 1")
	}
	_, _, malformed := net.SplitHostPort(d.Listen)
	if malformed == nil && !isLoopback(d.Listen) || d.Metrics.IsValid() && !d.Metrics.Addr().IsLoopback() {
		return wrongUsage("`lethe dev` has no TLS, so it listens only on loopback; to serve a network, run `lethe node` and `lethe gateway`")
	}
	return nil
}

func (d *DevCmd) nodeArgs(id wire.NodeID) []string {
	args := append(d.Backup.args(), "--purge-within="+d.Purge.PurgeWithin.String())
	if port := int(d.Metrics.Port()); d.Metrics.IsValid() {
		if port != 0 { // or else each finds its own, and logs it
			port += int(id) - 1
		}
		args = append(args, "--metrics-listen="+net.JoinHostPort(d.Metrics.Addr().String(), strconv.Itoa(port)))
	}
	return args
}
