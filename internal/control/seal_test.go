package control_test

import (
	"bytes"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

func renaming(name, from, to string) wire.Call {
	return wire.Call{Verb: wire.StartMigration, By: wire.Actor{Name: "operator"}, Migration: &wire.Migration{
		Name: name, Version: 1, From: wire.Pattern{Owner: &from}, To: wire.Pattern{Owner: &to},
	}}
}

func (c *cluster) admitted(call wire.Call) wire.Call {
	c.t.Helper()
	logged, err := c.Admit(&call)
	if err != nil {
		c.t.Fatal(err)
	}
	return *logged
}

func (c *cluster) stores(text string) bool {
	for _, value := range c.store.Snapshot().Scan(kv.Under(kv.In(layout.ControlSpace))) {
		if bytes.Contains(value, []byte(text)) {
			return true
		}
	}
	return false
}

func TestAnOwnerIsSealedBeforeTheLog(t *testing.T) {
	c := foundAt(t, memory.StrictVersion)
	first := renaming("first", "anastasia", "beatrice")
	c.migrate(c.admitted(first), wire.CommitMigration)
	status := c.ok(c.admitted(first)).Migration
	want(t, "the repeat", status.State, wire.Committed)
	want(t, "the owner shown", *status.To.Owner, rekey.OneOwner)
	c.refused(c.admitted(renaming("first", "anastasia", "cecilia")), memory.Conflict, "other patterns")
	for code, call := range map[memory.Code]wire.Call{memory.Conflict: renaming("reuse", "cecilia", "anastasia"), memory.InvalidRequest: c.admitted(first)} {
		if _, err := c.Admit(&call); err == nil || err.Code != code {
			t.Errorf("%s got %v, want %s", wire.JSON(call), err, code)
		}
	}
	c.migrate(c.admitted(renaming("undo", "beatrice", "anastasia")), wire.CommitMigration)
	for _, e := range c.log {
		want(t, "a name in the log", bytes.Contains(e.Body, []byte("anastasia")) || bytes.Contains(e.Body, []byte("beatrice")), false)
	}
	audit := wire.JSON(c.ok(wire.Call{Verb: wire.ListAudit}))
	want(t, "an audit trail with placeholders alone", bytes.Contains(audit, []byte(rekey.OneOwner)) && !bytes.Contains(audit, []byte("sealed")), true)
}

func TestTheFenceSealsWhatVersion2Stored(t *testing.T) {
	c := foundAt(t, memory.DerivedVersion)
	sealed := renaming("forged", "anastasia", "beatrice")
	*sealed.Migration = rekey.Seal(*sealed.Migration, c.View().Map.Placer())
	c.refused(sealed, memory.InvalidRequest, "braces") // as by a replica of version 2

	c.migrate(c.admitted(renaming("first", "anastasia", "beatrice")), wire.CommitMigration)
	open := c.admitted(renaming("open", "beatrice", "cecilia"))
	c.ok(open)
	c.settle()
	want(t, "a name below the fence", c.stores("anastasia"), true)
	for id := range wire.NodeID(3) {
		c.apply(wire.Command{Reports: []wire.NodeReport{{Node: id + 1, StoreVersion: memory.StrictVersion}}})
	}
	c.ok(raise(memory.StoreFleet, memory.StrictVersion, false))
	c.settle()
	c.ok(open) // admitted before the fence
	for _, name := range []string{"anastasia", "beatrice", "cecilia"} {
		want(t, name, c.stores(name) || bytes.Contains(wire.JSON(c.View()), []byte(name)), false)
	}
}
