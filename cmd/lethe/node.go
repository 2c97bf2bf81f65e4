package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/io/join"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// NodeCmd is `lethe node`.
type NodeCmd struct {
	Run              NodeRunCmd          `cmd:"" default:"withargs" help:"Run a storage node. The word run may be left out."`
	Status           NodeStatusCmd       `cmd:"" help:"Ask each node how it is. Works without the control group."`
	CanStop          NodeCanStopCmd      `cmd:"" help:"Succeed only if the cluster can do without a node just now."`
	Drain            NodeDrainCmd        `cmd:"" help:"Move all of a node's replicas to other nodes."`
	Remove           NodeRemoveCmd       `cmd:"" help:"Drain a node, running or not, and then bar it for ever."`
	LeaderZone       LeaderZoneCmd       `cmd:"" help:"Keep the shards' leaders in one zone, near the callers."`
	DeclareLost      DeclareLostCmd      `cmd:"" help:"Tell the surviving nodes that one will never return."`
	DeclareDestroyed DeclareDestroyedCmd `cmd:"" help:"Vouch that a lost, removed or replaced node's disk is gone, so that receipts stop waiting for it."`
	AcceptTime       AcceptTimeCmd       `cmd:"" help:"Vouch for the time, after the whole cluster was stopped for over an hour."`
	Discard          NodeDiscardCmd      `cmd:"" help:"Delete a stopped node's damaged store, so that it rebuilds from its peers."`
}

// Help shows the usual way to run a node.
func (NodeCmd) Help() string {
	return "To found a cluster: lethe node --id ID --dir DIR --peers ID=HOST:PORT[@ZONE],...\n\n" +
		"To add a node: lethe node --join HOST:PORT --dir DIR --listen HOST:PORT\n\n`lethe node run --help` lists its flags."
}

// NodeRunCmd is `lethe node run`.
type NodeRunCmd struct {
	ID       wire.NodeID      `help:"This node's id in --peers. With --join, the member whose place it takes."`
	Dir      string           `required:"" help:"The data directory. If it is empty, the node rebuilds from its peers."`
	Peers    peers            `env:"LETHE_PEERS" placeholder:"ID=HOST:PORT[@ZONE],..." help:"All founding nodes. Give each of them the same list."`
	Joining  joinFlags        `embed:""`
	Listen   string           `placeholder:"HOST:PORT" help:"Where to listen (default: this node's address in --peers)."`
	Secure   listenFlags      `embed:""`
	Founding foundingFlags    `embed:""`
	Backup   backupKeyFlags   `embed:""`
	Repair   repairFlags      `embed:""`
	Gateway  nodeGatewayFlags `embed:"" group:"As a gateway"`

	MemoryMB int64      `name:"memory-mb" default:"1024" help:"The memory that the node keeps within, whatever the size of its data."`
	ShardMB  uint32     `name:"shard-mb" placeholder:"N" help:"The size on disk above which a shard that this node leads splits (default: a 64th of the disk, from 512 to 4096)."`
	Purge    purgeFlags `embed:""`
	// With this, no leader relies on its clock's rate to know that it still leads. That gain was not measured. It is off because
	// read p99 then stayed within 10 ms only up to 596-1,418 turns/s, against 4,032-8,025 with leases (journal/leader-leases.md).
	// Turn it on where a machine's clock can stand still or run far too slowly while the node goes on.
	QuorumReads bool          `help:"Confirm every read with a quorum rather than a leader lease."`
	LogEntries  uint32        `placeholder:"N" help:"The most log entries that a group keeps for replicas that lag (default: as many as are cheaper than a snapshot)."`
	DigestEvery time.Duration `placeholder:"DURATION" help:"How often replicas compare their state (default: 1h). A node of over 7 GB takes longer in proportion."`
	WitnessDir  string        `placeholder:"DIR" help:"Where the sync counter is kept, outside --dir (default: /dev/shm, or the temporary directory)."`
	// Spares one command after a long stop of the whole cluster. It is off because one start with the clocks ahead then
	// expires memories for good (journal/leaps-of-the-clocks.md). Turn it on where the data does not matter, as `lethe dev` does.
	TrustClocks bool `help:"Take the clocks' time at a start, however long the cluster seems to have been stopped."`
	// Gives alerts and probes; that gain was not measured. It is off because the port takes no key, and counting takes 1.1 to 1.2%
	// of the CPU (docs/operate/monitoring.md). Turn it on in production, on a private network. See journal/bugs/metrics-port-takes-descriptors.md.
	MetricsListen string `placeholder:"HOST:PORT" help:"Serve Prometheus metrics there, at /metrics, with the probes /healthz and /readyz; with --tls, over HTTPS."`
	// Shows where CPU and memory go, as in journal/speed.md; that gain was not measured. It is off because the port takes no key,
	// and a profile slows the node. Turn it on while you look into one node's speed.
	ProfileListen string `placeholder:"HOST:PORT" help:"Serve Go's profiles there, under /debug/pprof/."`

	ClockFile string                 `hidden:"" help:"For drills: a file with an offset for the wall clock, such as -500ms."`
	Via       map[wire.NodeID]string `hidden:"" help:"For drills: ID=ADDRESS sends that peer's mail through a relay."`
}

// foundingFlags count only at a cluster's first start.
type foundingFlags struct {
	Lease  time.Duration `default:"10s" help:"How long a silent process keeps its lease. Set at a cluster's first start."`
	Shards int           `placeholder:"N" help:"Shards (default: 4 for each node). Set at a cluster's first start."`
}

const (
	shardsPerNode = 4
	minMemoryMB   = 64
	minLease      = 4 * wire.TickPeriod
)

