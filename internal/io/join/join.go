// Package join gets a node that is no founder its id, and keeps that in the node's
// directory. The file lies beside the store, so a node whose store is discarded
// comes back as itself.
package join

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/io/witness"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A new node says after each firstTry why it still waits. One that has its id starts
	// after laterTry whatever the answer, since the cluster may be waiting for it.
	firstTry = 5 * time.Second
	laterTry = time.Second
	// searchLimit is how long a new node waits for any node to answer.
	searchLimit = 30 * time.Second
)

// Config is what the operator says of the node.
type Config struct {
	Dir        string
	WitnessDir string
	Cluster    client.Options // some of its nodes, and this one's credentials
	Listen     string
	Address    string // at which others reach it
	Zone       string
	ID         wire.NodeID // to take a member's place; otherwise zero
	Logger     *slog.Logger
	// Stop ends the node, if it turns out to be displaced only once it runs.
	Stop func(cause error)
}

// A Membership is a node's place in a cluster.
type Membership struct {
	Ticket   uint64        `json:"ticket"` // alone until the control group has answered
	ID       wire.NodeID   `json:"id,omitempty"`
	Cluster  string        `json:"cluster,omitempty"`
	Contacts []wire.Member `json:"contacts,omitempty"` // the members, as last heard of
	// FormerDisk says that the ticket was drawn for an empty store, under an id that has had another.
	FormerDisk bool `json:"former_disk,omitempty"`

	running     bool // with whatever witness it had
	unwitnessed bool
}

// ErrDisplaced stops a node that has started on a disk which it had no way to know for old.
var ErrDisplaced = errors.New("this node's id has since run from another directory; start it again, and it takes its place back and catches up")

// ErrTwin refuses a node whose id another process has, or stops it if that shows only once it runs.
var ErrTwin = errors.New("stop it first, or join from an empty directory without --id")

func membershipFile(dir string) string { return filepath.Join(dir, "member.json") }

// Take returns the node's membership, and asks the cluster for one if the directory has
// none. It goes on checking the address in the map until that succeeds or ctx ends.
func Take(ctx context.Context, cfg Config) (*Membership, error) {
	lock, err := host.LockDir(cfg.Dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	membership, err := load(cfg)
	if err != nil {
		return nil, err
	}
	// A node that could not start must not be made a member.
	listener, err := transport.Listen(ctx, cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("%w; free that address, or give another in --listen", err)
	}
	listener.Close()

	if membership.Cluster == "" {
		// The ticket is saved first, so that a crash does not cost the cluster an id.
		if err := membership.save(cfg.Dir); err != nil {
			return nil, err
		}
		if err := membership.joinFirst(ctx, cfg); errors.Is(err, errUnannounced) {
			go new(*membership).keepAnnouncing(ctx, cfg)
		} else if err != nil {
			return nil, fmt.Errorf("cannot join the cluster at %v: %w", cfg.Cluster.Nodes, err)
		}
		cfg.Logger.Info("joined the cluster", "node", membership.ID)
	} else if _, err := certs.Load(cfg.Cluster.TLS); errors.Is(err, certs.ErrDates) {
		return membership, nil // a client goes by the machine's clock, but the node's mail does not
	} else if err := membership.announce(ctx, cfg, laterTry); passing(err) {
		go new(*membership).keepAnnouncing(ctx, cfg)
	} else if err != nil {
		return nil, err
	}
	return membership, membership.save(cfg.Dir)
}

// keepAnnouncing looks on for a while after it has taken a place, since a twin's claim may have been under way too.
func (s *Membership) keepAnnouncing(ctx context.Context, cfg Config) {
	looks := int(2 * firstTry / laterTry)
	for s.running = true; ctx.Err() == nil; time.Sleep(laterTry) {
		switch err := s.announce(ctx, cfg, firstTry); {
		case errors.Is(err, ErrDisplaced), errors.Is(err, ErrTwin) && s.FormerDisk:
			cfg.Stop(err)
			return
		case err == nil:
			if looks--; looks < 0 || !s.FormerDisk {
				return
			}
		case !passing(err):
			if ctx.Err() == nil {
				cfg.Logger.Warn("the cluster's map may not have this node's address", "cause", err)
			}
			return
		}
	}
}

func passing(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown) ||
		errors.Is(err, client.ErrOverloaded) || errors.Is(err, context.DeadlineExceeded)
}

func load(cfg Config) (*Membership, error) {
	membership := &Membership{Ticket: rand.Uint64()>>11 | 1} // any reader of JSON keeps 53 bits
	_, noStore := os.Stat(server.StoreDir(cfg.Dir))
	switch data, err := os.ReadFile(membershipFile(cfg.Dir)); {
	case errors.Is(err, fs.ErrNotExist) && noStore == nil && cfg.ID == 0:
		return nil, fmt.Errorf("%s holds the store of a node that did not join from it; add that node's --id, or give an empty --dir", cfg.Dir)
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case json.Unmarshal(data, membership) != nil:
		return nil, fmt.Errorf("%s is damaged; remove it, and start the node with its --id", membershipFile(cfg.Dir))
	case cfg.ID != 0 && membership.ID != 0 && cfg.ID != membership.ID:
		return nil, fmt.Errorf("the directory belongs to node %d, not to node %d", membership.ID, cfg.ID)
	}
	return membership, nil
}

