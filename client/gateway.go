package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/session"
)

const (
	maxNodeListBytes = 1 << 20
	// gatewayGap is the least time between two questions to the gateway.
	gatewayGap = time.Second
)

// A gateway is where a Client finds the nodes: at first, and again when calls
// fail, since a cluster may come back on other addresses.
type gateway struct {
	endpoint string
	key      string
	http     *http.Client // nil for one that trusts the bundle
	bundle   *certs.Bundle
	timeout  time.Duration
	stale    chan struct{}
}

func newGateway(options Options, bundle *certs.Bundle) *gateway {
	return &gateway{
		endpoint: strings.TrimRight(options.Endpoint, "/"),
		key:      strings.TrimSpace(options.APIKey),
		http:     options.HTTPClient,
		bundle:   bundle,
		timeout:  cmp.Or(options.Timeout, session.DefaultTimeout),
		stale:    make(chan struct{}, 1),
	}
}

func dialByGateway(ctx context.Context, options Options) (*Client, error) {
	bundle, err := options.bundle()
	if err != nil {
		return nil, err
	}
	g := newGateway(options, bundle)
	list, err := g.nodes(ctx)
	if err != nil {
		return nil, err
	}
	options.Nodes, options.Cluster = list.Nodes, cmp.Or(options.Cluster, list.ClusterID)
	c, err := dialCluster(ctx, options)
	if err == nil {
		g.bundle = c.link.bundle // which follows its files
		c.link.follow(ctx, g)
	}
	return c, err
}

type nodeList struct {
	Nodes     []string `json:"nodes"`
	ClusterID string   `json:"cluster_id"` // from store version 5
}

func (g *gateway) nodes(ctx context.Context) (*nodeList, error) {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.endpoint+"/v1/nodes", nil)
	if err != nil || request.URL.Host == "" {
		return nil, memory.Errorf(ErrInvalidRequest, "endpoint %q is not a URL such as http://127.0.0.1:7400", g.endpoint)
	}
	if g.key != "" {
		request.Header.Set("Authorization", "Bearer "+g.key)
	}
	nodes, err := g.ask(request)
	if errors.Is(err, ErrUnauthenticated) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", memory.Errorf(ErrUnavailable, "no list of nodes from %s; check that a gateway runs there", request.URL.Redacted()), err)
	}
	return nodes, nil
}

func (g *gateway) ask(request *http.Request) (*nodeList, error) {
	secure := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: g.bundle.ToGateways(), DisableKeepAlives: true}
	response, err := cmp.Or(g.http, &http.Client{Transport: secure}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return nil, memory.Errorf(ErrUnauthenticated, "the API key is missing, wrong or revoked")
	} else if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	var list nodeList
	if err := json.NewDecoder(io.LimitReader(response.Body, maxNodeListBytes)).Decode(&list); err != nil {
		return nil, err
	}
	if len(list.Nodes) == 0 {
		return nil, errors.New("the list is empty")
	}
	return &list, nil
}

func (g *gateway) askAgain() {
	select {
	case g.stale <- struct{}{}:
	default:
	}
}

// follow gives the session fresh seeds after each askAgain.
func (g *gateway) follow(ctx context.Context, s *session.Session) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.stale:
		}
		if list, err := g.nodes(ctx); err == nil {
			s.SetSeeds(list.Nodes)
		}
		select {
		case <-ctx.Done():
		case <-time.After(gatewayGap):
		}
	}
}
