package node_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// The request is let in by the old keys, and gets its turn after the revocation is logged.
func TestARequestLetInByOldKeysIsRefused(t *testing.T) {
	for _, op := range []wire.Op{put("k", time.Hour), {Kind: wire.List, Limit: 1000}} {
		c := newCluster(t, 3)
		leader := c.awaitLead()
		var resp wire.Response
		leader.node.Handle(leader.request(op), func(frame []byte) { _ = codec.Decode(frame, &resp) })
		held := c.queue
		c.queue = nil

		credential := wire.Credential{1}
		key := &wire.Key{ID: credential.ID(), Digest: credential.Digest(), KeySpec: wire.KeySpec{Name: "first", Roles: wire.Roles}}
		c.call(wire.Call{Verb: wire.CreateKey, Key: key})
		c.until("the shard has logged the key", func() bool { return c.call(wire.Call{Verb: wire.GetKey, Key: key}).Key.State == wire.KeyActive })
		c.queue = append(c.queue, held...)
		c.wait(time.Second)
		if resp.Err == nil || resp.Err.Code != memory.Unavailable {
			t.Errorf("an operation of kind %d got %+v", op.Kind, resp)
		}
		if err := codec.Decode(leader.exchange(wire.Keyed(&credential, leader.request(op))), &resp); err != nil || len(resp.Results) != 1 {
			t.Errorf("with the key it got %+v, %v", resp, err)
		}
	}
}

func TestOnlyANodeMayMail(t *testing.T) {
	c := newCluster(t, 3)
	c.wait(time.Second)
	frame := codec.Append([]byte{byte(wire.PeerFrame)}, &wire.Mail{From: 2, To: 1})
	for standing, taken := range map[access.Standing]int{access.Stranger: 0, access.Gateway: 0, access.OutOfDate: 0, access.Node: 1} {
		c.queue = nil
		if c.members[0].node.HandleAs(standing, frame, wire.ReplyFunc(nil)); len(c.queue) != taken {
			t.Errorf("standing %d: the node took %d letters", standing, len(c.queue))
		}
	}
}

func TestAPeerWhoseCertificateIsUndatedOnlyHelpsToRejoin(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	m := c.members[2]
	c.cutPower(func() { m.standing = access.Undated })
	c.do(put("later", time.Hour))
	c.until("the node has the time", func() bool { return m.node.Present() != 0 })
	goal := c.leader().shard().Applied
	if c.wait(5 * time.Second); m.shard().Applied >= goal {
		t.Fatal("the node has taken entries")
	}
	var reply wire.Reply
	m.node.HandleAs(access.Undated, wire.JSONFrame(wire.NodeFrame, wire.NodeCall{}), wire.ReplyFunc(func(frame []byte) { _ = json.Unmarshal(frame, &reply) }))
	if reply.Err == nil || reply.Err.Code != memory.Unavailable {
		t.Fatalf("a call got %+v", reply)
	}
	m.standing = access.Node
	c.until("the node has caught up", func() bool { return m.shard().Applied >= goal })
}

func TestAKeyIsNotRevokedWhileMostNodesHaveMissedThat(t *testing.T) {
	c := newCurrentCluster(t, 9, func(cfg *node.Config) { // nodes 1 and 2 are a majority of every shard
		cfg.Shards, cfg.Founders = 9, slices.Clone(cfg.Founders)
		for i := range cfg.Founders {
			cfg.Founders[i].Zone = fmt.Sprint(min(i, 2))
		}
	})
	admin, former := wire.Credential{1}, wire.Credential{2}
	stateAfter := func(verb wire.Verb, of wire.Credential, by *wire.Credential) wire.KeyState {
		key := &wire.Key{ID: of.ID(), Digest: of.Digest(), KeySpec: wire.KeySpec{Name: "admin", Roles: wire.Roles}}
		frame := wire.JSONFrame(wire.ControlFrame, wire.Call{Cluster: c.id, Verb: verb, Key: key})
		if by != nil {
			frame = wire.Keyed(by, frame)
		}
		var reply wire.Reply
		c.until("the control group answers", func() bool {
			return slices.ContainsFunc(c.members[:3], func(m *member) bool { return json.Unmarshal(m.exchange(frame), &reply) == nil && reply.Key != nil })
		})
		c.wait(5 * time.Second)
		return reply.Key.State
	}
	stateAfter(wire.CreateKey, admin, nil)
	stateAfter(wire.CreateKey, former, &admin)
	away := c.members[3:]
	for _, m := range away {
		m.kill()
	}
	stateAfter(wire.RevokeKey, former, &admin)
	if state := stateAfter(wire.GetKey, former, &admin); state != wire.KeyWaiting {
		t.Fatalf("six nodes have missed it, and the state is %s", state)
	}
	for _, m := range away[2:] {
		m.start()
		m.stalls = func() bool { return true }
	}
	c.wait(2 * time.Second)
	if state := stateAfter(wire.GetKey, former, &admin); state != wire.KeyWaiting {
		t.Fatalf("four of them would forget it in a power loss, and the state is %s", state)
	}
	for _, m := range away[2:] {
		m.crash()
		m.start()
	}
	c.until("it is revoked without the last two", func() bool { return stateAfter(wire.GetKey, former, &admin) == wire.KeyRevoked })
}

func TestAConfinedKeyDoesNotGetTheKeyOfTheHashes(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	placer := ask[wire.MapReply](c.awaitLead(), wire.MapFrame, wire.MapRequest{}).Delta.Placer()
	_, confined := c.confine("acme:")
	var reply wire.MapReply
	if err := json.Unmarshal(c.awaitLead().exchange(wire.Keyed(confined, wire.JSONFrame(wire.MapFrame, wire.MapRequest{}))), &reply); err != nil {
		t.Fatal(err)
	}
	if reply.Delta != nil && reply.Delta.Placer() == placer {
		t.Error("it can work out any owner's shard")
	}
}

// Nothing tells a tenant's key from that of the operator's own app, for which a raise must wait.
func TestAConfinedKeysLeaseHoldsUpNoFloor(t *testing.T) {
	if openbug.Reproduces(t, "the floor waits for the tenant") {
		return
	}
	c := newCurrentCluster(t, 3, nil)
	admin, confined := c.confine("acme:")
	lease := &wire.LeaseRequest{Process: "tenant", Versions: memory.Versions{App: 1, Store: memory.StoreVersion}}
	lease.ID = c.callWith(confined, wire.Call{Verb: wire.GrantLease, Lease: lease}).Lease.Token.ID
	raise := wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 2}
	for range 600 {
		if c.callWith(admin, raise).Floor.Floor == 2 {
			return
		}
		for _, m := range c.members {
			m.exchange(wire.Keyed(confined, wire.JSONFrame(wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.RenewLease, Lease: lease})))
		}
		c.wait(100 * time.Millisecond)
	}
	c.until("the floor is raised without the lease", func() bool { return c.callWith(admin, raise).Floor.Floor == 2 })
	t.Error("the floor waits for the tenant")
}
