package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// Node 1's lease rests on node 2 alone, which is killed just as it has promised. Node 3 keeps asking for votes.
func TestAForgottenPromiseRunsWhileTheStoreOpens(t *testing.T) {
	for _, opensIn := range []time.Duration{0, 300 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(opensIn), func(t *testing.T) {
			c := newClusterAt(t, slices.Repeat([]memory.Version{memory.NamedBounds - 1}, 3)...) // whose leases are the longest
			c.digestEvery = time.Hour
			c.keepLogs()
			one, two, three := c.awaitLead(), c.members[1], c.members[2]
			c.do(put("other", time.Hour))
			c.wait(2 * time.Second)
			c.severed = func(from, to wire.NodeID) bool { return from != two.id && to != two.id }
			c.wait(5 * time.Second)

			var promised bool
			var freeAt time.Duration
			c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
				promised = promised || from == two.id && letter.Topic == wire.BeatBackTopic
				elects := raftMessage(letter, c.target, raftpb.MsgPreVote) != nil || raftMessage(letter, c.target, raftpb.MsgPreVoteResp) != nil
				if from == two.id && elects && freeAt == 0 {
					freeAt = c.now
				}
				return false
			}
			c.until("node 2 promises", func() bool { return promised })
			two.kill()
			c.severed = func(from, to wire.NodeID) bool { return from == one.id || to == one.id }
			killedAt := c.now
			c.configure = func(cfg *node.Config) { cfg.OpeningSince = killedAt }
			c.wait(opensIn)
			two.start()

			c.until("the other two save a record", func() bool {
				_, byTwo := two.try(put("k", time.Hour))
				_, byThree := three.try(put("k", time.Hour))
				return byTwo || byThree
			})
			if found, served := one.try(get("k")); served && found.Records.Len() == 0 {
				t.Error("node 1 still serves under its lease, and misses a put that another leader has acknowledged")
			}
			const toCampaign = 500 * time.Millisecond
			if waited := freeAt - killedAt; waited < wire.LongestBound || waited > max(wire.LongestBound, opensIn)+toCampaign {
				t.Errorf("node 2 took part in an election %v after it began to open", waited)
			}
		})
	}
}
