package node_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/wire"
)

// controlRoles returns the control group's leader and one of its followers.
func (c *cluster) controlRoles() (leader, follower *member) {
	c.wait(5 * time.Second)
	i := slices.IndexFunc(c.status().Nodes, func(n wire.NodeStatus) bool { return n.LeadsControl })
	return c.members[i], c.members[(i+1)%3]
}

func (c *cluster) passedFrame(key *wire.Credential, call wire.Call) []byte {
	call.Cluster, call.PassOn = c.id, true
	if key == nil {
		return wire.JSONFrame(wire.ControlFrame, call)
	}
	return wire.Keyed(key, wire.JSONFrame(wire.ControlFrame, call))
}

func (m *member) passOn(key *wire.Credential, call wire.Call) (reply wire.Reply) {
	m.Helper()
	if err := json.Unmarshal(m.exchange(m.passedFrame(key, call)), &reply); err != nil {
		m.Fatal(err)
	}
	return reply
}

func failsWith(reply wire.Reply, code memory.Code) bool {
	return reply.Err != nil && reply.Err.Code == code
}

func TestAFollowerPassesCallsOn(t *testing.T) {
	c := newCurrentCluster(t, 3, longLeases)
	leader, follower := c.controlRoles()
	plain := grantOf(1)
	plain.Cluster = c.id
	if reply := ask[wire.Reply](follower, wire.ControlFrame, plain); !failsWith(reply, wire.NotLeader) || reply.Leader != leader.id {
		t.Errorf("a call that does not ask for it gets %+v", reply)
	}

	// The lease is its key's, and holds up a raise like any other.
	admin, readers := c.makeKeys(2)
	grant := follower.passOn(readers[0], grantOf(3)).Lease
	if grant == nil {
		t.Fatal("no lease is granted")
	}
	renew := wire.Call{Verb: wire.RenewLease, Lease: &wire.LeaseRequest{ID: grant.Token.ID, Versions: grant.Token.Versions}}
	if own, other := follower.passOn(readers[0], renew), follower.passOn(readers[1], renew); own.Err != nil || !failsWith(other, wire.LeaseLapsed) {
		t.Errorf("its key renews it with %v, and another with %v", own.Err, other.Err)
	}
	raise := wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 2, ID: 7, NotAfter: dawn.Add(c.now - time.Second)}
	if reply := follower.passOn(admin, raise); !failsWith(reply, wire.TooLate) {
		t.Errorf("a late call gets %+v", reply)
	}
	raise.ID, raise.NotAfter = 9, dawn.Add(c.now+5*time.Second)
	if reply := follower.passOn(admin, raise); reply.Floor == nil || len(reply.Floor.Holdouts) != 1 {
		t.Errorf("a raise gets %+v, %v", reply.Floor, reply.Err)
	}
	if reply := follower.passOn(readers[0], wire.Call{Verb: wire.GetFloor, Fleet: memory.AppFleet}); reply.Floor == nil || len(reply.Floor.Holdouts) != 0 {
		t.Errorf("a reader sees %+v, %v", reply.Floor, reply.Err)
	}
	if trail := wire.JSON(follower.passOn(admin, wire.Call{Verb: wire.ListAudit}).Audit); !strings.Contains(string(trail), string(wire.RaiseFloor)) || strings.Contains(string(trail), "pass_on") {
		t.Errorf("the audit trail is %s", trail)
	}
}

func TestAReleasedClientsLeaseIsPassedOnDuringAnUpgrade(t *testing.T) {
	c := newClusterAt(t, oldestFloor, oldestFloor, oldestFloor)
	_, follower := c.controlRoles()
	follower.restartOn(memory.StoreVersion)
	c.wait(5 * time.Second)
	grant := grantOf(1)
	grant.Lease.Versions.Store = oldestFloor
	if reply := follower.passOn(nil, grant); reply.Lease == nil {
		t.Errorf("beside a released leader it gets %+v", reply.Err)
	}
	c.upgrade()
	_, follower = c.controlRoles()
	if reply := follower.passOn(nil, grant); reply.Lease == nil {
		t.Errorf("after the upgrade it gets %+v", reply.Err)
	}
}

func TestTheLeaderJudgesThePassedCallsKey(t *testing.T) {
	c := newCurrentCluster(t, 3, longLeases)
	leader, follower := c.controlRoles()
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		return to == follower.id && letter.Topic != wire.PassedReplyTopic && letter.Topic != wire.BeatTopic
	}
	first := &wire.Credential{1}
	create := wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: first.ID(), Digest: first.Digest(), KeySpec: wire.KeySpec{Name: "first", Roles: wire.Roles}}}
	if reply := leader.passOn(nil, create); reply.Err != nil {
		t.Fatal(reply.Err)
	}
	audit := wire.Call{Verb: wire.ListAudit}
	if without, with := follower.passOn(nil, audit), follower.passOn(first, audit); !failsWith(without, memory.Unauthenticated) || with.Err != nil {
		t.Errorf("by a node that knows of no key, a call gets %v without one, and %v with it", without.Err, with.Err)
	}
}

func TestAPassedCallRunsOnceAndMayBeInDoubt(t *testing.T) {
	c := newCurrentCluster(t, 3, longLeases)
	leader, follower := c.controlRoles()
	var replies int
	var again func()
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		if letter.Topic == wire.PassedReplyTopic {
			replies++
		}
		return letter.Topic == wire.PassedReplyTopic
	}
	c.sees = func(frame []byte) {
		var mail wire.Mail
		if codec.Decode(frame[1:], &mail) == nil && slices.ContainsFunc(mail.Letters, func(l wire.Letter) bool { return l.Topic == wire.PassedCallTopic }) {
			again = func() { leader.node.HandleAs(access.Node, frame, wire.ReplyFunc(nil)) }
		}
	}
	if reply := follower.passOn(nil, grantOf(1)); !failsWith(reply, memory.OutcomeUnknown) {
		t.Fatalf("without the leader's answer a call gets %+v", reply)
	}
	again()
	if c.wait(time.Second); replies != 1 {
		t.Errorf("the leader has answered %d times", replies)
	}
}

func TestQuestionsThatArePassedOnAreFewAndCrowdOutNoLease(t *testing.T) {
	c := newCurrentCluster(t, 3, longLeases)
	_, follower := c.controlRoles()
	held := 20
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.PassedCallTopic }
	for range held {
		follower.node.Handle(c.passedFrame(nil, wire.Call{Verb: wire.GetStatus}), func([]byte) { held-- })
	}
	c.wait(time.Second)
	c.loses = nil
	if reply := follower.passOn(nil, grantOf(1)); held != 4 || reply.Err != nil {
		t.Errorf("beside %d questions under way, a grant gets %v", held, reply.Err)
	}
	if c.wait(5 * time.Second); held != 0 || follower.passOn(nil, wire.Call{Verb: wire.GetStatus}).Status == nil {
		t.Errorf("%d questions still hold their places", held)
	}
}
