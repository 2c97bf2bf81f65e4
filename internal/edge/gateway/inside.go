package gateway

import (
	"net/http"
	"strconv"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// A Node is one whose process a gateway runs in. That gateway is a client like any other, with
// its leases and its callers' keys. It only needs no socket to reach this node.
type Node struct {
	ID wire.NodeID
	transport.Shortcut
}

// tellRoute lets a client find the gateway that is nearest to an owner. It names nodes
// and no addresses, so it can lead a client, and its key, only where its user has.
func (g *gateway) tellRoute(w http.ResponseWriter, owner string) {
	if g.Inside == nil || owner == "" {
		return
	}
	if leader := g.client.LeaderOf(owner); leader != 0 {
		httpserver.SetField(w, api.HeaderRoute, strconv.Itoa(int(g.Inside.ID))+" "+strconv.Itoa(int(leader)))
	}
}
