package main

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/verify/bench"
	"github.com/lanternway/lethe/internal/wire"
)

// benchVersion leaves room for an older release to be rolled out.
const benchVersion = 2

// A letheCluster is a way to run Lethe.
type letheCluster struct {
	gateways int  // which share the nodes' cores
	secure   bool // TLS on every connection, and an API key on every call
}

func (c letheCluster) start(ctx context.Context, s *servers) (to target, _ error) {
	ports, err := freePorts(replicas)
	if err != nil {
		return to, err
	}
	s.profiler = loopback + ":" + ports[0]
	cluster, err := dev.New(dev.Config{
		Binary: s.command[0], Dir: s.dir, Nodes: replicas, Gateways: c.gateways, Secure: c.secure,
		NodeArgs: func(id wire.NodeID) []string {
			args := []string{"--profile-listen", loopback + ":" + ports[id-1]}
			if s.memoryMB > 0 {
				args = append(args, "--memory-mb", "8192") // for a quick load, after which they shrink
			}
			return append(args, s.command[1:]...)
		},
	})
	if err != nil {
		return to, err
	}
	s.atClose(func() {
		for _, p := range cluster.Processes() {
			p.Kill()
		}
		cluster.Close()
	})
	for _, p := range cluster.Processes() {
		if p.Argv, err = s.confined(p.Name, s.pinned(p.Argv...)); err != nil {
			return to, err
		}
	}
	if err := cluster.Start(ctx); err != nil {
		return to, err
	}
	for _, p := range cluster.Processes() {
		s.pids[p.Name] = p.Pid()
	}
	if s.memoryMB > 0 {
		s.shrink = func() error { return shrinkNodes(ctx, cluster, s) }
	}
	if to = (target{Addresses: cluster.Addresses(), TLS: cluster.Certs("ca.crt")}); c.gateways > 0 {
		to.Endpoint = cluster.Endpoint()
	}
	if c.secure {
		to.Key, err = cluster.NewKey(ctx)
	}
	return to, err
}

// shrinkNodes restarts the nodes with three quarters of their memory. The rest is
// for the kernel, whose cache all files go through.
func shrinkNodes(ctx context.Context, cluster *dev.Cluster, s *servers) error {
	for _, p := range cluster.Nodes {
		p.Kill()
		if err := p.Start("--memory-mb", strconv.Itoa(s.memoryMB*3/4)); err != nil {
			return err
		}
		s.pids[p.Name] = p.Pid()
	}
	return cluster.Ready(ctx)
}

// lethe is Lethe through its Go client.
type lethe struct {
	*bench.Native
	servers *servers
	target
}

func (l *lethe) CPUSeconds(ctx context.Context) map[string]float64 { return l.servers.CPUSeconds(ctx) }

// letheHTTP is Lethe through a gateway.
type letheHTTP struct {
	bench.HTTP
	servers *servers
}

func (l letheHTTP) CPUSeconds(ctx context.Context) map[string]float64 {
	return l.servers.CPUSeconds(ctx)
}

func dialLethe(ctx context.Context, to target, s *servers) (bench.Store, error) {
	l := &lethe{servers: s, target: to}
	c, err := l.dial(ctx, benchVersion)
	if l.Native = (&bench.Native{Client: c, Version: benchVersion}); err != nil || to.Endpoint == "" {
		return l, err
	}
	gateway, err := remote.New(remote.Options{Endpoint: to.Endpoint, Version: benchVersion, Process: "compare"})
	return letheHTTP{bench.HTTP{Native: l.Native, Gateways: []*remote.Gateway{gateway}}, s}, err
}

// dial returns one more client, which is closed with the servers at the latest.
func (l *lethe) dial(ctx context.Context, version client.Version) (*client.Client, error) {
	process := fmt.Sprintf("compare-v%d-%d", version, os.Getpid())
	c, err := client.Dial(ctx, client.Options{Nodes: l.Addresses, Version: version, Process: process, APIKey: l.Key, TLS: l.TLS})
	if err == nil {
		l.servers.atClose(func() { c.Close() })
	}
	return c, err
}
