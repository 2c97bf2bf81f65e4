package control_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/wire"
)

// withAdmin returns a cluster of the newest store version, and its first key.
func withAdmin(t *testing.T) (*cluster, wire.Actor) {
	g := genesis(3, 3, 3)
	g.StoreVersion = memory.StoreVersion
	c := found(t, g)
	c.time = memory.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	return c, wire.Actor{Key: c.ok(createKey(1, wire.KeySpec{Name: "admin", Roles: wire.Roles})).Key.ID}
}

func TestAFewKeysLeaveALeaseForAGatewayAndTheNextKey(t *testing.T) {
	c, quiet := withAdmin(t)
	var nonce uint64
	grantTo := func(actor wire.Actor, process string) wire.Call {
		call := grant(process, 1)
		nonce++
		call.By, call.Lease.Nonce, call.Lease.Versions.Store = actor, nonce, memory.StoreVersion
		return call
	}
	for keys, taken := 1, 0; keys <= 20; keys++ {
		tenant := wire.Actor{Key: c.ok(createKey(100+keys, wire.KeySpec{Name: "tenant", Roles: []wire.Role{wire.ReadRole}})).Key.ID}
		taken += c.fill(500, memory.Overloaded, func(int) wire.Call { return grantTo(tenant, escaped(lease.MaxNameBytes)) })
		for _, reply := range c.lead(grantTo(wire.Actor{}, fmt.Sprint("gateway", keys)), grantTo(quiet, fmt.Sprint("app", keys))) {
			if reply.Err != nil {
				t.Fatalf("after %d keys have taken %d leases, another caller gets %v", keys, taken, reply.Err)
			}
		}
	}
}

func TestTheTrailShowsTheLongArgumentsThatVersion4LoggedAtFloor3(t *testing.T) {
	c, admin, _ := twoAdmins(t)
	call := policy(wire.SetPolicy, 60, 1)
	call.By, call.Policy.Namespace = admin, memory.NewNamespace(strings.Repeat("x", 1000))
	const carried = `{"too_long":true,"start":"xxx","sha256":"00"}`
	call.By.Name += "\t" + carried
	c.ok(call)
	trail := c.ok(wire.Call{Verb: wire.ListAudit}).Audit
	if entry := trail[len(trail)-1]; entry.By != admin || string(entry.Details) != carried {
		t.Errorf("the entry is by %+v, with %s", entry.By, entry.Details)
	}
}

func TestTheTrailKeepsEachActionWithLongArguments(t *testing.T) {
	c, admin := withAdmin(t)
	for _, letter := range []string{"a", "b", "c", "c"} {
		call := policy(wire.SetPolicy, 60, 1)
		call.By, call.Policy.Namespace = admin, memory.NewNamespace(strings.Repeat("x", 1000)+letter)
		if err := c.lead(call)[0].Err; err != nil {
			t.Fatal(err)
		}
	}
	trail := c.ok(wire.Call{Verb: wire.ListAudit}).Audit
	want(t, "the entries for three policies", len(trail), 3)
	for _, entry := range trail {
		if details := string(entry.Details); entry.By != admin || !strings.Contains(details, "xxx") || !strings.Contains(details, "sha256") {
			t.Errorf("an entry is by %+v, with %s", entry.By, details)
		}
	}
}

func TestTwoKeysWithOneNonceInOneCommandShareNoOrigin(t *testing.T) {
	c, first, second := twoAdmins(t)
	replies := c.lead(by(first, grant("p", 1)), by(second, grant("p", 1)))
	c.ok(by(second, wire.Call{Verb: wire.ReleaseLease, Lease: &wire.LeaseRequest{ID: replies[1].Lease.Token.ID}}))
	want(t, "the lease that the first key's repeat gets", c.lead(by(first, grant("p", 1)))[0].Lease.Token.ID, replies[0].Lease.Token.ID)
}
