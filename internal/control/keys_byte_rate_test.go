package control_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAKeyHasARateInBytesOnlyFromItsFloor(t *testing.T) {
	g := genesis(3, 1, 1)
	g.StoreVersion = memory.WholeVersion
	c := found(t, g)
	old := c.ok(createKey(1, wire.KeySpec{Name: "old", Roles: wire.Roles})).Key
	if c.stores("bytes_per_second") {
		t.Error("a rate in bytes is stored below its floor")
	}
	c.refusedByLeader(createKey(2, wire.KeySpec{Name: "early", Roles: wire.Roles, BytesPerSecond: 5000}), memory.NeedsFloor, "rate in bytes")

	c.raiseStoreFloorTo(memory.ByteRates)
	if got := c.ok(wire.Call{Verb: wire.GetKey, Key: &old.Key}).Key.BytesPerSecond; got != 0 {
		t.Errorf("the raise has limited an old key to %d bytes a second", got)
	}
	for i, test := range []struct {
		spec wire.KeySpec
		want int64
	}{
		{wire.KeySpec{}, 200_000 * 8192},
		{wire.KeySpec{OwnerPrefix: "acme:"}, 2000 * 8192},
		{wire.KeySpec{Rate: 100}, 4 << 20},
		{wire.KeySpec{BytesPerSecond: 5000}, 5000},
	} {
		test.spec.Name, test.spec.Roles = "new", []wire.Role{wire.WriteRole}
		if got := c.ok(c.admitted(createKey(10+i, test.spec))).Key.BytesPerSecond; got != test.want {
			t.Errorf("%+v got %d bytes a second, want %d", test.spec, got, test.want)
		}
	}
}
