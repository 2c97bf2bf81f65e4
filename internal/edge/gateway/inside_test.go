package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

func serveInside(t *testing.T, config dev.Config) (cluster *dev.Cluster, callers []*caller) {
	config.GatewaysInNodes = true
	cluster = devtest.Start(t, config)
	for _, node := range cluster.Nodes {
		callers = append(callers, &caller{t: t, url: node.URL(), spec: loadSpec(t), succeeded: map[string]bool{}})
	}
	return cluster, callers
}

func (r reply) route() (own, leader int) {
	_, _ = fmt.Sscan(r.header.Get(api.HeaderRoute), &own, &leader)
	return own, leader
}

func TestEveryNodesGatewayServesEveryOwnerAndNamesItsLeader(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	cluster, callers := serveInside(t, dev.Config{})
	owners := map[int]string{} // by leader
	for n := 0; len(owners) < len(callers); n++ {
		if n == 2000 {
			t.Fatalf("the leaders are %v", owners)
		}
		time.Sleep(15 * time.Millisecond) // a new cluster takes seconds to spread its leaders, and a brisk load gathers them
		name := fmt.Sprintf(`{"owner": "user-%d", "key": "k"`, n)
		own, leader := callers[n%3].ok(api.PathPut, name+`, "value": 1, "ttl_seconds": 600}`).route()
		if owners[leader] = name + "}"; own != n%3+1 || leader < 1 || leader > 3 {
			t.Fatalf("node %d gives the route %d %d", n%3+1, own, leader)
		}
		callers[(n+1)%3].ok(api.PathGet, name+"}").has(t, "memory.value", "1")
	}

	if err := cluster.Nodes[0].Stop(); err != nil {
		t.Fatal(err)
	}
	if own, leader := callers[1].ok(api.PathGet, owners[1]).has(t, "memory.value", "1").route(); own != 2 || leader < 2 {
		t.Errorf("without node 1, the route is %d %d", own, leader)
	}
}

func TestAGatewayInsideANodeIsHeldToTheFloor(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	_, callers := serveInside(t, dev.Config{Nodes: 1})
	c := callers[0]
	c.ok(api.PathPut, putOf("k"), api.HeaderProcess+": old")
	c.ok(api.PathFloorRaise, `{"fleet": "app", "version": 2}`)
	c.await("raised", api.PathFloorGet, `{"fleet": "app"}`)
	c.refused(http.StatusForbidden, memory.BelowFloor, api.PathGet, `{"owner": "ana", "key": "k"}`)
	c.ok(api.PathGet, `{"owner": "ana", "key": "k"}`, version("2")).has(t, "memory.value", `"text"`)
}
