package shard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestASummaryMovesThoughAReKeyHasLengthenedItsAncestors(t *testing.T) {
	for label, want := range map[int]string{40: "saved", 980: "saved", 1100: "too_large"} {
		a, k := newSite(t, 9, memory.MendedVersion), newKeptAt(t, 1)
		b := &site{bench: k.bench, hasher: hasher, owner: "ana"}
		b.storeVersion = memory.StoreVersion
		b.raiseFloor()
		summary := put("facts/summary", "1", forever)
		for i := range 1000 {
			summary.Ancestors = append(summary.Ancestors, memory.Source{Namespace: ns("turns"), Key: fmt.Sprintf("%036d", i)})
		}
		a.ok("ana", summary)
		longer := strings.Repeat("t", label)
		a.rekey("turns", longer, nil)
		if b.takes(a.file(), want); want != "saved" {
			continue
		}

		k.backUp()
		b.bench = k.restored().bench
		b.storeVersion = memory.StoreVersion
		revised := put("facts/summary", "2", forever)
		revised.KeepSources = true
		b.ok("ana", revised, touchFor("facts/summary", forever))
		revised.Ancestors = []memory.Source{{Namespace: ns(longer), Key: "one more"}}
		b.refused(memory.TooLarge, b.request("ana", revised))
		b.has("2")
		b.ok("ana", eraseNamespace(longer))
		b.has()
	}
}
