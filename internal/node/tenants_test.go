package node_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// makeKeys makes a key that may do everything, and then some that may only read. None has a rate to speak of.
func (c *cluster) makeKeys(count int) (admin *wire.Credential, readers []*wire.Credential) {
	admin = &wire.Credential{1}
	create := func(key *wire.Credential, roles ...wire.Role) *wire.Credential {
		spec := wire.KeySpec{Name: "tenant", Roles: roles, Rate: 1_000_000}
		c.callWith(admin, wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: key.ID(), Digest: key.Digest(), KeySpec: spec}})
		c.wait(2 * time.Second)
		return key
	}
	create(admin, wire.Roles...)
	for i := range count {
		readers = append(readers, create(&wire.Credential{byte(2 + i)}, wire.ReadRole))
	}
	return admin, readers
}

func grantOf(nonce uint64) wire.Call {
	versions := memory.Versions{App: 1, Store: memory.StoreVersion}
	return wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{Nonce: nonce, Process: fmt.Sprint("assistant-", nonce), Versions: versions}}
}

func longLeases(cfg *node.Config) { cfg.LeasePeriod = time.Hour }

func TestTwoKeysWithOneNonceLeaveTheReplicasAlike(t *testing.T) {
	c := newCurrentCluster(t, 3, longLeases)
	_, keys := c.makeKeys(2)
	c.callWith(keys[0], grantOf(7))
	grant := grantOf(7)
	grant.Cluster = c.id
	var second wire.Reply // to refuse it is right too
	for _, m := range c.members {
		if reply := (wire.Reply{}); json.Unmarshal(m.exchange(wire.Keyed(keys[1], wire.JSONFrame(wire.ControlFrame, grant))), &reply) == nil && reply.Err == nil {
			second = reply
		}
	}
	if second.Lease != nil {
		c.callWith(keys[1], wire.Call{Verb: wire.ReleaseLease, Lease: &wire.LeaseRequest{ID: second.Lease.Token.ID}})
	}
	c.wait(time.Second)
	c.members[2].kill()
	c.members[2].start()
	c.wait(2 * time.Second)

	c.callWith(keys[0], grant)
	c.wait(5 * time.Second) // which fails the test if a node stops
}

// workOfCalls sends a call so many times at once. It returns what the node's loop allocates
// for them before it comes to a put that arrives next.
func (m *member) workOfCalls(key *wire.Credential, call wire.Call, times int) (bytes uint64) {
	call.Cluster = m.cluster.id
	var replies [][]byte
	for range times {
		m.node.Handle(wire.Keyed(key, wire.JSONFrame(wire.ControlFrame, call)), func(reply []byte) { replies = append(replies, slices.Clone(reply[:min(len(reply), 1000)])) })
	}
	ahead := m.queue
	m.queue = nil
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, turn := range ahead {
		turn()
	}
	runtime.ReadMemStats(&after)
	m.until("each call is answered", func() bool { return len(replies) == times })
	if !slices.ContainsFunc(replies, func(reply []byte) bool { return !strings.Contains(string(reply), `"error"`) }) {
		m.Fatalf("every call was refused: %s", replies[0])
	}
	return after.TotalAlloc - before.TotalAlloc
}

func TestQuestionsToTheControlGroupHoldUpNoPut(t *testing.T) {
	const leases, questions = 2000, 200
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.LeasePeriod, cfg.DigestEvery = time.Hour, time.Hour })
	c.wait(5 * time.Second)
	leader := c.controlLeader()
	admin, keys := c.makeKeys(1)
	for nonce := range uint64(leases) {
		c.callWith(admin, grantOf(nonce+1))
	}
	if raise := c.callWith(admin, wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 2}).Floor; len(raise.Holdouts) == 0 {
		t.Fatalf("no lease holds up the raise: %+v", raise)
	}
	for _, asker := range []struct {
		key  *wire.Credential
		call wire.Call
	}{{keys[0], wire.Call{Verb: wire.GetFloor, Fleet: memory.AppFleet}}, {admin, wire.Call{Verb: wire.GetStatus}}} {
		if one, many := leader.workOfCalls(asker.key, asker.call, 1), leader.workOfCalls(asker.key, asker.call, questions); many > 20*one+4<<20 {
			t.Errorf("%s: %d questions at once cost the loop %d KiB, and one costs %d KiB", asker.call.Verb, questions, many>>10, one>>10)
		}
	}
}

