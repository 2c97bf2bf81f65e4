package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARekeyThatSpellsLangGraphsNamesOtherwiseIsRefused(t *testing.T) {
	type labels = []string
	item, conversation := labels{"memories", "{owner}", "notes"}, labels{"checkpoints", "{owner}/trip", "marks"}
	for _, c := range []struct {
		stored, from, to labels
		refused          bool
	}{
		{item, labels{"memories", "ana", "notes"}, labels{"memories", "ana", "facts"}, true},
		{item, labels{"memories", "{{owner}}"}, labels{"archive", "ana"}, true},
		{item, labels{"memories", "{{owner}}", "notes"}, labels{"memories", "{{owner}}", "facts"}, false},
		{item, labels{"memories", "{user}", "notes"}, labels{"memories", "{user}", "facts"}, false},
		{item, labels{"memories", "bo"}, labels{"archive", "bo"}, false},
		{labels{"{owner}", "notes"}, labels{"ana", "notes"}, labels{"ana", "facts"}, true},
		{labels{"{owner}", "notes"}, labels{"ana"}, labels{"archive"}, false},
		{conversation, labels{"checkpoints", "ana/trip"}, labels{"checkpoints", "ana/tour"}, true},
		{conversation, labels{"checkpoints", "ana", "trip"}, labels{"checkpoints", "ana", "tour"}, true},
		{conversation, labels{"checkpoints", "{user}", "trip"}, labels{"checkpoints", "{user}", "tour"}, true},
		{conversation, labels{"checkpoints", "{{owner}}/trip"}, labels{"checkpoints", "{{owner}}/tour"}, false},
		{conversation, labels{"{kind}", "{user}", "trip"}, labels{"{kind}", "{user}", "tour"}, false},
		{labels{"checkpoints", "trip/2"}, labels{"checkpoints", "trip"}, labels{"checkpoints", "tour"}, false},
		{conversation[:2], labels{"checkpoints", "ana/trip"}, labels{"checkpoints", "ana/tour"}, true},
		{conversation, labels{"checkpoints", "ana/{id}"}, labels{"archive", "ana/{id}"}, true},
		{conversation, labels{"checkpoints", "a{id}"}, labels{"archive", "{id}"}, false},
		{item, labels{"memories", "a{id}"}, labels{"archive", "{id}"}, false},
		{labels{"checkpoints", "trip", "marks"}, labels{"checkpoints", "{app}/{id}"}, labels{"archive", "{app}/{id}"}, false},
		{labels{"checkpoints", "model", "run-1"}, labels{"checkpoints", "{job}-{n}"}, labels{"jobs", "{job}", "{n}"}, false},
	} {
		for _, floor := range []memory.Version{memory.PlainVersion, memory.WholeVersion, memory.NarrowRekeys} {
			b, op := newBenchAt(t, floor), put("1", "1", forever)
			op.Namespace = memory.NewNamespace(c.stored...)
			b.ok("ana", op)
			m := wire.Migration{Name: "move", Version: 2, From: wire.Pattern{Namespace: &c.from}, To: wire.Pattern{Namespace: &c.to}}
			if found := b.run(m, wire.Check).Collisions; found > 0 != c.refused {
				t.Errorf("at floor %d, %q to %q has %d collisions with %q", floor, c.from, c.to, found, c.stored)
			}
		}
	}
}

func TestARekeyToLangGraphsSpellingCanBeUndone(t *testing.T) {
	b := newBench(t)
	b.ok("ana", put("memories/ana/1", "1", forever))
	b.rekey("memories/ana>memories/{{owner}} memories/{{owner}}>memories/ana")
	b.holds("ana", "memories/ana/1")
}
