package transport_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

// A lookup takes longer still while the first of two name servers is silent.
func TestALossCanBeDeclaredThoughLookupsAreSlow(t *testing.T) {
	if openbug.Reproduces(t, "no node answers") {
		return
	}
	cluster := devtest.Start(t, dev.Config{Shards: 1})
	cluster.Nodes[2].Kill()
	net.DefaultResolver = transport.ResolverOf(func() byte {
		time.Sleep(4 * time.Second)
		return 1
	})
	var survivors []client.Member
	for _, node := range cluster.Nodes[:2] {
		survivors = append(survivors, client.Member{ID: node.ID, Address: strings.Replace(node.Address, "127.0.0.1", "node.test.", 1)})
	}
	if _, err := (client.Options{}).SurveyLoss(devtest.Context(t), survivors, 3); err != nil {
		t.Error(err)
	}
}
