package node_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) rollBack(m wire.Migration) {
	for _, step := range []struct {
		call  wire.Call
		until wire.MigrationState
	}{
		{wire.Call{Verb: wire.StartMigration, Migration: &m}, wire.Moved},
		{wire.Call{Verb: wire.RollBackMigration, Name: m.Name}, wire.RolledBack},
	} {
		c.until("the migration is "+string(step.until), func() bool { return c.call(step.call).Migration.State == step.until })
	}
}

// answer returns the code that the leader gives an operation, sent with a key.
func (c *cluster) answer(key *wire.Credential, owner string, op wire.Op) memory.Code {
	req := wire.Request{
		Lease:   wire.Token{ID: 1, LastTick: math.MaxUint64, Versions: memory.Versions{App: 1, Store: memory.StoreVersion}},
		Cluster: c.id, Shard: c.target, Owner: owner, Ops: []wire.Op{op}, NotAfter: dawn.Add(c.now + time.Minute),
	}
	c.requests++
	binary.BigEndian.PutUint64(req.ID[:], c.requests)
	var resp wire.Response
	if err := codec.Decode(c.awaitLead().exchange(wire.Keyed(key, req.Frame())), &resp); err != nil {
		c.Fatal(err)
	}
	if resp.Err == nil {
		return ""
	}
	return resp.Err.Code
}

func TestAConfinedKeyErasesNoOtherTenant(t *testing.T) {
	c := newCluster(t, 3)
	c.rollBack(wire.Migration{Name: "sale", Version: 2, From: wire.Pattern{Owner: new("acme:{id}")}, To: wire.Pattern{Owner: new("globex:{id}")}})
	admin, globex := wire.Credential{1}, wire.Credential{2}
	create := func(credential wire.Credential, spec wire.KeySpec) wire.Call {
		return wire.Call{Cluster: c.id, Verb: wire.CreateKey, Key: &wire.Key{ID: credential.ID(), Digest: credential.Digest(), KeySpec: spec}}
	}
	c.call(create(admin, wire.KeySpec{Name: "admin", Roles: wire.Roles}))
	c.wait(2 * time.Second)
	confined := create(globex, wire.KeySpec{Name: "globex", Roles: []wire.Role{wire.EraseRole}, OwnerPrefix: "globex:"})
	for _, m := range c.members {
		m.exchange(wire.Keyed(&admin, wire.JSONFrame(wire.ControlFrame, confined)))
	}
	c.wait(2 * time.Second)

	erase := wire.Op{Kind: wire.EraseOwner}
	if got := c.answer(&globex, "globex:bo", erase); got != memory.Forbidden {
		t.Errorf("the confined key's erase got %q", got)
	}
	if got := c.answer(&admin, "globex:bo", erase); got != "" {
		t.Errorf("an unconfined key's erase got %q", got)
	}
}
