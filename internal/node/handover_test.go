package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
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

// eraseAfter returns how long after a read an erase is confirmed, if the shard changes hands in between.
func (c *cluster) eraseAfter(validity time.Duration, change func(leader *member)) time.Duration {
	c.do(put("k", time.Hour))
	leader := c.awaitLead()
	c.wait(time.Second)
	c.validity = validity
	change(leader)
	readAt := c.now
	c.until("the leader serves the owner no more", func() bool {
		at := c.now
		_, served := leader.try(get("k"))
		if served {
			readAt = at
		}
		return !served
	})
	if leader.shard().Leader == leader.id {
		c.target = child
	}
	c.expect("k", 1)
	c.do(eraseKey("k"))
	return c.now - readAt
}

func TestAPlannedChangeOfLeaderDelaysAnEraseOnlyByWhatWasGranted(t *testing.T) {
	for name, change := range map[string]func(*member){
		"a planned stop": func(m *member) { m.node.HandOver() },
		"a split":        (*member).orderSplit,
	} {
		for _, validity := range []time.Duration{wire.DefaultValidity, 500 * time.Millisecond} {
			if took := newCluster(t, 3).eraseAfter(validity, change); took < validity || took > validity+100*time.Millisecond {
				t.Errorf("%s: an erase is confirmed %v after a read that is valid for %v", name, took, validity)
			}
		}
	}
}
