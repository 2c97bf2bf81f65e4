//go:build faults

package faults_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/wire"
)

// Each list would take many minutes. Its caller hangs up, and sends nothing more.
func (c *cluster) abandonCostlyLists(memories *client.Client, owners ...string) {
	const levels = 190
	deep := []byte(strings.Repeat(`{"a":`, levels) + `"` + strings.Repeat("x", 1_000_000) + `"` + strings.Repeat("}", levels))
	filter := map[string]any{}
	for i := range 256 {
		filter[fmt.Sprint(strings.Repeat("a.", levels-1), "f", i)] = map[string]int{"$ne": 0}
	}
	filter[strings.Repeat("a.", levels-1)+"f99"] = map[string]int{"$eq": 0} // the last in order, so that no row fills the page
	for _, owner := range owners {
		for i := range 20 {
			c.save(memories, owner, fmt.Sprint(i), deep)
		}
	}
	for _, owner := range owners {
		impatient, hangUp := context.WithTimeout(c.Context(), 3*time.Second)
		_, _ = memories.List(impatient, client.ListRequest{Owner: owner, Filter: wire.JSON(filter)})
		hangUp()
	}
}

func TestAbandonedReadsKeepNoLane(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2") // the node's, for its number of lanes
	c := newCluster(t)
	memories := c.start(dev.Config{Nodes: 1, Shards: 1})
	c.save(memories, "ada", "k", wire.JSON("green tea"))
	c.abandonCostlyLists(memories, "eve:1", "eve:2", "eve:3")

	other, err := c.dial(), error(nil)
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var found client.SearchResult
		if found, err = other.Search(t.Context(), client.SearchRequest{Owner: "ada", Query: "tea"}); err == nil && len(found.Memories) == 1 {
			return
		}
	}
	t.Errorf("another owner's search still gets %v", err)
}

// The other owner's search is huge too, so it needs the lane that the costly list has.
func TestACostlyReadKeepsNoLargeOwnerWaiting(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	c := newCluster(t)
	memories := c.start(dev.Config{Nodes: 1, Shards: 1})
	for i := range 40 {
		c.save(memories, "ada", fmt.Sprint(i), wire.JSON(strings.Repeat("green tea ", 100_000)))
	}
	c.abandonCostlyLists(memories, "eve")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if found, err := c.dial().Search(ctx, client.SearchRequest{Owner: "ada", Query: "tea", Limit: 1}); err != nil || len(found.Memories) != 1 {
		t.Errorf("the other owner's search got %v", err)
	}
}
