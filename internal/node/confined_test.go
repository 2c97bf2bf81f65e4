package node_test

import (
	"cmp"
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// callWith is call for a cluster that has keys.
func (c *cluster) callWith(key *wire.Credential, call wire.Call) (reply wire.Reply) {
	c.Helper()
	call.Cluster = c.id
	frame := wire.Keyed(key, wire.JSONFrame(wire.ControlFrame, call))
	c.until("the control group takes "+string(call.Verb), func() bool {
		for _, m := range c.members {
			if reply = (wire.Reply{}); m.node != nil && json.Unmarshal(m.exchange(frame), &reply) == nil && reply.Err == nil {
				return true
			}
		}
		return false
	})
	return reply
}

// confine makes a key that may do everything, and one that may do so for the owners with a prefix.
func (c *cluster) confine(prefix string) (admin, confined *wire.Credential) {
	admin, confined = &wire.Credential{1}, &wire.Credential{2}
	create := func(key *wire.Credential, spec wire.KeySpec) {
		c.callWith(admin, wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: key.ID(), Digest: key.Digest(), KeySpec: spec}})
		c.wait(2 * time.Second)
	}
	create(admin, wire.KeySpec{Name: "admin", Roles: wire.Roles})
	create(confined, wire.KeySpec{Name: "tenant", Roles: []wire.Role{wire.ReadRole, wire.WriteRole, wire.EraseRole}, OwnerPrefix: prefix})
	return admin, confined
}

// keyed returns a request under an idempotency key.
func (c *cluster) keyed(id byte, owner string, ops ...wire.Op) *wire.Request {
	return &wire.Request{
		Lease:   wire.Token{ID: 1, LastTick: math.MaxUint64, Versions: memory.Versions{App: 1, Store: memory.StoreVersion}},
		Cluster: c.id, Shard: c.target, Owner: owner, Ops: ops, NotAfter: dawn.Add(c.now + time.Minute), ID: memory.Hash{0xff, id}, Fingerprint: 1,
	}
}

func (c *cluster) sendWith(key *wire.Credential, req *wire.Request) (resp wire.Response) {
	c.Helper()
	if err := codec.Decode(c.awaitLead().exchange(wire.Keyed(key, req.Frame())), &resp); err != nil {
		c.Fatal(err)
	}
	return resp
}

var sale = wire.Migration{Name: "sale", Version: 2, From: wire.Pattern{Owner: new("acme:{id}")}, To: wire.Pattern{Owner: new("globex:{id}")}}

func TestARetiredNameLeadsAConfinedKeyToNoOtherTenant(t *testing.T) {
	c := newCluster(t, 3)
	c.rollBack(sale)
	admin, globex := c.confine("globex:")
	if resp := c.sendWith(admin, c.keyed(1, "acme:bo", put("k", time.Hour))); resp.Err != nil {
		t.Fatal(resp.Err)
	}
	theirs := wire.RowRef{Place: c.hasher.Owner("acme:bo")}
	for what, req := range map[string]*wire.Request{
		"get":          c.keyed(2, "globex:bo", get("k")),
		"list":         c.keyed(2, "globex:bo", wire.Op{Kind: wire.List, Limit: 1}),
		"repeat":       c.keyed(1, "globex:bo", put("k", time.Hour)),
		"put":          c.keyed(2, "globex:bo", put("k", time.Hour)),
		"batch":        c.keyed(2, "globex:bo", get("k"), put("k", time.Hour)),
		"recall":       c.keyed(2, "globex:bo", wire.Op{Kind: wire.Recall, Row: theirs}),
		"traces":       c.keyed(2, "globex:bo", wire.Op{Kind: wire.GetTraces, Row: theirs}),
		"receipt":      c.keyed(2, "globex:bo", wire.Op{Kind: wire.GetPurge, Row: theirs}),
		"live receipt": c.keyed(2, "acme:bo", wire.Op{Kind: wire.GetPurge, Row: theirs}),
	} {
		if resp := c.sendWith(globex, req); resp.Err == nil || resp.Err.Code != memory.Forbidden || strings.Contains(resp.Err.Message, "acme") {
			t.Errorf("its %s got %v", what, resp.Err)
		}
	}
	if resp := c.sendWith(admin, c.keyed(2, "acme:bo", wire.Op{Kind: wire.EraseOwner})); resp.Err != nil {
		t.Errorf("the other tenant's erase, under an idempotency key that the confined key had tried, got %v", resp.Err)
	}
}

