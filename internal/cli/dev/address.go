package dev

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

const loopback = "127.0.0.1"

// reservations keep a cluster's ports from other clusters, also while a process
// is down. Each is a UDP socket on the same port, which leaves TCP to the process.
type reservations []net.PacketConn

func (r *reservations) take(address string) error {
	marker, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	probe, err := net.Listen("tcp", address)
	if err != nil {
		marker.Close()
		return err
	}
	*r = append(*r, marker)
	// A child that is being started has a copy of the socket, which Close would leave listening.
	if raw, err := probe.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) })
	}
	return probe.Close()
}

// choose finds free addresses. Nodes get those of the directory's last
// run if they can, so that clients which outlived it find them again.
func (r *reservations) choose(dir string, cfg Config) (nodes, gateways []string, err error) {
	path := filepath.Join(dir, "nodes.json")
	switch data, err := os.ReadFile(path); {
	case errors.Is(err, fs.ErrNotExist):
		nodes = make([]string, cmp.Or(cfg.Nodes, 3))
	case err != nil:
		return nil, nil, err
	case json.Unmarshal(data, &nodes) != nil || len(nodes) == 0:
		return nil, nil, fmt.Errorf("%s is damaged; remove it, and give the same --nodes as before", path)
	case cfg.Nodes != 0 && len(nodes) != cfg.Nodes:
		return nil, nil, fmt.Errorf("%s holds a cluster of %d nodes, not %d; give --nodes %d, or choose another --dir", dir, len(nodes), cfg.Nodes, len(nodes))
	}
	if cfg.GatewaysInNodes {
		cfg.Gateways = len(nodes)
	}
	if gateways, err = r.consecutive(cmp.Or(cfg.Listen, loopback+":0"), cfg.Gateways); err != nil {
		return nil, nil, err
	}
	for i, old := range nodes {
		if old == "" || r.take(old) != nil {
			if nodes[i], err = r.any(loopback); err != nil {
				return nil, nil, err
			}
		}
	}
	return nodes, gateways, writeJSON(path, nodes)
}

// any takes a port below those that kernels give to outgoing connections, one of
// which could otherwise take it while its process is down. Those mostly begin at
// 32768, but at 16384 on some systems.
func (r *reservations) any(host string) (address string, err error) {
	const lowest, highest = 10000, 16384
	for range 100 {
		address = net.JoinHostPort(host, strconv.Itoa(lowest+rand.IntN(highest-lowest)))
		if err = r.take(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("found no free port: %w", err)
}

func (r *reservations) consecutive(first string, count int) ([]string, error) {
	host, portText, _ := net.SplitHostPort(first)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("--listen %q is not a host and a port, such as 127.0.0.1:7400", first)
	}
	addresses := make([]string, count)
	for i := range addresses {
		if port == 0 {
			addresses[i], err = r.any(host)
		} else {
			addresses[i] = net.JoinHostPort(host, strconv.Itoa(int(port)+i))
			err = r.take(addresses[i])
		}
		if err != nil {
			return nil, fmt.Errorf("no room for a gateway: %w; choose another --listen", err)
		}
	}
	return addresses, nil
}

func (r *reservations) release() {
	for _, marker := range *r {
		marker.Close()
	}
}
