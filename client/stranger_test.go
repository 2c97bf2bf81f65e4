package client_test

import (
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

// It may refuse to start, or go by most of its nodes. It asks them in a random order.
func TestAClientTakesNoStrangerAmongItsNodesForItsCluster(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "has taken the other cluster") {
		return
	}
	own, other := devtest.Start(t, dev.Config{Shards: 1}), devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	stranger := devtest.Dial(t, other, client.Options{}).ClusterID()
	for range 200 {
		c, err := client.Dial(devtest.Context(t), client.Options{Nodes: append(other.Addresses(), own.Addresses()[1:]...)})
		if err != nil {
			continue
		}
		id := c.ClusterID()
		if _ = c.Close(); id == stranger {
			t.Fatal("the client has taken the other cluster")
		}
	}
}