func TestOneKeysCallsForTheStatusAreBounded(t *testing.T) {
	c := newCurrentCluster(t, 3, longLeases)
	admin, _ := c.makeKeys(0)
	leader, ask := c.controlLeader(), wire.Keyed(admin, wire.JSONFrame(wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.GetStatus}))
	for range 2 {
		served, refused := 0, 0
		for range 200 {
			leader.node.Handle(ask, func(frame []byte) {
				if bytes.Contains(frame, []byte(memory.Overloaded)) {
					refused++
				} else {
					served++
				}
			})
		}
		leader.until("each call is answered", func() bool { return served+refused == 200 })
		if served != 64 {
			t.Fatalf("%d of 200 calls at once were served, want 64", served)
		}
	}
}

// So many keys would share a count, if those were kept by a hash.
func TestNoKeysCallsForTheStatusDenyAnothers(t *testing.T) {
	c := newCurrentCluster(t, 3, longLeases)
	admin, _ := c.makeKeys(0)
	var keys []*wire.Credential
	for i := range 60 {
		key := new(wire.Credential)
		_, _ = c.random.Read(key[:])
		spec := wire.KeySpec{Name: fmt.Sprint("operator", i), Roles: wire.Roles, Rate: 1_000_000}
		c.callWith(admin, wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: key.ID(), Digest: key.Digest(), KeySpec: spec}})
		keys = append(keys, key)
	}
	c.wait(2 * time.Second)
	leader, answered, refused := c.controlLeader(), 0, 0
	for _, key := range keys {
		for range 64 {
			leader.node.Handle(wire.Keyed(key, wire.JSONFrame(wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.GetStatus})), func(frame []byte) {
				if answered++; bytes.HasPrefix(frame, []byte(`{"error"`)) {
					refused++
				}
			})
		}
	}
	if leader.until("each call is answered", func() bool { return answered == 64*len(keys) }); refused > 0 {
		t.Errorf("%d calls were refused, though no key had more than 64", refused)
	}
}

// The former leader has logged the first key's grant, and the new one has not applied it when the second key asks.
func TestANewLeaderGrantsNoLeaseBeforeItHasAppliedTheLastOnes(t *testing.T) {
	c := newCurrentCluster(t, 3, longLeases)
	_, keys := c.makeKeys(2)
	grant := grantOf(7)
	grant.Cluster = c.id
	var granted [2]*wire.Grant
	send := func(to *member, key int) {
		to.node.Handle(wire.Keyed(keys[key], wire.JSONFrame(wire.ControlFrame, grant)), func(frame []byte) {
			if reply := (wire.Reply{}); json.Unmarshal(frame, &reply) == nil && reply.Err == nil {
				granted[key] = reply.Lease
			}
		})
	}
	former := c.controlLeader()
	c.severed = func(_, to wire.NodeID) bool { return to == former.id }
	send(former, 0)
	c.wait(200 * time.Millisecond)
	former.kill()
	c.severed, c.syncTakes = nil, 100*time.Millisecond
	c.until("the second key has a lease", func() bool {
		for _, m := range c.members {
			if m != former {
				send(m, 1)
			}
		}
		return granted[1] != nil
	})
	c.syncTakes = 0
	c.wait(2 * time.Second)
	first := c.callWith(keys[0], grant).Lease.Token.ID
	if first > granted[1].Token.ID {
		t.Errorf("the first key's repeat got lease %d, which is newer than the second key's %d", first, granted[1].Token.ID)
	}
}
