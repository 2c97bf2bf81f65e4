package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	month = 30 * 24 * time.Hour
	year  = 365 * 24 * time.Hour
)

func (c *cluster) setClocks(skew time.Duration) {
	for _, m := range c.members {
		m.skew = skew
	}
}

func (m *member) restart() {
	m.kill()
	m.start()
}

func (m *member) expectStep() {
	m.Helper()
	var resp wire.Response
	if err := codec.Decode(m.exchange(m.request(get("k"))), &resp); err != nil || resp.Err == nil || !strings.Contains(resp.Err.Message, "stepped") {
		m.Fatalf("node %d answers a get with %v, %v", m.id, resp.Err, err)
	}
	if err := ask[wire.MapReply](m, wire.MapFrame, wire.MapRequest{}).Err; err == nil || !strings.Contains(err.Message, "stepped ahead by 8760h") {
		m.Fatalf("node %d answers for the map with %v", m.id, err)
	}
}

func TestAStepOfAllClocksDestroysNothing(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		c := newCluster(t, nodes)
		c.do(put("k", month))
		c.setTarget()
		c.wait(10 * time.Second)
		backups := func() []wire.Backup { return c.call(wire.Call{Verb: wire.GetBackups}).Backups.Kept }
		taken := backups()[0].Time

		c.setClocks(year)
		c.wait(10 * time.Second)
		for _, m := range c.members {
			m.expectStep()
			stop := wire.Call{Cluster: c.id, Verb: wire.StopBackups}
			if err := ask[wire.Reply](m, wire.ControlFrame, stop).Err; err == nil || !strings.Contains(err.Message, "stepped") {
				t.Errorf("node %d answers an admin call with %v", m.id, err)
			}
		}
		release := c.call(wire.Call{Verb: wire.GetStatus}).Status.Release
		if release.Signal != wire.Stop || !strings.Contains(release.Findings[0].Fact, "stepped") {
			t.Errorf("the status says %+v", release)
		}

		c.setClocks(0)
		c.expect("k", 1)
		c.do(put("new", time.Hour))
		if kept := backups(); len(kept) != 1 || kept[0].Time != taken {
			t.Errorf("the backups are %+v, want that of %v", kept, taken)
		}
		c.wait(time.Second)
		if release := c.call(wire.Call{Verb: wire.GetStatus}).Status.Release; release.Signal != wire.Go {
			t.Errorf("afterwards the status says %+v", release)
		}
	}
}

// The restart may come before any peer has noticed the step.
func TestOneRestartDoesNotAcceptAStepForThePeers(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		c := newCluster(t, 3)
		c.do(put("k", month))
		c.wait(5 * time.Second)
		leader := c.leader()
		c.setClocks(year)
		c.wait(delay)
		leader.restart()
		c.wait(10 * time.Second)
		leader.expectStep()
		c.setClocks(0)
		c.expect("k", 1)
	}
}

func TestMostNodesCannotStartAtAWrongTimeBesideOneThatRuns(t *testing.T) {
	for _, lag := range []time.Duration{0, 300 * time.Millisecond} {
		c := newCluster(t, 3)
		c.do(put("k", month))
		c.wait(5 * time.Second)
		others, heardAt := c.members[1:], c.now+lag
		c.severed = func(from, _ wire.NodeID) bool { return from == 1 && c.now < heardAt }
		for _, m := range others {
			m.skew = year
			m.restart()
		}
		c.wait(10 * time.Second)
		for _, m := range others {
			m.expectStep()
		}
		c.setClocks(0)
		c.expect("k", 1)
	}
}

func TestRestartingEachNodeAcceptsAStep(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("k", month))
	c.do(put("lasting", 2*year))
	c.setClocks(year)
	for _, m := range c.members {
		c.wait(5 * time.Second)
		c.members[0].expectStep()
		m.restart()
	}
	c.wait(5 * time.Second)
	c.mustAskForTheTime()
	c.acceptTime()
	c.expect("k", 0)
	c.expect("lasting", 1)
}

func TestANodeStartsBesideOneWildClock(t *testing.T) {
	for _, wild := range []int{0, 1} {
		c := newCluster(t, 3)
		c.members[wild].skew = year
		c.wait(time.Second)
		c.members[0].restart()
		c.wait(time.Second)
		if state := ask[wire.NodeReply](c.members[0], wire.NodeFrame, wire.NodeCall{}); !state.Clock {
			t.Errorf("with clock %d wild: %s", wild+1, state.ClockFault)
		}
	}
}

