package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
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
			c := newCluster(t, memory.StoreVersion)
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
