package node_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/wire"
)

var eraseOwner = wire.Op{Kind: wire.EraseOwner}

func (c *cluster) receiptKeys() wire.ReceiptKeys {
	return c.call(wire.Call{Verb: wire.GetStatus}).Status.ReceiptKeys
}

func (c *cluster) provesOwnerErased(result wire.Result) {
	c.Helper()
	if _, err := attest.Verify(result.Proof(), wire.JSON(map[string]any{"keys": c.receiptKeys()}), &memory.Name{Owner: c.owner}); err != nil {
		c.Fatal(err)
	}
}

func TestAReusedIDGetsNoProofOfAnEraseThatNeverWas(t *testing.T) {
	c := newCluster(t, 1)
	underOneID := func(ops ...wire.Op) (results []wire.Result) {
		var req wire.Request
		err := codec.Decode(c.request(eraseOwner)[1:], &req)
		for _, op := range ops {
			var resp wire.Response
			req.Ops = []wire.Op{op}
			if err := cmp.Or(err, codec.Decode(c.leader().exchange(req.Frame()), &resp)); err != nil || resp.Err != nil {
				t.Fatal(err, resp.Err)
			}
			results = append(results, resp.Results[0])
		}
		return results
	}
	c.do(get("k"))
	for _, first := range []wire.Op{eraseKey("k"), put("k", time.Hour)} {
		if proof := underOneID(first, eraseOwner)[1].Proof(); proof != "" {
			t.Errorf("it gets the proof %q", proof)
		}
	}
	c.expect("k", 1)
	twice := underOneID(eraseOwner, eraseOwner)
	if c.provesOwnerErased(twice[0]); twice[1].Proof() != twice[0].Proof() {
		t.Errorf("a repeat has the proof %q", twice[1].Proof())
	}
}

func TestEveryNodeSignsWithOneKeyAndShowsItToNoClient(t *testing.T) {
	c := newCluster(t, 3)
	for range 3 {
		c.provesOwnerErased(c.do(eraseOwner))
		leader := c.leader()
		leader.kill()
		c.provesOwnerErased(c.do(eraseOwner))
		leader.start()
	}
	var view wire.View
	c.do(get("k"))
	if err := json.Unmarshal(c.leader().disk.Snapshot().Get(layout.NodeView.Key()), &view); err != nil {
		t.Fatal(err)
	}
	if keys := c.receiptKeys(); len(keys) != 1 || keys[0] != attest.NewSigner(view.SigningKey).Public {
		t.Fatalf("the keys are %v", keys)
	}
	shown := []any{
		c.call(wire.Call{Verb: wire.GetStatus}), c.call(wire.Call{Verb: wire.ListAudit}),
		ask[wire.MapReply](c.leader(), wire.MapFrame, wire.MapRequest{}), ask[wire.NodeReply](c.leader(), wire.NodeFrame, wire.NodeCall{Map: true}),
	}
	if bytes.Contains(wire.JSON(shown), wire.JSON(view.SigningKey)) {
		t.Error("a client can see the private key")
	}
}

func TestANewKeySignsOnlyOnceARestoreWouldListIt(t *testing.T) {
	c := newClusterAt(t, memory.MendedVersion)
	target := c.setTarget()
	c.until("the first backup is complete", func() bool { return c.backups()[0].Complete })
	c.upgrade()
	if erased := c.do(eraseOwner); erased.Proof() != "" || c.receiptKeys() != nil {
		t.Fatal("there are proofs at store floor 4")
	}
	receipt := c.leader().guessReceipt(1)
	c.wait(time.Second)
	target.down = true
	c.until("there is a key", func() bool {
		c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.PlainVersion})
		return c.receiptKeys() != nil
	})
	c.wait(2 * backup.PulseEvery)
	if status := c.do(receipt); status.Proof() != "" {
		t.Error("a key has signed that the target lacks")
	}
	target.down = false
	c.wait(2 * backup.PulseEvery)
	c.provesOwnerErased(c.do(receipt))
	restore, err := backup.Run(target, &wire.Task{Kind: wire.PlanTask, Rehearsal: true}, dawn.Add(c.now), 1)
	if err != nil || len(restore.Plan.ReceiptKeys) != 1 {
		t.Errorf("a restore has %s and %v", wire.JSON(restore.Plan), err)
	}
}
