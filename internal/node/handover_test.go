package node_test

import (
	"testing"
	"time"
)

// Another leader would answer the client's next attempt as a repeat, without its reads.
func TestAPlannedStopAnswersItsBatchesBeforeItHandsOver(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	leader := c.awaitLead()
	c.wait(time.Second)
	// The second waits for the first one's reply to lapse.
	leader.submit(c.request(get("other"), eraseKey("other")))
	taken := leader.submit(c.request(get("k"), eraseKey("k")))
	c.wait(0)

	leader.node.HandOver()
	late := leader.submit(c.request(get("late"), put("late", time.Hour)))
	c.until("the batch is answered", func() bool {
		answered := taken.Err != nil || len(taken.Results) > 0
		if !answered && c.leader() != leader {
			t.Fatal("it gave up its shard with a batch unanswered")
		}
		leader.node.HandOver()
		return answered
	})
	if taken.Err != nil || taken.Results[0].Records.Len() != 1 {
		t.Fatalf("the batch got %+v", taken)
	}
	c.until("it has handed over", leader.node.HandOver)
	if late.Err == nil {
		t.Fatal("it took on another batch, and so might never find a moment to hand over")
	}
	c.expect("late", 0)
}
