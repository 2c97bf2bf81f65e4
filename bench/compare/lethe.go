package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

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
	gateways  int  // which share the nodes' cores
	unhurried bool // the Go client lets its puts wait
	inside    bool // each node is a gateway
}

func (c letheCluster) start(ctx context.Context, s *servers) (to target, _ error) {
	ports, err := freePorts(replicas)
	if err != nil {
		return to, err
	}
	s.profiler = loopback + ":" + ports[0]
	shards := 0 // the default
	if s.day {
		shards = customerReplicas
	}
	cluster, err := dev.New(dev.Config{
		Shards: shards,
		Binary: s.command[0], Dir: s.dir, Nodes: replicas, Gateways: c.gateways, GatewaysInNodes: c.inside, Secure: s.secure,
		NodeArgs: func(id wire.NodeID) []string {
			return append([]string{"--profile-listen", loopback + ":" + ports[id-1]}, s.command[1:]...)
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
	s.nodes = cluster
	var endpoints []string
	for _, p := range cluster.ServingHTTP() {
		endpoints = append(endpoints, p.URL())
	}
	to = target{Addresses: cluster.Addresses(), Endpoint: strings.Join(endpoints, ","), TLS: cluster.Certs("ca.crt"), Unhurried: c.unhurried}
	if s.secure {
		to.Key, err = cluster.NewKey(ctx)
	}
	return to, err
}

// nodeMB returns the nodes' --memory-mb. Under a limit it is three quarters of that,
// from their first restart on. The rest is for the kernel, and its cache of files.
func (s *servers) nodeMB() int {
	if s.memoryMB > 0 {
		return s.memoryMB * 3 / 4
	}
	mb := 1024 // the default
	if given := regexp.MustCompile(`--memory-mb[ =](\d+)`).FindStringSubmatch(strings.Join(s.command, " ")); given != nil {
		mb, _ = strconv.Atoi(given[1])
	}
	return mb
}

// restartNodes kills all nodes at once, and returns when they serve again.
func (s *servers) restartNodes(ctx context.Context) error {
	// Nodes that all die before they have noted their last increments copy their shards to the target again. That is no part of a day.
	if _, err := os.Stat(s.backups()); err == nil {
		time.Sleep(12 * time.Second)
	}
	for _, p := range s.nodes.Nodes {
		p.Kill()
	}
	for _, p := range s.nodes.Nodes {
		if err := p.Start(append([]string{"--memory-mb", strconv.Itoa(s.nodeMB())}, s.nodeFlags...)...); err != nil {
			return err
		}
		s.pids[p.Name] = p.Pid()
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	err := s.nodes.Ready(ctx)
	s.restarted = time.Now()
	return err
}

// lethe is Lethe through its Go client.
type lethe struct {
	*bench.Native
	servers *servers
	target
	receipt atomic.Pointer[string] // of a day's last erase
}

func (l *lethe) CPUSeconds(ctx context.Context) map[string]float64 { return l.servers.CPUSeconds(ctx) }

// leaders returns how many shards each node leads, as "20+21+21". It is empty for a peer.
func (t *trial) leaders(ctx context.Context) string {
	l, ok := t.store.(*lethe)
	if !ok {
		return ""
	}
	status, err := l.Client.Status(ctx)
	if err != nil {
		return "unknown"
	}
	led := map[wire.NodeID]int{}
	for _, shard := range status.Shards {
		led[shard.Leader]++
	}
	var counts []string
	for _, node := range status.Nodes {
		counts = append(counts, strconv.Itoa(led[node.ID]))
	}
	return strings.Join(counts, "+")
}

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
	if l.Native = (&bench.Native{Client: c, Version: benchVersion, Unhurried: to.Unhurried}); err != nil || to.Endpoint == "" {
		return l, err
	}
	overHTTP := bench.HTTP{Native: l.Native}
	for endpoint := range strings.SplitSeq(to.Endpoint, ",") {
		gateway, err := remote.New(remote.Options{Endpoint: endpoint, Version: benchVersion, Process: "compare", APIKey: to.Key, TLS: to.TLS})
		if err != nil {
			return nil, err
		}
		overHTTP.Gateways = append(overHTTP.Gateways, gateway)
	}
	return letheHTTP{overHTTP, s}, nil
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
