//go:build faults

package faults_test

import (
	"fmt"
	"net"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
)

// limitLinks gives each node a link of that rate for what it receives.
func (c *cluster) limitLinks(rate string) {
	c.run("ip", "link", "set", "lo", "mtu", "9000")
	c.run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
	for _, node := range c.Nodes {
		_, port, _ := net.SplitHostPort(node.Address)
		class := fmt.Sprint("1:", node.ID)
		c.run("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", class, "htb", "rate", rate, "burst", "100k", "quantum", "60000")
		c.run("tc", "qdisc", "add", "dev", "lo", "parent", class, "pfifo", "limit", "40")
		c.run("tc", "filter", "add", "dev", "lo", "parent", "1:", "protocol", "ip", "u32", "match", "ip", "dport", port, "0xffff", "flowid", class)
	}
}

func TestALargeBatchIsSavedOverSlowLinks(t *testing.T) {
	c := newCluster(t)
	memories := c.start(dev.Config{Shards: 1})
	c.save(memories, "ana", "k", noise(100))
	c.limitLinks("25mbit")
	var batch []client.Operation
	for i := range 7 {
		batch = append(batch, client.PutRequest{Key: fmt.Sprint(i), Value: noise(1_000_000), Lifetime: forever})
	}
	for range 5 {
		if _, err := memories.Batch(c.Context(), "ana", batch); err != nil {
			t.Fatalf("a batch within the limits got %v", err)
		}
	}
}
