package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// confirms reports whether a write is acknowledged, rather than told to wait for the target.
func (c *cluster) confirms(op wire.Op) bool {
	c.Helper()
	var resp wire.Response
	c.until("a leader applies the write", func() bool {
		leader := c.leader()
		resp = wire.Response{}
		return leader != nil && codec.Decode(leader.exchange(c.request(op)), &resp) == nil && (resp.Err == nil || resp.Err.Code == wire.Unconfirmed)
	})
	return resp.Err == nil
}

func in(label string, op wire.Op) wire.Op {
	op.Namespace = memory.NewNamespace(label)
	return op
}

var shorten = wire.Op{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: time.Minute}}

func TestADeadlineWaitsForEarlierEvidenceOfItsRecord(t *testing.T) {
	touch := in("notes", shorten)
	unconfirmed := func(op wire.Op, then func(*cluster)) func(*cluster) {
		return func(c *cluster) {
			if c.confirms(op) {
				c.Fatal("the first write was acknowledged without its evidence")
			}
			then(c)
		}
	}
	nothing := func(*cluster) {}
	for name, earlier := range map[string]func(*cluster){
		"a touch":                  unconfirmed(touch, nothing),
		"a touch that has run out": unconfirmed(touch, func(c *cluster) { c.wait(40 * time.Second); c.wait(40 * time.Second) }),
		"a touch and a split":      unconfirmed(touch, func(c *cluster) { c.split() }),
		"a touch and a new leader": unconfirmed(touch, func(c *cluster) { c.leader().kill() }),
		"an erase of the key":      unconfirmed(in("notes", wire.Op{Kind: wire.EraseKey, Key: "k"}), nothing),
		"an erase of a namespace":  unconfirmed(in("notes", wire.Op{Kind: wire.EraseNamespace}), nothing),
		"a policy": func(c *cluster) {
			c.call(wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: touch.Namespace, MaxTTLSeconds: 1, Version: 1}})
			c.wait(3 * time.Second)
		},
	} {
		for _, version := range []memory.Version{memory.DerivedVersion, memory.StoreVersion} {
			t.Run(fmt.Sprint(name, " at version ", version), func(t *testing.T) {
				c := newClusterAt(t, version, version, version)
				target := c.setTarget()
				again := in("notes", put("k", time.Hour))
				c.do(again)
				c.wait(time.Second)
				target.down = true
				if earlier(c); c.confirms(again) {
					t.Error("a restore would bring back the row from before, and the put is acknowledged")
				}
				if !c.confirms(in("other", put("k", time.Hour))) {
					t.Error("a put of another record waits for the target")
				}
				target.down = false
				c.until("the put is acknowledged", func() bool { return c.confirms(again) })
			})
		}
	}
}

func TestADeadlineWaitsForNoEvidenceThatHasArrived(t *testing.T) {
	c := newCluster(t, 3)
	target := c.setTarget()
	c.do(wire.Op{Kind: wire.EraseOwner})
	if target.down = true; !c.confirms(put("k", time.Hour)) {
		t.Error("a put waits for the evidence of an acknowledged erase")
	}
	c.wait(2 * node.TickEvery) // the log now says that it has arrived
	if c.leader().kill(); !c.confirms(put("k", time.Hour)) {
		t.Error("under the next leader, a put waits for that evidence")
	}
}

// eraseManyKeys leaves more notes than a leader reads in one turn.
func (c *cluster) eraseManyKeys() {
	for batch := range 10 {
		erases := make([]wire.Op, 500)
		for i := range erases {
			erases[i] = eraseKey(fmt.Sprint(batch, "-", i))
		}
		c.leader().submit(c.request(erases...))
	}
}

var afterABacklog = map[string]func(*cluster){
	"under the same leader": func(*cluster) {},
	"under a new leader":    func(c *cluster) { c.leader().kill() },
	"after a split":         func(c *cluster) { c.split() },
}

func TestAPutWaitsOnlyForItsOwnEvidenceInALongBacklog(t *testing.T) {
	for name, then := range afterABacklog {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			target := c.setTarget()
			c.do(put("k", time.Hour))
			c.wait(time.Second)
			target.down = true
			c.eraseManyKeys()
			c.confirms(eraseKey("k"))
			if then(c); !c.confirms(put("other", time.Hour)) {
				t.Error("a put of another record waits for the target")
			}
			if c.confirms(put("k", time.Hour)) {
				t.Error("a restore would bring back the row from before, and the put is acknowledged")
			}
		})
	}
}