// Two nodes start while the third is down, and one of their clocks is slightly wild: while
// the record is stamped, while it is read, or both.
func TestTwoClocksKeepTheTwoSeconds(t *testing.T) {
	const ms, ttl = time.Millisecond, 20 * time.Second
	fast, slow := [2]time.Duration{500 * ms, 1690 * ms}, [2]time.Duration{-500 * ms, -1690 * ms}
	for _, clocks := range [][2][2]time.Duration{{fast, {-500 * ms, -500 * ms}}, {{500 * ms, 500 * ms}, slow}, {fast, slow}} {
		for _, ops := range [][]wire.Op{{get("k")}, {get("k"), put("other", time.Hour)}} {
			c := twoClocks(t, clocks[0][:]...)
			c.do(put("k", ttl))
			deadline := c.now + ttl
			c.wait(time.Second)
			c.restartOthers(clocks[1][:]...)
			c.wait(deadline - time.Second - c.now)

			var validUntil time.Duration
			for seen := true; seen; c.wait(10 * ms) {
				var req wire.Request
				var resp wire.Response
				if err := codec.Decode(c.request(ops...)[1:], &req); err != nil {
					t.Fatal(err)
				}
				req.Validity = wire.MaxValidity
				leader, sent := c.leader(), c.now
				if err := codec.Decode(leader.exchange(req.Frame()), &resp); err != nil || resp.Err != nil {
					if err != nil || len(ops) == 1 || resp.Err.Code != memory.Unavailable || sent > deadline+3*time.Second {
						t.Fatal(err, resp.Err)
					}
					continue // a batch is refused where a read's reply lapses
				}
				if seen = resp.Results[0].Records.Len() > 0; seen && resp.Validity > 0 {
					validUntil = max(validUntil, sent+resp.Validity)
				}
			}
			if late := validUntil - deadline; late < 0 || late > 2*time.Second {
				t.Errorf("with clocks %v, a reply to %d operations is valid until %v after the deadline", clocks, len(ops), late.Round(ms))
			}
		}
	}
}

// twoClocks returns a cluster whose nodes hear only each other's clocks.
func twoClocks(t *testing.T, skews ...time.Duration) *cluster {
	c := newCluster(t, 3)
	c.do(put("warm", time.Hour))
	c.wait(2 * time.Second)
	c.members[0].kill()
	c.restartOthers(skews...)
	c.wait(5 * time.Second)
	return c
}

func (c *cluster) restartOthers(skews ...time.Duration) {
	for i, m := range c.members[1:] {
		m.skew = skews[i]
		m.restart()
	}
}

// Its reply would lapse, and a repeat cannot read what the batch has replaced.
func TestTwoClocksCostNoBatchItsReads(t *testing.T) {
	c := twoClocks(t, -500*time.Millisecond, 500*time.Millisecond)
	for left := time.Duration(0); left < 1500*time.Millisecond; left += 100 * time.Millisecond {
		c.do(put("k", 2*time.Second))
		c.wait(2*time.Second - left)
		frame := c.request(get("k"), put("k", time.Hour))
		c.until("the batch is answered", func() bool {
			var resp wire.Response
			sent := c.now
			if err := codec.Decode(c.leader().exchange(frame), &resp); err != nil {
				t.Fatal(err)
			}
			if resp.Err == nil && sent+resp.Validity < c.now+wire.BatchValidity/2 {
				t.Errorf("with %v of the record's life left, the reply is valid for %v", left, resp.Validity)
			}
			return resp.Err == nil
		})
	}
}

func TestTwoClocksEndABatchsReplyByARecordThatItsPreviewMissed(t *testing.T) {
	c := twoClocks(t, -500*time.Millisecond, -1690*time.Millisecond)
	c.syncTakes = 20 * time.Millisecond
	leader := c.leader()
	saved := leader.begin(c.request(put("k", 300*time.Millisecond))) // expired already by the later clock
	var resp wire.Response
	if err := codec.Decode(leader.exchange(c.request(get("k"), put("other", time.Hour))), &resp); err != nil || resp.Err != nil || saved() != "" {
		t.Fatal(err, resp.Err)
	}
	if found := resp.Results[0].Records.Len(); found != 1 || resp.Validity != 0 {
		t.Errorf("the reply has %d records, and is valid for %v", found, resp.Validity)
	}
}

