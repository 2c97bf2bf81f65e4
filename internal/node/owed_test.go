package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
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

func TestADeadlineWaitsForEarlierEvidenceOfItsRecord(t *testing.T) {
	in := func(label string, op wire.Op) wire.Op {
		op.Namespace = memory.NewNamespace(label)
		return op
	}
	touch := in("notes", wire.Op{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: time.Minute}})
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
				c := newCluster(t, version, version, version)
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
