package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestAnEraseOfANamespaceWhoseKeysHaveAllLeftIsRefused(t *testing.T) {
	for _, c := range []struct{ saved, rekeys, erased, other string }{
		{"episodic/note:1", "episodic#note:{i}>journal#{i}", "episodic", "episodic/k"},
		{"episodic/a/note:1", "episodic#note:{i}>journal#{i}", "episodic/a", "episodic/a/k"},
		{"notes/1", "notes#{i}>episodic#note:{i} episodic#note:{i}>journal#{i}", "episodic", "episodic/k"},
		{"episodic/note:1", "episodic#note:{i}>journal#{i} episodic>talk", "episodic", "talk/k"},
		{"episodic/a:1", "episodic#{t}:{i}>journal/{t}#{i}", "episodic", "episodic/k"},
	} {
		t.Run(c.rekeys, func(t *testing.T) {
			b := newBench(t)
			b.keep("ana", c.saved)
			b.rekey(c.rekeys)
			b.leadsTo(memory.Conflict, `"journal"`, "ana", eraseNamespace(c.erased))
			b.leadsTo("", "", "bo", eraseNamespace(c.erased))

			b.keep("ana", c.other)
			b.leadsTo("", "", "ana", eraseNamespace(c.erased))
			b.leadsTo("", "", "ana", eraseNamespace("journal"))
			b.holds("ana")
			b.leadsTo("", "", "ana", eraseNamespace(c.erased))
		})
	}
}