func TestTheEarlierOfTwoClocksLogsNoWriteThatAReadHasSettled(t *testing.T) {
	const ms = time.Millisecond
	c := twoClocks(t, 500*ms, 500*ms)
	first, second := c.members[1], c.members[2]
	if c.leader() == second {
		first, second = second, first
	}
	frame := c.dueIn(490 * ms)
	c.expect("k", 0)
	first.skew, second.skew = -500*ms, -1690*ms
	second.restart()
	c.until("the other node leads", func() bool { return first.node.HandOver() && c.leader() == second })
	c.until("the write has a final answer", func() bool {
		var resp wire.Response
		leader := c.leader()
		return leader != nil && codec.Decode(leader.exchange(frame), &resp) == nil && (resp.Err == nil || resp.Err.Code == wire.TooLate)
	})
	c.expect("k", 0)
}

// The earlier of two clocks is wild when a lifetime begins. By its end all three are as fast as they may be.
func TestTwoClocksCutNoLifetimeShort(t *testing.T) {
	const ms, ttl = time.Millisecond, 20 * time.Second
	renew, touch := get("k"), wire.Op{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: ttl}}
	renew.Renew = true
	for _, ops := range [][]wire.Op{{put("k", ttl)}, {touch}, {renew}, {get("k"), {Kind: wire.EraseKey, Key: "other"}, put("k", ttl)}} {
		c := twoClocks(t, -500*ms, -1690*ms)
		c.do(put("k", ttl))
		c.wait(5 * time.Second)
		var resp wire.Response
		leader, sent := c.leader(), c.now
		if err := codec.Decode(leader.exchange(c.request(ops...)), &resp); err != nil || resp.Err != nil {
			t.Fatal(err, resp.Err)
		}
		answered := c.now
		if ops[0].Kind == wire.Get && sent+resp.Validity <= answered {
			t.Errorf("%v: the reply took %v, and is valid for %v", ops[0].Kind, answered-sent, resp.Validity)
		}
		c.setClocks(500 * ms)
		c.members[0].start()
		c.wait(sent + ttl - 1200*ms - c.now)
		c.expect("k", 1)
		c.wait(answered + ttl - c.now)
		c.expect("k", 0)
	}
}

// Meanwhile the caller would try the node that is down, and then be in doubt.
func TestTwoClocksDelayNoRefusalForTheFloor(t *testing.T) {
	revise := put("k", time.Hour)
	revise.KeepSources = true
	c := newClusterAt(t, 2, 2, 2)
	c.wait(2 * time.Second)
	c.members[0].kill()
	c.restartOthers(-500*time.Millisecond, 500*time.Millisecond)
	c.wait(5 * time.Second)
	for _, op := range []wire.Op{revise, renewing("k")} {
		leader, sent := c.leader(), c.now
		if got := leader.begin(c.request(op))(); got != memory.NeedsFloor || c.now-sent > 200*time.Millisecond {
			t.Errorf("a %v got %q after %v", op.Kind, got, c.now-sent)
		}
	}
}

func TestAShardsMajorityServesThoughNoThirdClockIsUp(t *testing.T) {
	c := newCurrentCluster(t, 4, func(cfg *node.Config) { cfg.Shards = 8 })
	c.wait(5 * time.Second)
	shards := ask[wire.NodeReply](c.members[0], wire.NodeFrame, wire.NodeCall{Map: true}).Map.Shards
	c.aimAt(shards[slices.IndexFunc(shards, func(s wire.Shard) bool {
		return slices.Contains(s.Replicas, 1) && slices.Contains(s.Replicas, 2)
	})].ID)
	c.members[2].kill()
	c.members[3].kill()
	c.do(put("k", time.Hour))

	var refusals []*memory.Error
	c.members[0].restart()
	c.members[1].restart()
	c.wait(20 * time.Second)
	for _, m := range c.members[:2] {
		var resp wire.Response
		if err := codec.Decode(m.exchange(c.request(get("k"))), &resp); err != nil {
			t.Fatal(err)
		}
		refusals = append(refusals, resp.Err)
	}
	if !slices.Contains(refusals, nil) {
		t.Errorf("neither node serves: %v", refusals)
	}
}
