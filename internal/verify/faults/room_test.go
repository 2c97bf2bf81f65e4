//go:build faults

package faults_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func TestFullDisksRefusePutsAndLetErasesMakeRoom(t *testing.T) {
	if openbug.Reproduces(t, "the disk is full") {
		return
	}
	c := newCluster(t)
	for id := range wire.NodeID(3) {
		c.mountMemory(c.nodeDir(id+1), 300)
	}
	memories := c.start(dev.Config{Shards: 1}, "--purge-within=20s")
	owner := func(i int) string { return fmt.Sprint("owner", i%10) }
	saved := 0
	for full := false; !full; {
		devtest.Eventually(t, func() error {
			_, err := memories.Put(t.Context(), client.PutRequest{Owner: owner(saved), Key: fmt.Sprint(saved), Value: noise(200_000), Lifetime: forever})
			for _, node := range c.Nodes {
				if !node.Running() {
					t.Fatalf("after %d puts: %v", saved, node.Err())
				}
			}
			if err == nil {
				saved++
			} else if full = client.CodeOf(err) == client.ErrOverloaded && strings.Contains(err.Error(), "disk"); !full {
				return err
			}
			return nil
		})
	}

	if got, err := memories.Get(devtest.Context(t), client.GetRequest{Owner: owner(0), Key: "0"}); err != nil || got.Memory == nil {
		t.Fatalf("after %d puts, a get of the first finds nothing: %v", saved, err)
	}
	for i := range 10 {
		devtest.Eventually(t, func() error {
			_, err := memories.EraseOwner(t.Context(), owner(i))
			return err
		})
	}
	c.save(memories, "ada", "k", noise(200_000))
}