func (s *Membership) save(dir string) error {
	return host.ReplaceFile(membershipFile(dir), wire.JSON(s))
}

// listed reports whether the map has the node where it is.
func (s *Membership) listed(cfg Config) bool {
	m := (&wire.Map{Members: s.Contacts}).Member(s.ID)
	return m != nil && m.Ticket == s.Ticket && m.Address == cfg.Address && m.Zone == cmp.Or(cfg.Zone, m.Zone)
}

// announce learns who the members are, and tells the control group of this node
// if it has to be told.
func (s *Membership) announce(ctx context.Context, cfg Config, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 2*limit) // a silent address may take the whole dial
	defer cancel()
	cfg.Cluster.Timeout = limit
	c, err := s.findCluster(ctx, cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	s.Contacts = c.Members()
	if s.listed(cfg) {
		return nil
	}
	if err := s.claimID(ctx, cfg); err != nil {
		return err
	}
	status, err := c.JoinNode(ctx, s.self(cfg))
	if err == nil {
		s.ID, s.Cluster = status.ID, c.ClusterID()
		if status.FormerDisk {
			cfg.Logger.Warn(fmt.Sprintf("receipts wait for this node's former disk; destroy it, and then run `lethe node declare-destroyed %d`", s.ID))
		}
	}
	return err
}

func (s *Membership) self(cfg Config) wire.Member {
	return wire.Member{ID: cmp.Or(s.ID, cfg.ID), Address: cfg.Address, Zone: cfg.Zone, Ticket: s.Ticket, FormerDisk: s.FormerDisk}
}

// claimID comes before a node that the map does not list goes by its id.
func (s *Membership) claimID(ctx context.Context, cfg Config) error {
	self := s.self(cfg)
	if _, noStore := os.Stat(server.StoreDir(cfg.Dir)); self.ID != 0 && noStore != nil {
		s.FormerDisk = true
	}
	if err := s.refuseTwin(ctx, cfg, self); err != nil {
		return err
	}
	return s.yieldWitness(cfg, self)
}

// findCluster lets a member, which knows its cluster, pass over the addresses that strangers have taken.
func (s *Membership) findCluster(ctx context.Context, cfg Config) (*client.Client, error) {
	cfg.Cluster.Cluster = cmp.Or(s.Cluster, cfg.Cluster.Cluster)
	// Its own address is silent, and is known to be no other cluster's.
	isOwn := func(address string) bool { return address == cfg.Address || address == cfg.Listen }
	if others := slices.DeleteFunc(slices.Clone(cfg.Cluster.Nodes), isOwn); len(others) > 0 {
		cfg.Cluster.Nodes = others
	}
	c, err := client.Dial(ctx, cfg.Cluster)
	if errors.Is(err, client.ErrUnauthenticated) && s.Cluster != "" {
		cfg.Cluster.APIKey = "" // revoked since; a member needs one only to move
		c, err = client.Dial(ctx, cfg.Cluster)
	}
	if errors.Is(err, client.ErrInvalidRequest) && s.Cluster != "" {
		return nil, fmt.Errorf("%w\n%s is a member's directory; correct --join, or give an empty --dir", err, cfg.Dir)
	}
	return c, err
}

// yieldWitness voids the directory's witness if the map has another's ticket for the id.
// This one then lacks what the node did there.
func (s *Membership) yieldWitness(cfg Config, self wire.Member) error {
	listed := (&wire.Map{Members: s.Contacts}).Member(self.ID)
	switch {
	case listed == nil || listed.Ticket == 0 || listed.Ticket == s.Ticket || s.unwitnessed:
		return nil
	case s.running:
		return ErrDisplaced
	}
	s.unwitnessed = true
	return witness.Forget(cfg.WitnessDir, cfg.Dir, cfg.Address, self.ID)
}

// refuseTwin keeps a second process from taking the id of one that runs.
func (s *Membership) refuseTwin(ctx context.Context, cfg Config, self wire.Member) error {
	ctx, cancel := context.WithTimeout(ctx, laterTry/2)
	defer cancel()
	for _, member := range s.Contacts {
		if member.ID != self.ID || member.Address == self.Address {
			continue
		}
		if state, err := cfg.Cluster.Node(ctx, member.Address); err == nil && state.Node == self.ID {
			return fmt.Errorf("node %d is running at %s; %w", self.ID, member.Address, ErrTwin)
		}
	}
	return nil
}
