package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/join"
	"github.com/lanternway/lethe/internal/wire"
)

// joinFlags are for a node that is no founder.
type joinFlags struct {
	Join      []string `placeholder:"HOST:PORT" help:"Some nodes of a running cluster, which gives this one its id. Give it at every start, in place of --peers."`
	Advertise string   `placeholder:"HOST:PORT" help:"With --join, where others reach this node (default: --listen)."`
	JoinKey   string   `placeholder:"KEY" help:"With --join, an admin key, if the cluster has keys but no TLS."`
	Zone      string   `help:"With --join, this node's zone."`
	ClusterFlag
}

type repairFlags struct {
	ReplaceAfter time.Duration `default:"5m" help:"How long a node may stay away before its replicas are rebuilt elsewhere. Give every node the same."`
}

func (f repairFlags) check() error {
	if f.ReplaceAfter < time.Second {
		return wrongUsage("--replace-after must be at least 1s")
	}
	return nil
}

// membership returns this node, and for one that has joined also what it knows of the cluster.
func (r *NodeRunCmd) membership(ctx context.Context, stop context.CancelCauseFunc, logger *slog.Logger) (self wire.Member, joined join.Membership, err error) {
	flags := r.Joining
	if len(flags.Join) == 0 {
		self, err = r.founder()
		return self, joined, err
	}
	r.Peers = nil // which the environment may have set
	self.Address = cmp.Or(flags.Advertise, r.Listen)
	host, portText, _ := net.SplitHostPort(self.Address)
	switch port, _ := strconv.ParseUint(portText, 10, 16); {
	case r.Listen == "":
		return self, joined, wrongUsage("--join needs --listen HOST:PORT")
	case host == "" || port == 0 || net.ParseIP(host).IsUnspecified():
		return self, joined, wrongUsage("other nodes could not reach this one at %q; give a host and a port in --listen or --advertise", self.Address)
	}
	membership, err := join.Take(ctx, join.Config{
		Dir: r.Dir, WitnessDir: r.WitnessDir, Cluster: client.Options{Nodes: flags.Join, Cluster: flags.Cluster, TLS: r.Secure.TLS, APIKey: flags.JoinKey},
		Listen: r.Listen, Address: self.Address, Zone: flags.Zone, ID: r.ID, Logger: logger, Stop: stop,
	})
	if errors.Is(err, client.ErrUnauthenticated) {
		err = fmt.Errorf("%w\nGive an admin key in LETHE_NODE_JOIN_KEY or, if the cluster has TLS, the nodes' directory in --tls", err)
	}
	if err != nil {
		return self, joined, err
	}
	self.ID = membership.ID
	return self, *membership, nil
}

func (r *NodeRunCmd) founder() (wire.Member, error) {
	self, err := r.Peers.member(r.ID)
	switch {
	case r.ID == 0 || len(r.Peers) == 0:
		return self, wrongUsage("give --id and --peers to found a cluster, or --join to add this node to one")
	case err != nil:
		return self, wrongUsage("%w; to add a node to a running cluster, use --join", err)
	case r.Joining.Advertise != "" || r.Joining.Zone != "":
		return self, wrongUsage("--advertise and --zone go with --join; a founder's address and zone are in --peers")
	case r.Joining.Cluster != "":
		return self, wrongUsage("--cluster goes with --join; a founder's directory says which cluster it is of")
	}
	return self, nil
}
