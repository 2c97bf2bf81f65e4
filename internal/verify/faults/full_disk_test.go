//go:build faults

package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// The operator makes no room: the node's own reserve must do.
func TestANodeThatHasFilledItsDiskStartsAndPurges(t *testing.T) {
	const rows = 100
	c := newCluster(t)
	c.mountMemory(c.nodeDir(1), 800)
	memories, node := c.start(dev.Config{Nodes: 1, Shards: 1}, "--memory-mb=256"), c.Nodes[0]
	var puts []client.Operation
	for key := range rows {
		puts = append(puts, client.PutRequest{Key: fmt.Sprint(key), Value: fmt.Appendf(nil, `"%4000s"`, ""), Lifetime: client.Lifetime{UntilErased: true}})
	}
	saved := 0
	for full := false; !full; {
		_, err := memories.Batch(t.Context(), fmt.Sprint(saved), puts)
		if c.expectAllRunning(); err == nil {
			saved++
		}
		full = refusedForDisk(err)
	}
	// Puts cannot fill the disk, but another program can. It takes whatever the node frees, until that stops.
	other, err := os.Create(filepath.Join(c.nodeDir(1), "other"))
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	for block := make([]byte, 64<<10); node.Running(); {
		_, _ = other.Write(block)
	}
	if !strings.Contains(node.Output(), "the disk is full") {
		t.Fatalf("the node has stopped for another cause:\n%s", node.Output())
	}

	if err := node.Start("--purge-within=20s"); err != nil {
		t.Fatal(err)
	}
	var erased client.EraseResult
	for owner := range saved {
		devtest.Eventually(t, func() error {
			page, err := memories.List(t.Context(), client.ListRequest{Owner: fmt.Sprint(owner), Limit: rows})
			if err == nil && len(page.Memories) != rows {
				t.Fatalf("owner %d of %d has %d records", owner, saved, len(page.Memories))
			}
			return err
		})
	}
	for owner := 0; owner < saved; owner += 10 {
		devtest.Eventually(t, func() (err error) {
			erased, err = memories.ClearOwner(t.Context(), fmt.Sprint(owner))
			return err
		})
	}
	devtest.Eventually(t, func() error {
		receipt, err := memories.Receipt(t.Context(), erased.Receipt)
		if err == nil && receipt.State != client.Purged {
			return fmt.Errorf("the receipt says %s", receipt.State)
		}
		return err
	})
}
