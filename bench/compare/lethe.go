package main

import (
	"context"
	"strconv"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/bench"
	"github.com/lanternway/lethe/internal/dev"
	"github.com/lanternway/lethe/internal/remote"
	"github.com/lanternway/lethe/internal/wire"
)

// benchVersion leaves room for an older release to be rolled out.
const benchVersion = 2

// lethe is Lethe through its Go client.
type lethe struct {
	*bench.Native
	servers  *servers
	cluster  *dev.Cluster
	key      string
	profiler string // the first node's address for profiles
}

func (l *lethe) CPUSeconds(ctx context.Context) map[string]float64 { return l.servers.CPUSeconds(ctx) }

func startLethe(ctx context.Context, s *servers) (bench.Store, error) {
	return startCluster(ctx, s, 0, false)
}

// startLetheTLS has TLS on every connection, and an API key on every call.
func startLetheTLS(ctx context.Context, s *servers) (bench.Store, error) {
	return startCluster(ctx, s, 0, true)
}

func startCluster(ctx context.Context, s *servers, gateways int, secure bool) (*lethe, error) {
	ports, err := freePorts(replicas)
	if err != nil {
		return nil, err
	}
	cluster, err := dev.New(dev.Config{
		Binary: s.command[0], Dir: s.dir, Nodes: replicas, Gateways: gateways, Secure: secure,
		NodeArgs: func(id wire.NodeID) []string {
			args := append([]string{"--profile-listen", loopback + ":" + ports[id-1]}, s.command[1:]...)
			if s.memoryMB > 0 {
				args = append(args, "--memory-mb", strconv.Itoa(s.memoryMB))
			}
			return args
		},
	})
	if err != nil {
		return nil, err
	}
	s.atClose(func() {
		for _, p := range cluster.Processes() {
			p.Kill()
		}
		cluster.Close()
	})
	for _, p := range cluster.Processes() {
		p.Argv = s.pinned(p.Argv...)
	}
	if err := cluster.Start(ctx); err != nil {
		return nil, err
	}
	for _, p := range cluster.Processes() {
		s.pids[p.Name] = p.Pid()
	}
	l := &lethe{servers: s, cluster: cluster, profiler: loopback + ":" + ports[0]}
	if secure {
		if l.key, err = cluster.NewKey(ctx); err != nil {
			return nil, err
		}
	}
	c, err := l.dial(ctx, benchVersion)
	l.Native = &bench.Native{Client: c, Version: benchVersion}
	return l, err
}

// dial returns one more client, which is closed with the servers at the latest.
func (l *lethe) dial(ctx context.Context, version client.Version) (*client.Client, error) {
	process := "compare-v" + strconv.Itoa(int(version))
	c, err := client.Dial(ctx, client.Options{Nodes: l.cluster.Addresses(), Version: version, Process: process, APIKey: l.key, TLS: l.cluster.Certs("ca.crt")})
	if err == nil {
		l.servers.atClose(func() { c.Close() })
	}
	return c, err
}

// letheHTTP is Lethe through one gateway, which shares the nodes' cores.
type letheHTTP struct {
	bench.HTTP
	servers *servers
}

func (l letheHTTP) CPUSeconds(ctx context.Context) map[string]float64 {
	return l.servers.CPUSeconds(ctx)
}

func startLetheHTTP(ctx context.Context, s *servers) (bench.Store, error) {
	l, err := startCluster(ctx, s, 1, false)
	if err != nil {
		return nil, err
	}
	gateway, err := remote.New(remote.Options{Endpoint: l.cluster.Endpoint(), Version: l.Version, Process: "compare"})
	return letheHTTP{bench.HTTP{Native: l.Native, Gateways: []*remote.Gateway{gateway}}, s}, err
}