func (f foundingFlags) check() error {
	switch {
	case f.Lease < minLease:
		return wrongUsage("--lease must be at least %v", minLease)
	case f.Shards < 0 || f.Shards > wire.MaxShards:
		return wrongUsage("--shards must be from 1 to %d", wire.MaxShards)
	}
	return nil
}

type purgeFlags struct {
	PurgeWithin time.Duration `default:"24h" help:"How soon erased and expired bytes leave a node's files. Give every node the same."`
}

func (f purgeFlags) check() error {
	if f.PurgeWithin < time.Second {
		return wrongUsage("--purge-within must be at least 1s")
	}
	return nil
}

// Run serves until ctx ends or the node fails.
func (r *NodeRunCmd) Run(ctx context.Context) error {
	if err := cmp.Or(r.Founding.check(), r.Repair.check(), r.Purge.check()); err != nil {
		return err
	}
	switch {
	case r.Dir == "":
		return wrongUsage("--dir is empty")
	case r.MemoryMB < minMemoryMB || r.MemoryMB > 1<<30:
		return wrongUsage("--memory-mb must be at least %d", minMemoryMB)
	case r.DigestEvery < 0:
		return wrongUsage("--digest-every must be positive")
	}
	founder, _ := r.Peers.member(r.ID) // membership says what is wrong with these
	bundle, err := r.Secure.load(access.Node, cmp.Or(r.Listen, founder.Address))
	if err := cmp.Or(err, r.Secure.mayExpose(r.ProfileListen, "give --profile-listen a loopback address")); err != nil {
		return err
	}
	backupKeys, err := r.Backup.load()
	if err != nil {
		return err
	}
	run, err := r.Gateway.runner(r.Secure, r.MemoryMB)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	if err := bundle.CheckExpiry(); err != nil && len(r.Peers) == 1 && r.Joining.Join == nil {
		return fmt.Errorf("--tls: %w", err) // it has no other clock
	} else if err != nil {
		logger.Warn("by this machine's clock the certificate has expired; the time of the other nodes decides", "cause", err)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	self, joined, err := r.membership(ctx, stop, logger)
	if errors.Is(err, context.Canceled) {
		return nil // a planned stop
	}
	if err != nil {
		return err
	}
	if err := serveProfiles(r.ProfileListen); err != nil {
		return err
	}
	observed, err := r.serveMetrics(bundle, logger)
	if err != nil {
		return err
	}
	err = run(ctx, server.Config{
		Node: node.Config{
			ID:           self.ID,
			Founders:     r.Peers,
			FoundAfter:   node.FoundAfter,
			Address:      self.Address,
			Contacts:     joined.Contacts,
			Seeds:        r.Joining.Join,
			ClusterID:    joined.Cluster,
			ReplaceAfter: r.Repair.ReplaceAfter,
			Shards:       cmp.Or(r.Founding.Shards, shardsPerNode*len(r.Peers)),
			LeasePeriod:  r.Founding.Lease,
			StoreVersion: memory.StoreVersion,
			ShardBytes:   uint64(r.ShardMB) << 20,
			QuorumReads:  r.QuorumReads,
			TrustClocks:  r.TrustClocks,
			LogEntries:   int(r.LogEntries),
			DigestEvery:  r.DigestEvery,
			PurgeWithin:  r.Purge.PurgeWithin,
			BackupKeys:   backupKeys,
			Secure:       bundle != nil,
			Logger:       logger.With("node", self.ID),
		},
		GivenID:     r.ID != 0,
		Dir:         r.Dir,
		Listen:      cmp.Or(r.Listen, self.Address),
		TLS:         bundle,
		WitnessDir:  r.WitnessDir,
		MemoryBytes: r.MemoryMB << 20,
		Metrics:     observed,
		Faults:      server.Faults{ClockFile: r.ClockFile, Via: r.Via},
	})
	if errors.Is(err, node.ErrDeclaredLost) {
		return usageError{err} // so that a supervisor does not start it again
	}
	if cause := context.Cause(ctx); errors.Is(cause, join.ErrDisplaced) || errors.Is(cause, join.ErrTwin) {
		return cause
	}
	return err
}

// serveProfiles serves for the rest of the process's life, if there is an address.
func serveProfiles(address string) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--profile-listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	go func() { _ = http.Serve(listener, mux) }()
	return nil
}

// peers are sorted by id.
type peers []wire.Member

// UnmarshalText reads the value of --peers.
func (p *peers) UnmarshalText(text []byte) error {
	*p = nil
	for item := range strings.SplitSeq(string(text), ",") {
		idText, place, _ := strings.Cut(strings.TrimSpace(item), "=")
		address, zone, _ := strings.Cut(place, "@")
		host, portText, _ := net.SplitHostPort(address)
		id, badID := strconv.ParseUint(idText, 10, 32)
		port, badPort := strconv.ParseUint(portText, 10, 16)
		if badID != nil || badPort != nil || id == 0 || port == 0 || host == "" {
			return fmt.Errorf("%q is not ID=HOST:PORT or ID=HOST:PORT@ZONE, with an id from 1", item)
		}
		if slices.ContainsFunc(*p, func(m wire.Member) bool { return m.ID == wire.NodeID(id) || m.Address == address }) {
			return fmt.Errorf("%q repeats an id or an address", item)
		}
		*p = append(*p, wire.Member{ID: wire.NodeID(id), Address: address, Zone: zone})
	}
	slices.SortFunc(*p, func(a, b wire.Member) int { return cmp.Compare(a.ID, b.ID) })
	return nil
}

func (p peers) member(id wire.NodeID) (wire.Member, error) {
	if i := slices.IndexFunc(p, func(m wire.Member) bool { return m.ID == id }); i >= 0 {
		return p[i], nil
	}
	return wire.Member{}, fmt.Errorf("--peers has no node %d", id)
}