func TestAReadWaitsOnlyForItsOwnersEvidenceInALongBacklog(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	list := wire.Op{Kind: wire.List, Limit: 10}
	for name, then := range afterABacklog {
		for _, ops := range [][]wire.Op{{list}, {list, put("other", time.Hour)}} {
			t.Run(fmt.Sprint(len(ops), " operations ", name), func(t *testing.T) {
				c := newCurrentCluster(t, 3, nil)
				target := c.setTarget()
				c.do(put("k", time.Hour))
				c.wait(time.Second)
				target.down = true
				c.eraseManyKeys()
				c.confirms(shorten)
				if then(c); name != "under the same leader" {
					c.wait(5 * time.Second) // for an election
				}
				code := wire.Misrouted
				for i := 0; code == wire.Misrouted; i++ { // until one is in the same shard
					code = c.codeOf(fmt.Sprint("another", i), ops...)
				}
				if code != "" {
					t.Errorf("another owner's list gets %s", code)
				}
				c.wait(50 * time.Second)
				if c.wait(10 * time.Second); c.codeOf(c.owner, list) != memory.Unavailable {
					t.Error("a list shows an end that a restore would undo")
				}
			})
		}
	}
}

func TestADeadlineWaitsForNoEvidenceThatTheLastLeaderHasJustSent(t *testing.T) {
	c := newCluster(t, 3)
	target := c.setTarget()
	c.wait(time.Second)
	c.do(wire.Op{Kind: wire.EraseOwner})
	target.down = true
	if c.leader().kill(); !c.confirms(put("k", time.Hour)) {
		t.Error("a put waits for the evidence of an acknowledged erase")
	}
}

func TestADeadlineWaitsForEvidenceUnderItsOtherName(t *testing.T) {
	for verb, names := range map[wire.Verb][2]string{wire.CommitMigration: {"notes", "facts"}, wire.RollBackMigration: {"facts", "notes"}} {
		for name, earlier := range map[string]wire.Op{"a touch": shorten, "an erase of the key": {Kind: wire.EraseKey, Key: "k"}, "an erase of a namespace": {Kind: wire.EraseNamespace}} {
			t.Run(fmt.Sprint(name, " and ", verb), func(t *testing.T) {
				c := newCluster(t, 3)
				target := c.setTarget()
				retired, live, rekey := names[0], names[1], moving([]string{"notes"}, []string{"facts"})
				if verb == wire.RollBackMigration {
					rekey.Version = 2 // or the floor would forbid it
				}
				c.do(in("notes", put("k", time.Hour)))
				c.reach(wire.Moved, wire.Call{Verb: wire.StartMigration, Migration: &rekey})
				target.down = true
				if c.confirms(in(retired, earlier)) {
					t.Fatal("the first write was acknowledged without its evidence")
				}
				c.call(wire.Call{Verb: verb, Name: "facts", Evict: true})
				c.until("the name is retired", func() bool { return c.leader().begin(c.request(in(retired, get("k"))))() == memory.NameRetired })
				if c.confirms(in(live, put("k", time.Hour))) {
					t.Error("a restore would bring back the row from before, and the put is acknowledged")
				}
			})
		}
	}
}

func TestAnImportsDeadlineWaitsForEvidence(t *testing.T) {
	line := func(c *cluster, ttl time.Duration) wire.Op {
		op, written := put("k", ttl), dawn.Add(c.now-10*time.Second)
		op.Value, op.Line = []byte("2"), &wire.Line{Record: memory.Hash{1}, File: memory.Hash{1}, Revision: 1, CreatedAt: written, UpdatedAt: written, ExportedAt: written}
		return op
	}
	for name, ttl := range map[string]time.Duration{"a line that shortens": time.Minute, "a line that has expired": time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			target := c.setTarget()
			c.do(put("k", time.Hour))
			c.wait(30 * time.Second)
			op := line(c, ttl)
			other := op
			other.Key = "other"
			c.do(other) // which waits for the file's mark
			target.down = true
			if first, again, later := c.confirms(op), c.confirms(op), c.confirms(put("k", time.Hour)); first || again || later {
				t.Errorf("acknowledged: the line %t, the same line again %t, a later put %t", first, again, later)
			}
		})
	}
}