// Some write waits in the log behind the entry that retires its name.
func TestAWriteThatARollbackOvertakesIsToldNoName(t *testing.T) {
	c := newCluster(t, 3)
	c.call(wire.Call{Verb: wire.StartMigration, Migration: &sale})
	admin, globex := c.confine("globex:")
	c.until("the records have moved", func() bool {
		return c.callWith(admin, wire.Call{Verb: wire.StartMigration, Migration: &sale}).Migration.State == wire.Moved
	})
	leader, codes := c.awaitLead(), map[memory.Code]int{}
	c.syncTakes = 50 * time.Millisecond
	c.callWith(admin, wire.Call{Verb: wire.RollBackMigration, Name: sale.Name})
	c.until("the name is forbidden", func() bool {
		c.owner = "globex:bo"
		leader.node.Handle(wire.Keyed(globex, c.request(put("k", time.Hour))), func(frame []byte) {
			var resp wire.Response
			if _ = codec.Decode(frame, &resp); resp.Err != nil {
				if codes[resp.Err.Code]++; strings.Contains(resp.Err.Message, "acme") {
					t.Errorf("the key was told: %v", resp.Err)
				}
			}
		})
		return codes[memory.Forbidden] > 0
	})
	if c.wait(time.Second); codes[memory.OutcomeUnknown] == 0 {
		t.Errorf("no write was overtaken: %v", codes)
	}
}

func TestAConfinedKeyReadsOnlyItsOwnersTraces(t *testing.T) {
	c := newCluster(t, 1)
	_, eve := c.confine("acme:")
	for owner, served := range map[string]bool{"acme:eve": true, "ana": false} {
		traces := wire.Op{Kind: wire.GetTraces, Row: wire.RowRef{Place: c.hasher.Owner(owner)}}
		if resp := c.sendWith(eve, c.keyed(1, "acme:eve", traces)); (resp.Err == nil) != served {
			t.Errorf("asking for those of %s got %v", owner, resp.Err)
		}
	}
}

// Store version 2 let a name pass from one owner to another, so its former place may be another tenant's.
func withAReusedName(t *testing.T) *cluster { return withAReusedNameAt(t, memory.StoreVersion) }

func withAReusedNameAt(t *testing.T, floor memory.Version) *cluster {
	c := newClusterAt(t, 2)
	c.rollBack(sale)
	c.reuseName()
	if floor < memory.StoreVersion { // or this build would raise it straight to its own
		c.members[0].restartOn(floor)
		c.until("the older binary serves", func() bool { return c.storeFloor().Floor == floor.EntryFloor() })
		raise := wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: floor}
		c.until("the floor is raised", func() bool { return c.call(raise).Floor.Floor == floor })
	}
	c.upgrade()
	c.outwaitRepeats()
	return c
}

func (c *cluster) reuseName() {
	next := wire.Migration{Name: "next", Version: 3, From: wire.Pattern{Owner: new("initech:{id}")}, To: sale.To}
	c.until("the name is reused", func() bool {
		return c.call(wire.Call{Verb: wire.StartMigration, Migration: &next}).Migration.State == wire.Moved
	})
}

func (c *cluster) outwaitRepeats() {
	for range 23 {
		c.wait(30 * time.Second)
	}
}

func TestAReusedNameLeadsAConfinedKeyToNoFormerHolder(t *testing.T) {
	c := withAReusedName(t)
	admin, globex := c.confine("globex:")
	ask := func(key *wire.Credential, kind wire.OpKind, root string) *memory.Error {
		req := c.keyed(1, "globex:bo", wire.Op{Kind: kind, Row: wire.RowRef{Place: c.hasher.Owner(root)}})
		req.Validity = wire.MaxValidity
		return c.sendWith(key, req).Err
	}
	if err := ask(globex, wire.GetTraces, "acme:bo"); err == nil || err.Code != memory.Forbidden {
		t.Errorf("asking for the former holder's traces got %v", err)
	}
	if err := cmp.Or(ask(globex, wire.GetTraces, "globex:bo"), ask(globex, wire.Recall, "acme:bo")); err != nil {
		t.Errorf("what an import or a keyed write must ask got %v", err)
	}
	if resp := c.sendWith(admin, c.keyed(2, "acme:bo", get("k"), wire.Op{Kind: wire.EraseKey, Key: "k"})); resp.Err != nil {
		t.Errorf("after those questions, the former holder's erase got %v", resp.Err)
	}
	if err := ask(admin, wire.GetTraces, "acme:bo"); err != nil {
		t.Errorf("an unconfined key got %v", err)
	}
}

// recallAtFormerHolder has acme erase under an idempotency key, and globex ask there about that key and another.
func recallAtFormerHolder(t *testing.T) (used, unused wire.Response) {
	c := withAReusedName(t)
	admin, globex := c.confine("globex:")
	erase := c.keyed(1, "acme:bo", wire.Op{Kind: wire.EraseKey, Key: "k"})
	recall := func(id memory.Hash) wire.Response {
		return c.sendWith(globex, c.keyed(2, "globex:bo", wire.Op{Kind: wire.Recall, Row: wire.RowRef{Place: c.hasher.Owner("acme:bo")}, Key: string(id[:])}))
	}
	erased := c.sendWith(admin, erase)
	if used, unused = recall(erase.ID), recall(memory.Hash{1}); cmp.Or(erased.Err, used.Err, unused.Err) != nil {
		t.Fatal(erased.Err, used.Err, unused.Err)
	}
	return used, unused
}

