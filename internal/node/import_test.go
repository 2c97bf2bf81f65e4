package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The line may have been put before the touch here, and only touched after it. Store version 3 would save it.
func TestAtFloor3AnImportIsTriedAfterTheWritesAheadOfIt(t *testing.T) {
	c := newCluster(t, 3, 3, 3)
	for _, m := range c.members {
		m.kill()
		m.binary = memory.StoreVersion
		m.start()
	}
	leader := c.awaitLead()
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	touch := wire.Op{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: time.Hour}}
	line, now := put("k", time.Hour), dawn.Add(c.now)
	line.Value, line.Line = []byte("2"), &wire.Line{Record: memory.Hash{1}, Revision: 2, CreatedAt: now.Add(-time.Second / 2), UpdatedAt: now.Add(time.Second)}
	saved, imported := leader.begin(c.request(touch)), leader.begin(c.request(line))
	if saved, imported := saved(), imported(); saved != "" || imported != memory.Conflict {
		t.Errorf("the touch got %q, and the line behind it %q", saved, imported)
	}
	line.Key = "other"
	if imported := leader.begin(c.request(line))(); imported != "" {
		t.Errorf("a line under a free name got %q", imported)
	}
}
