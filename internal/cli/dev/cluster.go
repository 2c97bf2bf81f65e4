// Package dev runs a cluster of child processes on loopback. It is behind
// `lethe dev`, and lets drills and tests kill, pause and restart each process.
package dev

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/witness"
	"github.com/lanternway/lethe/internal/wire"
)

// Config describes a cluster.
type Config struct {
	Binary   string // the lethe binary; this one if empty
	Dir      string // the same directory brings the same data back
	Nodes    int    // if zero, as many as Dir holds, or three in a new one
	Gateways int
	// GatewaysInNodes has each founder be a gateway too, in place of those.
	GatewaysInNodes bool
	// Listen is the first gateway's address, and the others take the ports after
	// it. If it is empty or has port 0, they find free ports.
	Listen       string
	Lease        time.Duration // the node's default if zero; counts only at founding
	Shards       int           // likewise
	ReplaceAfter time.Duration // the node's default if zero
	Zones        int           // over which the nodes are dealt, if any

	Secure bool // TLS, with certificates made in Dir
	// SharedWitnesses leaves the nodes' witnesses in the machine's default folder, where a later run of
	// any binary finds them.
	SharedWitnesses bool

	NodeArgs    func(id wire.NodeID) []string // more flags for a node; may be nil
	GatewayArgs []string                      // more flags for every gateway
	// OnExit, if set, hears of each process that ends before Close.
	OnExit func(p *Process)
	// OnDelay, if set, hears every few seconds what keeps the cluster from serving.
	OnDelay func(obstacle error)
}

// A Cluster is a set of child processes. One that dies stays down.
type Cluster struct {
	Dir      string     // absolute
	Nodes    []*Process // Nodes[i] has id i+1
	Gateways []*Process
	// WitnessDir is the nodes' --witness-dir until Close. It is empty with SharedWitnesses.
	WitnessDir string

	config Config
	lock   io.Closer
	ports  reservations
	onExit func(*Process)
	mu     sync.Mutex // for the processes' state and the file that lists them
	closed bool
}

// Start starts a cluster and returns once it serves. ctx bounds only that wait.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	c, err := New(cfg)
	if err != nil {
		return nil, err
	}
	if err := c.Start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// New takes the directory and settles the addresses, but starts nothing.
func New(cfg Config) (_ *Cluster, err error) {
	if cfg.Nodes < 0 || cfg.Gateways < 0 {
		return nil, errors.New("--nodes and --gateways cannot be negative")
	}
	if cfg.Binary == "" {
		if cfg.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	c := &Cluster{onExit: cfg.OnExit}
	if cfg.Binary, err = filepath.Abs(cfg.Binary); err != nil {
		return nil, err
	}
	if c.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return nil, err
	}
	if c.lock, err = host.LockDir(c.Dir); err != nil {
		return nil, err
	}
	c.config = cfg
	nodes, gateways, err := c.ports.choose(c.Dir, cfg)
	if err == nil && cfg.Secure {
		_, err = certs.Make(c.Certs(""), nil)
	}
	if err == nil && !cfg.SharedWitnesses {
		c.WitnessDir, err = os.MkdirTemp(witness.DefaultFolder(), "lethe-cluster-")
	}
	if err != nil {
		c.ports.release()
		return nil, errors.Join(err, c.lock.Close())
	}
	for i, address := range nodes {
		c.Nodes = append(c.Nodes, c.newProcess(Node, i+1, address))
	}
	for _, p := range c.Nodes {
		p.Argv = []string{cfg.Binary, "node", "--id", fmt.Sprint(p.ID), "--dir", p.Dir, "--peers", c.Peers()}
		if cfg.Lease != 0 {
			p.Argv = append(p.Argv, "--lease="+cfg.Lease.String())
		}
		if cfg.Shards != 0 {
			p.Argv = append(p.Argv, fmt.Sprint("--shards=", cfg.Shards))
		}
		p.Argv = append(p.Argv, c.nodeArgs(p.ID)...)
	}
	for i, address := range gateways {
		if cfg.GatewaysInNodes {
			c.serveHTTP(c.Nodes[i], "--gateway-", address)
			continue
		}
		p := c.newProcess(Gateway, i+1, address)
		p.Argv = []string{cfg.Binary, "gateway", "--nodes", strings.Join(nodes, ",")}
		c.serveHTTP(p, "--", address)
		c.Gateways = append(c.Gateways, p)
	}
	return c, nil
}

func (c *Cluster) serveHTTP(p *Process, flagPrefix, address string) {
	p.httpAddress, p.Argv = address, slices.Concat(p.Argv, []string{flagPrefix + "listen", address}, c.config.GatewayArgs)
	if c.config.Secure {
		p.Argv = append(p.Argv, flagPrefix+"tls", c.Certs("gateway"))
	}
}

func (c *Cluster) nodeArgs(id wire.NodeID) (args []string) {
	cfg := &c.config
	if c.WitnessDir != "" {
		args = append(args, "--witness-dir="+c.WitnessDir)
	}
	if cfg.Secure {
		args = append(args, "--tls", c.Certs("node"))
	}
	if cfg.ReplaceAfter != 0 {
		args = append(args, "--replace-after="+cfg.ReplaceAfter.String())
	}
	if cfg.NodeArgs != nil {
		args = append(args, cfg.NodeArgs(id)...)
	}
	return args
}

