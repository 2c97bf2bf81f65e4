package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func (m *member) timesLogged(frame []byte) (count int) {
	disk := m.disk.Snapshot()
	defer disk.Close()
	for key, value := range disk.Scan(layout.Everything()) {
		if layout.IsEntry(key) && bytes.Contains(value, frame[1:]) {
			count++
		}
	}
	return count
}

// A purge trims the log only as far as it went at the erase.
func TestARepeatPutsNothingBackIntoTheLog(t *testing.T) {
	for name, between := range map[string]time.Duration{"at once": 0, "later": time.Second, "once its id is forgotten": 25 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			c.keepLogs()
			m := c.awaitLead()
			c.do(put("other", time.Hour))
			c.expect("k", 0) // or the erase would overtake the put's look at the disk
			frame := c.request(put("k", time.Hour))
			first, erased := m.submit(frame), m.submit(c.request(eraseKey("k")))
			logged := 1
			if between > 0 {
				c.wait(time.Second)
				c.now += between
				c.expect("k", 0)
				logged = m.timesLogged(frame) // it may have been trimmed
			}

			var again wire.Response
			if err := codec.Decode(m.exchange(frame), &again); err != nil {
				t.Fatal(err)
			}
			c.until("the erase is confirmed", func() bool { return erased.Settled })
			if forgotten := between > wire.MaxNotAfter; forgotten && again.Err.Code != wire.TooLate || !forgotten && again.Results[0].Revision != first.Results[0].Revision {
				t.Errorf("the repeat got %+v", again)
			}
			if c.expect("k", 0); m.timesLogged(frame) != logged {
				t.Errorf("the log has the erased put %d times, and had it %d times", m.timesLogged(frame), logged)
			}
		})
	}
}

func TestABatchThatWasTooMuchWorkStaysRefusedAtEveryFloor(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for floor := memory.StoreVersion.OldestFloor(); floor <= memory.StoreVersion; floor++ {
		for _, reads := range [][]wire.Op{nil, {get("other"), eraseKey("other")}} {
			c := newClusterAt(t, floor, floor, floor)
			for _, m := range c.members {
				m.kill()
				m.binary = memory.StoreVersion
				m.start()
			}
			c.do(dearToTouch("big"))
			batch := c.keyed(1, c.owner, append(slices.Repeat([]wire.Op{touch("big")}, 100), reads...)...)
			refused := func(what string) {
				c.awaitLead()
				c.wait(time.Second) // until no earlier reply stands in the way of its erase
				if err := c.sendWith(new(wire.Credential), batch).Err; err == nil || err.Code != memory.TooLarge || !strings.Contains(err.Message, "stored keys") {
					t.Errorf("at floor %d, %s got %v", floor, what, err)
				}
			}
			refused("the batch")
			small := c.do(put("big", time.Minute))
			refused("its repeat")
			leader := c.awaitLead()
			leader.kill()
			leader.start()
			refused("its repeat after a restart")
			if c.deadlineOf(new(c.sendWith(new(wire.Credential), c.keyed(2, c.owner, get("big"))))) != small.ExpiresAt {
				t.Errorf("at floor %d, a refused batch has touched the record", floor)
			}
		}
	}
}

func TestTwoCopiesOfABatchThatIsTooMuchWorkAtFirstGetOneAnswer(t *testing.T) {
	c := newCluster(t, 1)
	c.do(dearToTouch("big"))
	c.expect("big", 1) // or the put would wait for a look at the disk
	c.syncTakes = 100 * time.Millisecond
	leader, batch := c.awaitLead(), c.request(slices.Repeat([]wire.Op{touch("big")}, 100)...)
	first := leader.submit(batch)
	c.wait(10 * time.Millisecond)
	leader.submit(c.request(put("big", time.Minute)))
	second := leader.submit(batch)
	c.until("both are answered", func() bool { return answered(first) && answered(second) })
	if (first.Err == nil) != (second.Err == nil) {
		t.Errorf("one got %v, and the other %v", first.Err, second.Err)
	}
}

// dearToTouch has a value for store floor 4 to copy, and ancestors for every floor to file anew.
func dearToTouch(key string) wire.Op {
	op := putOfSize(key, 1000<<10)
	for i := range 80 { // too few for the limit on sources to refuse a hundred touches
		deep := memory.NewNamespace(slices.Repeat([]string{fmt.Sprint(i)}, 12)...)
		op.Ancestors = append(op.Ancestors, memory.Source{Namespace: deep, Key: "turn"})
	}
	return op
}
