//go:build faults && spiral

package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// The calls take a third of each link. The logs are short, so each node returns to snapshots that fill its own.
func TestARollFailsNoCallOnLimitedLinks(t *testing.T) {
	c := newCluster(t)
	memories := c.start(dev.Config{Binary: *nodeBinary, Nodes: 4, Shards: 12}, "--memory-mb=512", "--log-entries=32")
	for i := range 600 {
		c.save(memories, fmt.Sprint("ballast", i), "k", noise(100_000))
	}
	all := c.startCrowd(memories)
	c.shareLinks("28mbit")
	for _, node := range c.Nodes {
		c.awaitLeaveToStop(memories, node)
		c.must(node.Stop())
		time.Sleep(15 * time.Second)
		node.Argv[0] = *lethe
		c.must(node.Start())
		c.must(c.Ready(devtest.Context(t)))
	}
	c.awaitLeaveToStop(memories, c.Nodes[0])
	time.Sleep(longestCall)
	snapshots := 0
	for _, node := range c.Nodes {
		snapshots += c.metric(node.ID, "lethe_node_snapshots_installed_total")
	}
	if t.Logf("%d calls were served, beside %d snapshots", all.served.Load(), snapshots); all.failed.Load() > 0 {
		t.Errorf("%d calls failed, such as: %v", all.failed.Load(), *all.failure.Load())
	}
}
