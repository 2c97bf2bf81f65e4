package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// A batch whose reply comes after its validity is repeated, and then misses what it erased.
func TestReaderCannotOutlastABatchThatTakes(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	leader := c.awaitLead()
	c.wait(2 * wire.MaxValidity)
	decode := func(frame []byte, into codec.Codable) {
		if err := codec.Decode(bytes.Clone(frame), into); err != nil {
			t.Fatal(err)
		}
	}
	send := func(ops ...wire.Op) *wire.Response {
		var req wire.Request
		decode(c.request(ops...)[1:], &req)
		req.Validity = wire.MaxValidity
		resp := new(wire.Response)
		leader.node.Handle(req.Frame(), func(reply []byte) { decode(reply, resp) })
		return resp
	}

	sent := c.now
	taken := send(get("k"), wire.Op{Kind: wire.EraseKey, Key: "k"})
	var read *wire.Response
	leader.Go(func() { read = send(get("k")) }) // once the batch is in the log
	c.until("the batch is answered", func() bool { return len(taken.Results) > 0 })

	took := c.now - sent
	if read.Results[0].Records.Len() != 1 || taken.Results[0].Records.Len() != 1 {
		t.Fatal("the read or the batch missed the record")
	}
	if took < read.Validity || took >= taken.Validity {
		t.Errorf("the batch took %s: want more than the read's %s, and less than its own %s", took, read.Validity, taken.Validity)
	}
	if later := send(get("k")); later.Validity != wire.MaxValidity {
		t.Errorf("a later read is granted only %s", later.Validity)
	}
}

func TestABatchWithAPutDelaysTheNextEraseNoMoreThanARead(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("old", time.Hour))
	leader := c.awaitLead()
	c.wait(2 * wire.MaxValidity)
	batch := func(ops ...wire.Op) *wire.Response {
		resp := leader.submit(c.request(ops...))
		c.until("the batch is answered", func() bool { return len(resp.Results) > 0 })
		return resp
	}

	turn, answered := batch(wire.Op{Kind: wire.List, Limit: 20}, get("old"), put("new", time.Hour)), c.now
	c.do(wire.Op{Kind: wire.EraseKey, Key: "old"})
	if waited := c.now - answered; turn.Validity < wire.DefaultValidity || waited < wire.DefaultValidity || waited > 2*wire.DefaultValidity {
		t.Errorf("the batch was valid for %s, and the erase waited %s", turn.Validity, waited)
	}
	if swap := batch(get("new"), put("new", time.Hour)); swap.Validity < wire.BatchValidity {
		t.Errorf("a batch that could not be repeated is valid for only %s", swap.Validity)
	}
	if page := batch(wire.Op{Kind: wire.List, Limit: 20}, put("new", time.Hour)); page.Validity < wire.BatchValidity {
		t.Errorf("a batch that replaced a record of its own page is valid for only %s", page.Validity)
	}
}
