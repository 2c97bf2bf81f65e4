package control_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestTheTrailShowsAKeysRateAndThatItIsConfined(t *testing.T) {
	g := genesis(3, 1, 1)
	g.StoreVersion = memory.WholeVersion
	c := found(t, g)
	root := wire.Key{ID: "0000000000000001", KeySpec: wire.KeySpec{Name: "root", Roles: []wire.Role{"admin"}}}
	tenant := wire.Key{ID: "0000000000000002", KeySpec: wire.KeySpec{Name: "tenant", Roles: []wire.Role{"read"}, OwnerPrefix: "acme:", Rate: 7}}
	c.ok(wire.Call{Verb: wire.CreateKey, Key: &root})
	c.ok(wire.Call{Verb: wire.CreateKey, Key: &tenant, By: wire.Actor{Key: root.ID, Name: root.Name}})
	details := string(c.ok(wire.Call{Verb: wire.ListAudit}).Audit[0].Details)
	if !strings.Contains(details, `"rate":7`) || !strings.Contains(details, "owner_prefix") || strings.Contains(details, "acme") {
		t.Errorf("the entry has %s", details)
	}
}
