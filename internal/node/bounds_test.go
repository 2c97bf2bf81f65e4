package node_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) controlLeader() (leader *member) {
	c.until("the control group has a leader", func() bool {
		for _, m := range c.members {
			if m.node != nil && ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}).Groups[0].Serving {
				leader = m
			}
		}
		return leader != nil
	})
	return leader
}

// Each "<" takes six bytes in the log.
func TestRenewalsWithLongNamesLeaveTheControlGroupWorking(t *testing.T) {
	c := newCluster(t, 3)
	leader, answered := c.controlLeader(), 0
	renewal := wire.JSONFrame(wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.RenewLease, Lease: &wire.LeaseRequest{ID: 1, Process: "NAME"}})
	for range 40 {
		leader.node.Handle([]byte(strings.Replace(string(renewal), "NAME", strings.Repeat("<", 1_000_000), 1)), func(reply []byte) {
			if answered++; !strings.Contains(string(reply), string(wire.LeaseLapsed)) && !strings.Contains(string(reply), "overloaded") {
				t.Errorf("a renewal got %s", reply)
			}
		})
	}
	c.until("every renewal is answered", func() bool { return answered == 40 })
	c.call(wire.Call{Verb: wire.SplitShard, At: 1 << 31})
}

// Store version 2 could log a command that no frame carries. After a power loss
// no replica may vote for a shorter log than that one.
func TestAControlGroupThatLoggedTooLargeAnEntryRecovers(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, size := range []int{wire.MaxMailBytes + 1, wire.MaxFrameBytes + 1, wire.MaxFrameBytes, wire.MaxFrameBytes - 20} {
		t.Run(strconv.Itoa(size), func(t *testing.T) { testRecoveryFromAnEntryOf(t, size) })
	}
}

func testRecoveryFromAnEntryOf(t *testing.T, size int) {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	leader := c.controlLeader()
	for _, m := range c.members {
		m.kill()
		m.witness = nil
	}
	log, err := raftlog.Open(leader.disk, wire.ControlGroup, wire.Roster{})
	if err != nil {
		t.Fatal(err)
	}
	naming := func(bytes int) []byte {
		return codec.Append(nil, wire.JSONEntry(wire.CommandEntry, wire.Command{Calls: []wire.Call{{Name: strings.Repeat("x", bytes)}}}))
	}
	data := naming(2*size - len(naming(size)))
	b, last := leader.disk.Batch(), log.Last()
	log.Append(b, []*raftpb.Entry{{Term: &last.Term, Index: new(last.Index + 1), Data: data}})
	if err := b.Commit(); err != nil {
		t.Fatal(err)
	}
	for _, m := range c.members {
		m.start()
	}
	c.call(wire.Call{Verb: wire.GetStatus})
	c.call(wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: memory.NewNamespace("notes"), MaxTTLSeconds: 60, Version: 1}})
	c.expect("k", 1)
}
