package shard_test

import (
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnExportRevivesNothingAfterARestoreWithIncrements(t *testing.T) {
	inThread := func(path string, lifetime time.Duration) wire.Op {
		op := put(path, "1", ttl(lifetime))
		op.ExpiresWith = new(ns("chat"))
		return op
	}
	derived := put("a/summary", "1", forever)
	derived.Ancestors = []memory.Source{source("turns/1")}

	k := newKept(t)
	k.wait(time.Hour)
	k.imports(k.foreign("a/copy", 1), wire.LineSaved)
	k.putAll("a/touched", "a/overwritten", "a/summary", "turns/1")
	k.ok("ana", inThread("chat/1", time.Hour), inThread("chat/2", time.Hour))
	base := k.backUp()
	k.wait(time.Minute)
	k.putAll("a/copy")
	lines := map[string]wire.Op{}
	for _, path := range []string{"a/copy", "a/touched", "a/overwritten", "a/summary", "chat/1", "chat/2"} {
		line := k.export(path)
		line.Line.Record, line.Line.Revision = memory.Hash{}, 0 // without its origin
		line.ExpiresWith = k.record(path).ExpiresWith
		lines[path] = line
	}
	k.wait(time.Minute)
	brief := ttl(time.Second)
	k.ok("ana", touchFor("a/touched", brief), put("a/overwritten", "2", brief), put("a/copy", "2", brief), inThread("chat/1", time.Second), derived)
	k.ok("ana", on(wire.EraseKey, "turns/1"))
	k.wait(time.Minute)
	k.ship()

	for path, line := range lines {
		n, _, err := k.restoreUntil(base, backup.Latest, wire.Everywhere, math.MaxInt)
		must(n, err).send(n.request("ana", line))
		if len(records(n.ok("ana", on(wire.Get, path)))) > 0 {
			t.Errorf("%s is back", path)
		}
	}
}

func TestAnExportRevivesNothingUnderANameOrInAThreadThatWentOn(t *testing.T) {
	inThread := func(op wire.Op) wire.Op {
		op.ExpiresWith = new(ns("chat"))
		return op
	}
	withPedigree := func(op wire.Op) wire.Op {
		op.Line.UpdatedAt = op.Line.UpdatedAt.Add(-time.Hour)
		op.Line.CreatedAt = op.Line.UpdatedAt
		op.Line.Pedigree = &memory.Pedigree{Record: op.Line.Record, WrittenAt: op.Line.UpdatedAt, Been: []memory.Hash{{1}}}
		return op
	}
	brief := ttl(time.Second)
	for name, test := range map[string]struct{ before, after func(*kept) }{
		"the thread begins anew": {after: func(k *kept) { k.ok("ana", inThread(put("chat/3", "3", ttl(time.Hour)))) }},
		"a line begins the thread anew": {after: func(k *kept) {
			k.imports(inThread(withPedigree(k.foreign("chat/3", 1))), wire.LineSaved)
		}},
		"the name had a copy that ran out": {before: func(k *kept) {
			line := withPedigree(k.foreign("a/1", 1))
			line.Lifetime = memory.Lifetime{Deadline: k.now.Add(time.Minute)}
			k.imports(line, wire.LineSaved)
			k.wait(time.Hour)
		}},
		"the name had a copy":  {before: func(k *kept) { k.imports(withPedigree(k.foreign("a/1", 1)), wire.LineSaved) }},
		"the name gets a copy": {after: func(k *kept) { k.imports(withPedigree(k.foreign("a/1", 1)), wire.LineSaved) }},
	} {
		k := newKept(t)
		if k.wait(2 * time.Hour); test.before != nil {
			test.before(k)
		}
		base := k.backUp()
		k.ok("ana", put("a/1", `"gone"`, forever), inThread(put("chat/1", `"gone"`, ttl(time.Hour))))
		lines := map[string]wire.Op{}
		for _, path := range []string{"a/1", "chat/1"} {
			line := k.export(path)
			line.Line.Record, line.Line.Revision, line.Line.Pedigree = memory.Hash{}, 0, nil // without its origin
			line.ExpiresWith = k.record(path).ExpiresWith
			lines[path] = line
		}
		k.wait(time.Minute)
		k.ok("ana", touchFor("a/1", brief), inThread(put("chat/2", "2", brief)))
		if k.wait(time.Minute); test.after != nil {
			test.after(k)
		}
		k.ship()

		for path, line := range lines {
			n, _, err := k.restoreUntil(base, backup.Latest, wire.Everywhere, math.MaxInt)
			must(n, err).send(n.request("ana", line))
			if found := records(n.ok("ana", on(wire.Get, path))); len(found) > 0 && string(found[0].Value) == `"gone"` {
				t.Errorf("%s, and %s is back", name, path)
			}
		}
	}
}
