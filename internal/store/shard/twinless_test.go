package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A re-key leaves a new name without a twin alone, so that name keeps its namespace live.

// Only an older leader lets the last re-key start.
const intoARetiredNamespace = "app/v2>old chat<chat/v2 chat#{k}>app#m:{k}"

func TestAnEraseOfANamespaceThatIsLiveByANameWithoutATwinTakesNoOther(t *testing.T) {
	for _, c := range []struct{ story, erased, live, stays string }{
		{intoARetiredNamespace, "app/v2", "app/v2/v2/m:k", "old/keep"},
		{"a/v/v>b a/v#{k}>a#m:{k}", "a/v", "a/v/m:m:k", "a/m:keep"},
	} {
		for floor := memory.PlainVersion; floor <= memory.StoreVersion; floor++ {
			b := newBenchAt(t, floor)
			b.keep("ana", c.erased+"/keep")
			b.rekey(c.story)
			b.keep("bo", c.live)
			_ = b.asLeader("ana", eraseNamespace(c.erased)) // it may be refused
			b.holds("ana", c.stays)
		}
	}
}

func TestAnEraseMissesNothingThatWasDerivedFromANameWithoutATwin(t *testing.T) {
	for _, c := range []struct{ story, erased, source, key string }{
		{intoARetiredNamespace, "app/v2", "app/v2/v2", "m:k"},
		{"/>v a/v#{k}>a#m:{k} #{k}<#m:{k} v/a#m:{k}>b/v#m:{k}", "b", "b/v", "m:m:k"},
	} {
		for floor := memory.PlainVersion; floor <= memory.StoreVersion; floor++ {
			b := newBenchAt(t, floor)
			b.rekey(c.story)
			derived := put("v/sum/m:m:1", `{}`, forever)
			derived.Ancestors = []memory.Source{{Namespace: ns(c.source), Key: c.key}}
			b.ok("ana", derived)
			if b.asLeader("ana", eraseNamespace(c.erased)) == nil {
				b.holds("ana")
			}
		}
	}
}

func TestAnEraseTakesNoOtherNamespaceThoughARollbackLeftNamesWithoutATwin(t *testing.T) {
	for floor := memory.PlainVersion; floor <= memory.StoreVersion; floor++ {
		newBenchAt(t, floor).eraseBesideNamesWithoutATwin()
	}
}

func (b *bench) eraseBesideNamesWithoutATwin() {
	b.rekey("a#m:{k}>a/v/v#m:{k} a<a/v")
	b.keep("ana", "a/v/v/m:1")
	b.rekey("a#m:{k}>b#{k}")
	b.keep("bo", "a/v/v/k")
	b.holds("ana", "b/v/v/1")
	b.leadsTo(memory.Conflict, `"a<a/v"`, "ana", eraseNamespace("a/v"))
	b.holds("ana", "b/v/v/1")
	b.leadsTo("", "", "ana", eraseNamespace("b/v/v"))
	b.leadsTo("", "", "bo", eraseNamespace("a/v")) // which a record of his shows to be live
	b.holds("ana")
	b.holds("bo")
}
