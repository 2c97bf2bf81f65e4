package transport_test

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/join"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

// A lookup takes longer still while the first of two name servers is silent.
func init() {
	net.DefaultResolver = transport.ResolverOf(func() byte {
		time.Sleep(4 * time.Second)
		return 1
	})
}

func TestALossCanBeDeclaredThoughLookupsAreSlow(t *testing.T) {
	t.Parallel()
	longtest.Mark(t)
	cluster := devtest.Start(t, dev.Config{Shards: 1})
	cluster.Nodes[2].Kill()
	var survivors []client.Member
	for _, node := range cluster.Nodes[:2] {
		survivors = append(survivors, client.Member{ID: node.ID, Address: strings.Replace(node.Address, "127.0.0.1", "node.test.", 1)})
	}
	if _, err := (client.Options{}).SurveyLoss(devtest.Context(t), survivors, 3); err != nil {
		t.Error(err)
	}
}

func TestANodeJoinsThoughLookupsAreSlow(t *testing.T) {
	t.Parallel()
	longtest.Mark(t)
	seed := strings.Replace(devtest.Start(t, dev.Config{Shards: 1}).Nodes[0].Address, "127.0.0.1", "seed.test.", 1)
	own, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	membership, err := join.Take(devtest.Context(t), join.Config{
		Dir: t.TempDir(), Cluster: client.Options{Nodes: []string{seed}}, Listen: "127.0.0.1:0", Address: own.Addr().String(), Logger: slog.Default(),
	})
	if err != nil || membership.ID != 4 {
		t.Errorf("got %+v, %v", membership, err)
	}
}
