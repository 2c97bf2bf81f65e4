package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// embedded makes a row that a read must step over once it is dead. One without an embedding just lapses.
func embedded(op wire.Op) wire.Op {
	op.Embedding = memory.VectorOf([]float32{1})
	return op
}

// The rows expire just after a sweep's turn, so the next is 4 s away.
func TestRunOfDeadRowsHoldsUpNobodyAndGoes(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("kept", time.Hour))
	const turn = memory.Time(4_000_000)
	deadline := (dawn.Add(c.now)/turn+3)*turn + 1
	for i := range 1500 {
		op := embedded(put(fmt.Sprint(i), 0))
		op.Lifetime.Deadline = deadline
		c.do(op)
	}
	leader := c.awaitLead()
	c.until("they expire", func() bool { return dawn.Add(c.now) > deadline })
	c.do(put("newest", time.Hour))

	list, answered := wire.Op{Kind: wire.List, Limit: 20}, false
	if leader.node.Handle(leader.request(list), func([]byte) { answered = true }); answered {
		t.Error("the list stepped over the run of dead rows on its connection's goroutine")
	}
	if result := c.do(list); result.Records.Len() != 2 || !answered {
		t.Errorf("a list finds %d records, want 2", result.Records.Len())
	}

	c.wait(time.Second)
	keys, snapshot := 0, leader.disk.Snapshot()
	defer snapshot.Close()
	for range snapshot.Scan(kv.Under(kv.In(layout.OwnerSpace))) {
		keys++
	}
	if keys > 10 {
		t.Errorf("%d keys are left of 2 records", keys)
	}
}

func TestDeadRunIsCrossedOnce(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.awaitLead()
	for i := range 1500 {
		if i%1400 == 0 {
			c.do(put(fmt.Sprint("kept", i), time.Hour))
		}
		c.do(embedded(put(fmt.Sprint(i), time.Minute)))
	}
	c.now += time.Minute
	c.do(put("newest", time.Hour))

	// The second list is sent before the sweeper can know of the run of dead rows.
	list, counts := wire.Op{Kind: wire.List, Limit: 20}, []int{}
	count := func(frame []byte) {
		var resp wire.Response
		if codec.Decode(frame, &resp) != nil || resp.Err != nil {
			t.Fatal(resp.Err)
		}
		counts = append(counts, resp.Results[0].Records.Len())
	}
	leader.node.Handle(leader.request(list), func(frame []byte) {
		count(frame)
		if leader.node.Handle(leader.request(list), count); len(counts) != 2 {
			t.Error("the second list was a long read too")
		}
	})
	c.until("both are answered", func() bool { return len(counts) == 2 })
	if counts[0] != 3 || counts[1] != 3 {
		t.Errorf("the lists find %v records, want 3", counts)
	}
}
