package node_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A pass is of the whole node, so one that waits holds up the receipts of all the node's shards.
func TestASlowCopyHoldsUpNoFollowersPurge(t *testing.T) {
	const within = 8 * time.Second
	for name, wasSender := range map[string]bool{"it keeps the log": false, "it sends the copy": true} {
		t.Run(name, func(t *testing.T) {
			f := startSlowFetchWith(t, within)
			follower, purged := f.other, memory.Time(0)
			f.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
				var claim wire.PurgeClaim
				if from == follower.id && letter.Topic == wire.PurgeClaimTopic && codec.Decode(letter.Body, &claim) == nil {
					purged = claim.Through
				}
				handsOver := raftMessage(letter, f.target, raftpb.MsgTimeoutNow) != nil
				return handsOver || wasSender && from == f.source.id && claims(letter, f.target)
			}
			if wasSender {
				follower = f.source
				f.until("the other voter leads", func() bool { return f.other.shard().Leader == f.other.id })
			}
			f.do(put("k", time.Hour)) // the leader serves
			erased := dawn.Add(f.now)
			f.do(wire.Op{Kind: wire.EraseKey, Key: "0"})
			if f.wait(within); purged < erased {
				t.Error("the follower has not purged in time")
			}
			if f.receiver.shard().Snapshots > 0 {
				t.Fatal("the copy was not slow")
			}
			f.loses = nil
			f.until("the snapshot is installed", func() bool { return f.receiver.shard().Snapshots > 0 })
		})
	}
}

// The move is called off, and the newcomer's replica goes. But its copy stays until a slow write has ended.
func TestANodeIsNotClearedBesideAStagedCopy(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) {
		cfg.CacheBytes, cfg.DigestEvery, cfg.PurgeWithin = 128<<10, time.Hour, 8*time.Second
	})
	for i := range fetchedRows {
		c.do(putOfSize(fmt.Sprint(i), 16<<10))
	}
	newcomer, staged, cleared := c.joinAs(memory.StoreVersion), false, false
	c.losesFetch = func(from, _ wire.NodeID, fetch *wire.Fetch) bool {
		if from == newcomer.id && fetch.Group == c.target && !staged && newcomer.segmentBytes() > 64<<10 {
			staged, newcomer.nextWorkTakes = true, 25*time.Second
		}
		return false
	}
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		if from == newcomer.id && absentAt(letter) != 0 {
			if cleared = true; newcomer.segmentBytes() > 0 {
				t.Fatalf("it says that it has nothing, beside %d bytes", newcomer.segmentBytes())
			}
		}
		return false
	}
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: 3}})
	c.until("a part is staged", func() bool { return staged })
	c.joinAs(memory.StoreVersion)
	if newcomer.drain(); newcomer.segmentBytes() == 0 {
		t.Fatal("the copy has gone with the replica")
	}
	c.until("it says that it has nothing", func() bool { return cleared })
}
