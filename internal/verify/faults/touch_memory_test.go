//go:build faults

package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestOneBatchOfTouchesFitsTheSmallestNode(t *testing.T) {
	const memoryMB = 64
	c := newCluster(t)
	memories := c.start(dev.Config{Nodes: 1, Shards: 1}, fmt.Sprint("--memory-mb=", memoryMB))
	var touches []client.Operation
	for i := range 30 {
		c.save(memories, "ana", fmt.Sprint(i), noise(1_000_000))
		touches = append(touches, client.TouchRequest{Key: fmt.Sprint(i), Lifetime: client.Lifetime{TTL: time.Hour}})
	}
	before := c.peakMB(c.Nodes[0])
	devtest.Eventually(t, func() error {
		_, err := memories.Batch(c.Context(), "ana", touches)
		return err
	})
	if peak := c.peakMB(c.Nodes[0]); peak > max(before, memoryMB*3/2) {
		t.Errorf("the batch takes the node from %d MB to %d", before, peak)
	}
}
