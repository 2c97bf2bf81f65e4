//go:build faults

package faults_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

var forever = client.Lifetime{UntilErased: true}

// noise is a value of about that size that hardly compresses.
func noise(bytes int) []byte {
	raw := make([]byte, bytes*3/4)
	_, _ = rand.Read(raw)
	return wire.JSON(base64.StdEncoding.EncodeToString(raw))
}

func (c *cluster) save(memories *client.Client, owner, key string, value []byte) {
	c.Helper()
	devtest.Eventually(c.T, func() error {
		_, err := memories.Put(c.Context(), client.PutRequest{Owner: owner, Key: key, Value: value, Lifetime: forever})
		return err
	})
}

// Nothing is written once the node is back.
func TestAReturningNodeKeepsWithinItsMemory(t *testing.T) {
	const memoryMB, shards = 128, 64
	c := newCluster(t)
	memories := c.start(dev.Config{Shards: shards}, fmt.Sprint("--memory-mb=", memoryMB))
	away := c.Nodes[2]
	if err := away.Stop(); err != nil {
		t.Fatal(err)
	}
	value := wire.JSON(strings.Repeat("a", 100_000))
	for i := range shards * 70 {
		c.save(memories, fmt.Sprint("owner", i%(shards*10)), "k", value)
	}
	if err := away.Start(); err != nil {
		t.Fatal(err)
	}
	devtest.Eventually(t, func() error {
		for _, node := range c.Nodes {
			if peak := c.peakMB(node); peak > memoryMB*11/10 {
				t.Fatalf("%s is past its --memory-mb of %d, at %d MB", node.Name, memoryMB, peak)
			}
		}
		return c.behind(away, c.Nodes[0])
	})
	for _, node := range c.Nodes {
		t.Log(node.Name, c.peakMB(node), "MB")
	}
}

// behind returns nil once a node has applied as much of each shard as another.
func (c *cluster) behind(node, other *dev.Process) error {
	goal, err := c.AsNode().Node(c.Context(), other.Address)
	if err != nil {
		return err
	}
	state, err := c.AsNode().Node(c.Context(), node.Address)
	if err != nil {
		return err
	}
	applied := map[wire.GroupID]uint64{}
	for _, g := range state.Groups {
		applied[g.Group] = g.Applied
	}
	for _, g := range goal.Groups {
		if g.Group != wire.ControlGroup && applied[g.Group] < g.Applied {
			return fmt.Errorf("%s is behind in shard %d", node.Name, g.Group)
		}
	}
	return nil
}
