package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// heavyWrite is a batch of which a slow member applies one in a turn.
func (c *cluster) heavyWrite() []byte {
	defer func(owner string) { c.owner = owner }(c.owner)
	c.owner = fmt.Sprint("writer", c.requests%200)
	return c.request(heavyBatch()...)
}

func heavyBatch() []wire.Op {
	batch := make([]wire.Op, 512)
	for i := range batch {
		batch[i] = putOfSize(fmt.Sprint(i), 200)
	}
	return batch
}

func TestAFloodBeyondTheMajorityRefusesOnlyItself(t *testing.T) {
	longtest.Mark(t)
	c := newSmallCluster(t)
	leader, earlier := c.members[0], make([][]byte, 100) // by owner, so that none is noisy
	for i := range earlier {
		c.owner = fmt.Sprint("owner", i)
		earlier[i] = c.request(put("k", time.Hour))
		leader.exchange(earlier[i])
	}
	c.members[1].turnEvery, c.members[2].turnEvery = 100*time.Millisecond, 100*time.Millisecond
	var flood []*wire.Response
	answers := map[*wire.Response]string{}
	for round := range 20 {
		for range 20 {
			flood = append(flood, leader.submit(c.heavyWrite()))
			c.wait(node.TickEvery)
		}
		c.owner = fmt.Sprint("owner", round)
		frame := c.request(put(fmt.Sprint(round), time.Hour))
		answers[leader.submit(frame)] = "a put"
		answers[leader.submit(frame)] = "a repeat of a write that waits"
		answers[leader.submit(earlier[round])] = "a repeat"
		answers[leader.submit(c.request(wire.Op{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: time.Hour}}))] = "a touch"
		answers[leader.submit(c.request(eraseKey("other")))] = "an erase"
	}
	began := c.now
	if c.do(put("last", time.Hour)); c.now-began > time.Second {
		t.Errorf("a put waits %v behind the flood", c.now-began)
	}
	c.wait(10 * time.Second)
	for resp, what := range answers {
		if resp.Err != nil || resp.Results == nil {
			t.Fatalf("%s gets %+v", what, resp)
		}
	}
	if saved := len(slices.DeleteFunc(flood, func(r *wire.Response) bool { return r.Err != nil && r.Err.Code == memory.Overloaded })); saved < 50 || saved > 250 {
		t.Errorf("%d of the flood's 400 batches were taken, and the followers can apply 10 a second", saved)
	}
}

func TestOneOwnersBacklogRefusesNoOtherOwner(t *testing.T) {
	c := newSmallCluster(t)
	leader := c.members[0]
	c.members[1].turnEvery, c.members[2].turnEvery = 500*time.Millisecond, 500*time.Millisecond
	for round := range 100 {
		c.owner = "noisy"
		leader.submit(c.request(heavyBatch()...))
		c.owner = fmt.Sprint("quiet", round)
		resp := leader.submit(c.request(put("k", time.Hour)))
		if c.wait(100 * time.Millisecond); resp.Err != nil {
			t.Fatalf("a quiet owner's put gets %v", resp.Err)
		}
	}
}

func TestAStuckShardLogsLittleAndDropsWhatIsLate(t *testing.T) {
	c := newSmallCluster(t)
	leader := c.members[0]
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.RaftTopic }
	leader.submit(c.request(put("k", time.Hour)))
	c.wait(500 * time.Millisecond)
	answers := make([]*wire.Response, 1100)
	for i := range answers {
		c.owner = fmt.Sprint("owner", i)
		answers[i] = leader.submit(c.timed(time.Second, put("k", time.Hour)))
	}
	c.wait(1200 * time.Millisecond)
	c.loses = nil
	c.wait(5 * time.Second)
	saved := 0
	for i, resp := range answers {
		if c.owner = fmt.Sprint("owner", i); resp.Results == nil && (resp.Err == nil || resp.Err.Code != memory.Overloaded || resp.Err.RetryAfter == 0) {
			t.Fatalf("a put gets %+v", resp)
		}
		c.expect("k", len(resp.Results))
		saved += len(resp.Results)
	}
	if saved < 900 || saved > 1000 { // a megabyte, at a good 1 KiB each
		t.Errorf("%d puts were logged", saved)
	}
}

// timed is request for a caller that waits only so long.
func (c *cluster) timed(timeout time.Duration, ops ...wire.Op) []byte {
	req := wire.Request{Head: wire.Head{Timeout: timeout}}
	if err := codec.Decode(c.request(ops...)[1:], &req); err != nil {
		c.Fatal(err)
	}
	return req.Frame()
}

