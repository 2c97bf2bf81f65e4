package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/backup/membucket"
)

// For a spell one node sees a clone of the target's increments and API keys. It shares the rest, since
// evidence and backups at a clone would need an operator in the storm. The tests of package node have those.

const (
	clonedTarget Case = "cloned_target"
	lapseMended  Case = "backups taken since writes had gone to a clone"
)

type clone struct {
	seenBy  *machine
	objects membucket.Bucket
}

func (w *world) cloneTarget() {
	w.clone, w.wasCloned = &clone{w.anyMachine(), maps.Clone(w.objects)}, true
	w.tracef(w.clone.seenBy.name, "FAULT %s", clonedTarget)
	w.sleep(w.withinStorm(2 * w.spell()))
	w.tracef(w.clone.seenBy.name, "HEALED %s", clonedTarget)
	w.clone = nil
	w.count(clonedTarget)
}

// holderOf returns where a node finds an object. It lists and bundles the shared parcels, so it must find those of its own too.
func (t target) holderOf(name string) membucket.Bucket {
	has := func(part string) bool { return strings.Contains(name, part) }
	if t.clone == nil || !slices.ContainsFunc([]string{"/node-", "/patch-", "/api-keys", "/lapses", "/sent-", "/watermarks-"}, has) ||
		has(fmt.Sprintf("/node-%d/", t.clone.seenBy.id)) && t.objects[name] != nil {
		return t.objects
	}
	return t.clone.objects
}

// checkLapses finds one that no clone explains. Each costs a backup.
func (w *world) checkLapses() {
	for name := range w.objects {
		if !strings.HasSuffix(name, "/lapses") {
			continue
		}
		if w.count(lapseMended); !w.wasCloned {
			w.fail("restore: the nodes have noted a lapse, though all have seen one target")
		}
	}
}