// Join starts one more node, and returns once the cluster serves with it. No other
// method may run meanwhile. The node is not part of the directory's next run.
func (c *Cluster) Join(ctx context.Context) (*Process, error) {
	p, err := c.Spare(wire.NodeID(len(c.Nodes) + 1))
	if err != nil {
		return nil, err
	}
	return p, c.Admit(ctx, p)
}

// Spare returns a node that is yet to be admitted. Spares must be admitted in the
// order of their ids.
func (c *Cluster) Spare(id wire.NodeID) (*Process, error) {
	address, err := c.ports.any(loopback)
	if err != nil {
		return nil, err
	}
	p := c.newProcess(Node, int(id), address)
	p.Argv = []string{c.config.Binary, "node", "--join", strings.Join(c.Addresses(), ","), "--dir", p.Dir, "--listen", address}
	if zone := c.Zone(id); zone != "" {
		p.Argv = append(p.Argv, "--zone", zone)
	}
	p.Argv = append(p.Argv, c.nodeArgs(p.ID)...)
	return p, nil
}

// Admit is Join for a Spare.
func (c *Cluster) Admit(ctx context.Context, p *Process) error {
	c.mu.Lock()
	c.Nodes = append(c.Nodes, p)
	c.mu.Unlock()
	if err := p.Start(); err != nil {
		return err
	}
	return c.Ready(ctx)
}

// KeepFounders forgets the nodes that have joined, which must be down.
func (c *Cluster) KeepFounders() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Nodes = c.Nodes[:c.config.Nodes]
}

// Start starts every process that is down, and returns once the cluster serves.
func (c *Cluster) Start(ctx context.Context) error {
	for _, role := range [][]*Process{c.Nodes, c.Gateways} {
		for _, p := range role {
			if !p.Running() {
				if err := p.Start(); err != nil {
					return err
				}
			}
		}
		if err := c.Ready(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Processes returns the nodes and then the gateways.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Nodes, c.Gateways) }

// Process returns the one with a name such as "node-1" or "gateway-1", or nil.
func (c *Cluster) Process(name string) *Process {
	for _, p := range c.Processes() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// Addresses returns the nodes' addresses, for client.Options.
func (c *Cluster) Addresses() (addresses []string) {
	for _, p := range c.Nodes {
		addresses = append(addresses, p.Address)
	}
	return addresses
}

// Peers returns the value of the nodes' --peers flag.
func (c *Cluster) Peers() string {
	var peers []string
	for _, p := range c.Nodes {
		peer := fmt.Sprintf("%d=%s", p.ID, p.Address)
		if zone := c.Zone(p.ID); zone != "" {
			peer += "@" + zone
		}
		peers = append(peers, peer)
	}
	return strings.Join(peers, ",")
}

// Zone returns a node's zone, which is empty without Config.Zones.
func (c *Cluster) Zone(id wire.NodeID) string {
	if c.config.Zones == 0 {
		return ""
	}
	return fmt.Sprint("zone-", int(id-1)%c.config.Zones+1)
}

// ServingHTTP returns the gateways, or the nodes that are gateways too.
func (c *Cluster) ServingHTTP() []*Process {
	return slices.DeleteFunc(c.Processes(), func(p *Process) bool { return p.httpAddress == "" })
}

// Endpoint returns the first gateway's URL.
func (c *Cluster) Endpoint() string { return c.ServingHTTP()[0].URL() }

// Close stops every process, and leaves the data in place.
func (c *Cluster) Close() error {
	c.mu.Lock()
	again := c.closed
	c.closed = true
	c.mu.Unlock()
	if again {
		return nil
	}
	// Gateways go first and gently, to release their leases. The nodes would have
	// no one to hand over to.
	var gateways sync.WaitGroup
	for _, p := range c.Gateways {
		gateways.Go(func() { _ = p.Stop() }) // if it failed, it is down all the same
	}
	for _, p := range c.Nodes { // in turn, since a release needs most of them
		p.stopGatewayInside()
	}
	gateways.Wait()
	var err error
	for _, p := range c.Nodes {
		p.Kill()
		err = cmp.Or(err, p.ForgetWitness())
	}
	c.ports.release()
	return errors.Join(err, os.RemoveAll(c.WitnessDir), c.lock.Close())
}

// publish writes processes.json. The caller holds c.mu.
func (c *Cluster) publish() error {
	type entry struct {
		Name    string   `json:"name"`
		Role    Role     `json:"role"`
		Pid     int      `json:"pid"`
		Running bool     `json:"running"`
		Address string   `json:"address"`
		URL     string   `json:"url,omitempty"`
		Dir     string   `json:"dir"`
		Log     string   `json:"log"`
		Argv    []string `json:"argv"`
	}
	var entries []entry
	for _, p := range c.Processes() {
		if p.run != nil { // no pid 0, which to kill(1) means a whole group
			var url string
			if p.httpAddress != "" {
				url = p.URL()
			}
			entries = append(entries, entry{p.Name, p.Role, p.run.process.Pid, !p.run.ended(), p.Address, url, p.Dir, p.LogPath, p.Argv})
		}
	}
	return writeJSON(filepath.Join(c.Dir, "processes.json"), entries)
}

// writeJSON replaces a file in one step, since a script may be reading it.
func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