func TestARecallCountsNoErasesOfAFormerHolder(t *testing.T) {
	if _, resp := recallAtFormerHolder(t); resp.Epoch != 0 || resp.Results[0].Epoch != 0 {
		t.Errorf("the key was told the other tenant's epoch: %+v", resp)
	}
}

func TestARecallConfirmsNoIdempotencyKeyOfAFormerHolder(t *testing.T) {
	if used, unused := recallAtFormerHolder(t); used.Results[0].Revision != unused.Results[0].Revision {
		t.Error("the key can tell which idempotency key the other tenant has used")
	}
}

// The name led to acme's owner when the erase was first sent, and now leads to initech's.
func TestSoonAfterANameIsReusedNoRepeatAppliesAndNoGuessIsAnswered(t *testing.T) {
	c := newClusterAt(t, 2)
	c.until("the records have moved", func() bool {
		return c.call(wire.Call{Verb: wire.StartMigration, Migration: &sale}).Migration.State == wire.Moved
	})
	erase := wire.Op{Kind: wire.EraseKey, Key: "k"}
	if resp := c.sendWith(new(wire.Credential), c.keyed(1, "globex:bo", erase)); resp.Err != nil {
		t.Fatal(resp.Err)
	}
	c.rollBack(sale)
	c.reuseName()
	c.upgrade()
	admin, globex := c.confine("globex:")
	for range 2 {
		for id := byte(1); id <= 2; id++ {
			repeat := c.keyed(id, "globex:bo", erase)
			recall := c.keyed(3, "globex:bo", wire.Op{Kind: wire.Recall, Row: wire.RowRef{Place: c.hasher.Owner("acme:bo")}, Key: string(repeat.ID[:])})
			for _, req := range []*wire.Request{repeat, recall} {
				if err := c.sendWith(globex, req).Err; err == nil || err.Code != memory.Unavailable || strings.Contains(err.Message, "acme") {
					t.Errorf("the confined key got %v", err)
				}
			}
			if resp := c.sendWith(admin, recall); resp.Err != nil || (resp.Results[0].Revision != 0) != (id == 1) {
				t.Errorf("a key for both owners got %+v", resp)
			}
		}
		c.members[0].kill()
		c.members[0].start()
		c.wait(5 * time.Second)
	}
}

func (c *cluster) raiseFloorWith(key *wire.Credential, floor memory.Version) {
	c.until("the floor is raised", func() bool {
		return c.callWith(key, wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: floor}).Floor.Floor == floor
	})
	c.outwaitRepeats()
}

// withAKeyToGuess has acme write under idempotency key 1, at a store floor.
func withAKeyToGuess(t *testing.T, floor memory.Version) (*cluster, *wire.Credential) {
	c := withAReusedNameAt(t, floor)
	admin, globex := c.confine("globex:")
	c.raiseFloorWith(admin, floor)
	if err := c.putWith(admin, 1, "acme:bo"); err != nil {
		t.Fatal(err)
	}
	return c, globex
}

func (c *cluster) putWith(key *wire.Credential, id byte, owner string) *memory.Error {
	return c.sendWith(key, c.keyed(id, owner, put("k", time.Hour))).Err
}

func TestAWriteConfirmsNoIdempotencyKeyOfAFormerHolder(t *testing.T) {
	longtest.Mark(t)
	for _, floor := range []memory.Version{oldestFloor, memory.StoreVersion} {
		c, globex := withAKeyToGuess(t, floor)
		if err := c.putWith(globex, 1, "globex:bo"); err != nil {
			t.Errorf("at floor %d the key can tell which idempotency key the other tenant has used: %v", floor, err)
		}
	}
}

func TestAConfinedKeyWritesForANewOwnerUnderAReusedPrefix(t *testing.T) {
	c, globex := withAKeyToGuess(t, oldestFloor)
	if err := c.putWith(globex, 2, "globex:new"); err != nil {
		t.Error(err)
	}
}

// The refusal goes by the re-keys' patterns, or it would show whether the other tenant had such an owner.
func TestAConfinedKeyWritesForANewOwnerUnderAReusedPrefixSoonAfterAnUpgrade(t *testing.T) {
	if openbug.Reproduces(t, "a migration passed this name on") {
		return
	}
	c := newClusterAt(t, 2)
	c.rollBack(sale)
	c.reuseName()
	c.outwaitRepeats()
	c.upgrade()
	_, globex := c.confine("globex:")
	if err := c.putWith(globex, 2, "globex:new"); err != nil {
		t.Error(err)
	}
}
