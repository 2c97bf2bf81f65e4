package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// An onCaller exchange is that of a gateway inside the node.
type onCaller struct{ crowded }

func (onCaller) OnCaller() bool { return true }

// A pausingDisk does other things in the middle of each commit.
type pausingDisk struct {
	kv.Store
	meanwhile *func()
}

type pausingBatch struct {
	kv.Batch
	meanwhile *func()
}

func (d pausingDisk) Batch() kv.Batch { return pausingBatch{d.Store.Batch(), d.meanwhile} }

func (b pausingBatch) Commit() error {
	(*b.meanwhile)()
	return b.Batch.Commit()
}

func TestACommitThatHangsHoldsNoCallerInsideTheNode(t *testing.T) {
	c := newCluster(t, 1)
	c.awaitLead()
	m, meanwhile := c.members[0], func() {}
	m.kill()
	cfg := node.Config{ID: m.id, Founders: c.founders, Shards: 1, LeasePeriod: time.Second, StoreVersion: m.binary, CacheBytes: 8 << 20}
	n, err := node.Open(cfg, m, pausingDisk{m.disk, &meanwhile}, m)
	m.node = n
	m.stop(err)
	c.awaitLead()
	c.do(put("kept", time.Hour))
	c.expect("kept", 1)

	sent, answered, met := 0, 0, false
	send := func(op wire.Op) (atOnce bool) {
		frame, returned, before := m.request(op), make(chan struct{}), answered
		sent++
		go func() {
			defer close(returned)
			m.node.HandleAs(access.Plain, frame, onCaller{crowded{func(reply []byte) {
				var resp wire.Response
				if err := codec.Decode(bytes.Clone(reply), &resp); err != nil || resp.Err != nil || op.Kind == wire.Get && resp.Results[0].Records.Len() != 1 {
					t.Errorf("operation %v gets %+v, %v", op.Kind, resp, err)
				}
				answered++
			}}})
		}()
		select {
		case <-returned:
		case <-time.After(20 * time.Second):
			t.Fatalf("the caller of operation %v hangs with the commit", op.Kind)
		}
		return answered > before
	}
	if !send(get("kept")) {
		t.Fatal("a read of a free shard has left its caller")
	}
	meanwhile = func() {
		if !met && !send(get("kept")) { // this commit holds the shard's lock
			met = true
			send(put("other", time.Hour))
		}
	}
	c.do(put("later", time.Hour))
	c.until("all are answered", func() bool { return answered == sent })
	if c.expect("other", 1); !met {
		t.Error("no read has met a commit")
	}
}

func TestACallerInsideTheNodeLeavesTheCheckOfOverdueEvidence(t *testing.T) {
	c := newClusterAt(t, memory.StoreVersion, memory.StoreVersion, memory.StoreVersion)
	c.do(put("k", time.Hour))
	target := c.setTarget()
	c.until("the backup is complete", func() bool { return c.backups()[0].Complete })
	ask := func() (code memory.Code, atOnce bool) {
		var resp *wire.Response
		c.leader().node.HandleAs(access.Plain, c.request(get("k")), onCaller{crowded{func(reply []byte) {
			resp = new(wire.Response)
			if err := codec.Decode(bytes.Clone(reply), resp); err != nil {
				t.Error(err)
			}
		}}})
		atOnce = resp != nil
		if c.until("the get is answered", func() bool { return resp != nil }); resp.Err != nil {
			code = resp.Err.Code
		}
		return code, atOnce
	}
	c.expect("k", 1)
	if code, atOnce := ask(); code != "" || !atOnce {
		t.Fatalf("with all evidence shipped, a get has the code %q; on its caller: %v", code, atOnce)
	}

	target.down = true
	if c.confirms(shorten) {
		t.Fatal("the touch was acknowledged without its evidence")
	}
	c.wait(40 * time.Second)
	c.wait(40 * time.Second)
	_ = c.codeOf(c.owner, get("k")) // which leaves the next nothing else to wait for
	if code, atOnce := ask(); code != memory.Unavailable || atOnce {
		t.Errorf("with evidence overdue, a get has the code %q; on its caller: %v", code, atOnce)
	}
}