// A batch that also erases is no bulk work, and so keeps the follower far behind.
func TestOneSlowFollowerHoldsUpNoForegroundWrite(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newSmallCluster(t)
	leader, slow := c.members[0], c.members[2]
	slow.turnEvery = 100 * time.Millisecond
	for round := range 200 {
		c.owner = fmt.Sprint("writer", round)
		answers := map[string]*wire.Response{
			"a batch with an erase": leader.submit(c.request(append(heavyBatch()[1:], eraseKey("other"))...)),
			"a put":                 leader.submit(c.request(put("k", time.Hour))),
			"a small batch":         leader.submit(c.request(heavyBatch()[:10]...)),
		}
		if round%20 == 0 {
			answers["a large put"] = leader.submit(c.request(putOfSize("large", 128<<10)))
		}
		c.wait(node.TickEvery)
		for what, resp := range answers {
			if resp.Results == nil {
				t.Fatalf("a tick later, %s has %+v", what, resp)
			}
		}
	}
	if slow.vitals().Obstacle == "" {
		t.Error("the slow follower is ready")
	}
	slow.turnEvery = 0
	c.until("it has caught up", func() bool { return slow.vitals().Obstacle == "" })
}

func TestAFloodOfBulkWritesIsNotRefusedForOneSlowFollower(t *testing.T) {
	longtest.Mark(t)
	c := newSmallCluster(t)
	c.members[2].turnEvery = 100 * time.Millisecond
	var answers []*wire.Response
	for range 200 {
		answers = append(answers, c.members[0].submit(c.heavyWrite()))
		c.wait(node.TickEvery)
	}
	c.wait(2*time.Second + node.TickEvery)
	for _, resp := range answers {
		if resp.Results == nil {
			t.Fatalf("a batch has %+v", resp)
		}
	}
}

// newManyShards has the caches of the smallest nodes, and node 3 is down while each shard gets a megabyte.
func newManyShards(t *testing.T, logEntries int, binary memory.Version) *cluster {
	const shards = 32
	c := newClusterWith(t, func(cfg *node.Config) {
		cfg.Shards, cfg.CacheBytes, cfg.LogEntries, cfg.DigestEvery = shards, 4<<20, logEntries, time.Hour
	}, binary, binary, binary)
	c.wait(5 * time.Second)
	c.members[2].kill()
	c.wait(3 * time.Second)
	for shard := range wire.GroupID(shards) {
		c.aimAt(shard + 1)
		for i := range 8 {
			c.do(putOfSize(fmt.Sprint(i), 128<<10))
		}
	}
	return c
}

// aimAt picks an owner of a shard for the requests to come.
func (c *cluster) aimAt(shard wire.GroupID) {
	shards := ask[wire.NodeReply](c.members[0], wire.NodeFrame, wire.NodeCall{Map: true}).Map
	c.target = shard
	for i := 0; shards.ShardAt(c.hasher.Owner(c.owner).Point()).ID != shard; i++ {
		c.owner = fmt.Sprint("owner", i)
	}
}

func TestLeadersSendAReturningNodeLittleAtATime(t *testing.T) {
	longtest.Mark(t)
	for name, way := range map[string]struct {
		logEntries int
		binary     memory.Version
	}{"entries": {0, memory.StoreVersion}, "chunks": {2, memory.MendedVersion}} {
		t.Run(name, func(t *testing.T) {
			c := newManyShards(t, way.logEntries, way.binary)
			back, sent, delayed := c.members[2], 0, map[wire.GroupID]bool{}
			c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
				if to == back.id && len(letter.Body) > 64<<10 {
					sent, delayed[letter.Group] = sent+len(letter.Body), true
				}
				return to == back.id && delayed[letter.Group]
			}
			back.start()
			c.until("something is sent", func() bool { return sent > 0 })
			if c.wait(400 * time.Millisecond); sent > 6<<20 {
				t.Errorf("%d MB are under way", sent>>20)
			}
			c.loses = nil
			c.until("it has caught up", func() bool { return back.vitals().Obstacle == "" })
		})
	}
}

func TestAFollowerWhoseDiskHangsTakesFewEntries(t *testing.T) {
	c := newSmallCluster(t)
	hung := c.members[2]
	hung.stalls = always
	before := hung.shard().LogLength
	for range 64 {
		c.do(putOfSize("k", 128<<10))
	}
	log, err := raftlog.Open(hung.disk, c.target, wire.Roster{})
	if err != nil {
		t.Fatal(err)
	}
	if taken := uint64(log.Len()) - before; taken > 24 {
		t.Errorf("it holds %d entries that it cannot sync", taken)
	}
}

func TestABusyLoopHoldsLittleMail(t *testing.T) {
	c := newSmallCluster(t)
	mail := &wire.Mail{From: 1, To: 3, Letters: []wire.Letter{{Topic: wire.RaftTopic, Body: make([]byte, 1<<20)}}}
	for range smallestNodeMB {
		c.members[2].node.Handle(codec.Append([]byte{byte(wire.PeerFrame)}, mail), nil)
	}
	if len(c.queue) > 8 {
		t.Errorf("%d MB of mail wait for the loop", len(c.queue))
	}
	c.members[1].kill()
	c.do(put("k", time.Hour))
}
