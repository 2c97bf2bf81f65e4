// Package client is Lethe's Go client. It speaks the binary protocol straight to
// the storage nodes, holds this process's lease, retries without ever applying a
// write twice, and returns no data that an acknowledged erase has covered.
//
// A Client is safe for concurrent use; a process needs only one.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// A Version is a protocol version: for the app fleet, the customer's release number.
type Version = memory.Version

// Options say where the cluster is and who is calling. Set Nodes or Endpoint.
type Options struct {
	// Nodes are the host:port addresses of some storage nodes. Any one that is
	// up leads to the rest. Without TLS or Cluster, all must be members.
	Nodes []string
	// Cluster, if set, is the ClusterID of the only cluster to be taken.
	Cluster string
	// Endpoint is a gateway's URL. It is asked only for the nodes' addresses.
	Endpoint string
	// HTTPClient reaches Endpoint. The default trusts the system's authorities, and TLS.
	HTTPClient *http.Client

	// APIKey is needed once the cluster has a key, and always with TLS.
	APIKey string
	// TLS is the path of the cluster's ca.crt, if its nodes have TLS. The cluster's
	// own processes give their directory from `lethe certs`.
	TLS string

	// Version is this process's app version. The default is 1.
	Version Version
	// Process is the name under which this process holds up a drain. The default
	// is made of the program, host and process id.
	Process string

	// Timeout is how long a call keeps trying, unless its context ends first. The
	// default is 10 s. A read that scans, such as a search, gets six times that.
	Timeout time.Duration
}

// A Client is a connection to a cluster.
type Client struct {
	link    *link
	version Version // zero for the process's own
	caller  string
	store   Version          // of the caller's package, if that is older
	key     *wire.Credential // nil for the process's own
}

// Dial returns a Client once a node has answered. It takes no other cluster that has got one of the addresses.
//
// It takes no lease. The first call on memories does, and the Client then keeps
// that lease until Close.
func Dial(ctx context.Context, options Options) (*Client, error) {
	if (len(options.Nodes) == 0) == (options.Endpoint == "") {
		return nil, memory.Errorf(ErrInvalidRequest, "set exactly one of Options.Nodes and Options.Endpoint")
	}
	if options.Timeout < 0 {
		return nil, memory.Errorf(ErrInvalidRequest, "Options.Timeout must be positive")
	}
	if options.Endpoint != "" {
		return dialByGateway(ctx, options)
	}
	return dialCluster(ctx, options)
}

// dialCluster asks every address only if the first that answers may be a stranger's.
func dialCluster(ctx context.Context, options Options) (*Client, error) {
	c, err := greet(ctx, options)
	if err != nil {
		return nil, err
	}
	if known := options.Cluster == c.ClusterID() || options.Cluster == "" && (options.TLS != "" || len(options.Nodes) == 1); !known {
		c.link.close()
		if c, err = findCluster(ctx, options); err != nil {
			return nil, err
		}
	}
	if err := c.Ping(ctx); err != nil {
		c.link.close()
		return nil, err
	}
	return c, nil
}

// greet returns a client that knows its cluster's id, and has yet to fetch the map.
func greet(ctx context.Context, options Options) (*Client, error) {
	options.Version = cmp.Or(options.Version, 1)
	options.Process = cmp.Or(options.Process, processName())
	link, err := newLink(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := link.await(ctx, link.session.FetchHead); err != nil {
		link.close()
		return nil, err
	}
	return &Client{link: link}, nil
}

func processName() string {
	machine, _ := os.Hostname() // the name is only for people, and will do without it
	return fmt.Sprintf("%s@%s:%d", filepath.Base(os.Args[0]), machine, os.Getpid())
}

// As returns a view of c that calls on behalf of another process, as a gateway
// does. It is cheap, and shares c's connections and fate.
//
// The lease for that version is held, with the callers' names, until one lease
// period after the last such call. Version zero is the Client's own.
func (c *Client) As(version Version, caller string) *Client {
	return &Client{link: c.link, version: version, caller: caller, key: c.key}
}

// OfPackage returns a view of c for a caller whose Python or TypeScript package has a store version.
// If that is older than this binary's, its calls hold up a raise of the store floor, and are refused after it.
func (c *Client) OfPackage(storeVersion Version) *Client {
	if storeVersion >= memory.StoreVersion {
		return c
	}
	view := *c
	view.store = storeVersion
	return &view
}

// Ping returns once some node has answered with the shard map.
func (c *Client) Ping(ctx context.Context) error {
	// A gateway inside a node reaches that node without its certificate, but no other.
	if err := c.link.bundle.CheckOwnFloor(); err != nil {
		return memory.Errorf(ErrUnavailable, "this process cannot reach the nodes: %v", err)
	}
	fetchAs := func(key *wire.Credential) error {
		return c.link.await(ctx, func(wake func()) *session.Call { return c.link.session.FetchMap(wake).As(key) })
	}
	err := fetchAs(c.key)
	if c.key != nil && errors.Is(err, ErrForbidden) { // the view's key is good, but is confined
		return fetchAs(nil)
	}
	return err
}

// ClusterID returns a string that tells this cluster from any other. It is no secret.
func (c *Client) ClusterID() string { return c.link.session.Map().ID() }

// Close ends the calls under way and releases the leases, so that they hold up no
// drain. If the cluster does not answer within two seconds they are left to
// lapse, and the error is still nil. Close may be called more than once.
func (c *Client) Close() error {
	c.link.close()
	return nil
}
