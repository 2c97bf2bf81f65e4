package gateway

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/wire"
)

// A doorman turns strangers away before they cost a body, a lease or an embedding.
// Its copy of the keys may be a moment old; the nodes have the last word.
type doorman struct {
	standing access.Standing // of a caller that the nodes know only by its key
	ring     atomic.Pointer[access.Keyring]
	fetching sync.Mutex
	askedAt  atomic.Int64 // on host.Elapsed; zero before the first time
	nodes    atomic.Int64 // in the cluster
	heard    atomic.Bool  // until then, no keys does not mean that the cluster has none
	cutOff   atomic.Bool  // the last fetch has failed, so a key that the copy lacks may be new
}

// How old the keys may be for a caller that they admit, and for one that they do not.
const (
	keysLastFor     = time.Second
	refusalsLastFor = 50 * time.Millisecond // making a key takes longer, so a new one is not refused
)

var errKeysUnknown = memory.Errorf(memory.Unavailable, "no storage node has told this gateway the cluster's keys yet; try again")

var errKeysOld = memory.Errorf(memory.Unavailable, "this gateway does not know the key, and reaches no storage node to ask whether it is new; try again, or another gateway")

func keyOf(r *http.Request) string {
	return keyIn(r.Header.Get("Authorization"), r.Header.Get("X-Api-Key"))
}

func keyIn(authorization, apiKey string) string {
	if scheme, key, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return key
	}
	return apiKey
}

// identify returns who is calling, and the cluster as that caller may use it.
func (g *gateway) identify(w http.ResponseWriter, r *http.Request) (access.Caller, *client.Client, error) {
	cluster, err := g.cluster(r.Context())
	if err != nil {
		return access.Caller{}, nil, err
	}
	d, key, now := &g.doorman, keyOf(r), host.Elapsed()
	credential := wire.ParseCredential(key)
	if d.ring.Load().Revision == 0 && credential != (wire.Credential{}) {
		// The first keys may be new, and a copy without any would let this one do everything.
		d.fetching.Lock()
		d.fetch(cluster, now)
	}
	heard := d.heard.Load()
	caller, refusal := d.ring.Load().Identify(d.standing, &credential)
	if asked := time.Duration(d.askedAt.Load()); refusal != nil || !heard || asked < now-2*keysLastFor {
		d.fetching.Lock()
		d.fetch(cluster, now-refusalsLastFor)
		heard = d.heard.Load()
		caller, refusal = d.ring.Load().Identify(d.standing, &credential)
	} else if asked < now-keysLastFor && d.fetching.TryLock() {
		go d.fetch(cluster, now-keysLastFor)
	}
	if !heard {
		return access.Caller{}, nil, errKeysUnknown
	}
	if refusal != nil && credential != (wire.Credential{}) && d.cutOff.Load() {
		return caller, nil, errKeysOld
	}
	if refusal != nil {
		return caller, nil, refusal
	}
	if x, connected := w.(*httpserver.Exchange); connected {
		x.Vouch(string(caller.Actor().Key))
	}
	return caller, cluster.WithCredential(credential), nil
}

// spend refuses what the nodes would, however evenly it were spread over them.
func (d *doorman) spend(caller access.Caller, operations int, now time.Duration) *memory.Error {
	return caller.SpendOver(int(max(d.nodes.Load(), 1)), operations, now)
}

// fetch renews keys that were asked for before a time, and releases the lock.
func (d *doorman) fetch(cluster *client.Client, before time.Duration) {
	defer d.fetching.Unlock()
	if asked := time.Duration(d.askedAt.Load()); asked != 0 && asked >= before {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	keys, err := cluster.KeyDigests(ctx, d.ring.Load().Revision)
	if d.cutOff.Store(err != nil); err == nil { // without a node, nothing can be served anyway
		d.ring.Store(d.ring.Load().With(keys))
		d.nodes.Store(int64(len(cluster.Members())))
		d.heard.Store(true)
	}
	d.askedAt.Store(int64(cmp.Or(host.Elapsed(), 1)))
}

func (c *call) createKey(ctx context.Context, body *api.CreateKey) (any, error) {
	if err := body.Check(); err != nil {
		return nil, err
	}
	secret, status, err := c.client.CreateKey(ctx, body.Spec())
	if err != nil {
		return nil, err
	}
	return api.NewKey{KeyStatus: *status, Secret: secret}, nil
}

func (c *call) revokeKey(ctx context.Context, body *api.Key) (any, error) {
	return c.client.RevokeKey(ctx, body.ID)
}

func (c *call) key(ctx context.Context, body *api.Key) (any, error) {
	return c.client.Key(ctx, body.ID)
}

func (c *call) keys(ctx context.Context, _ *struct{}) (any, error) {
	keys, err := c.client.Keys(ctx)
	return api.Keys{Keys: keys}, err
}

func (c *call) audit(ctx context.Context, body *api.ListAudit) (any, error) {
	entries, err := c.client.Audit(ctx, body.After)
	return api.Audit{Entries: entries}, err
}
