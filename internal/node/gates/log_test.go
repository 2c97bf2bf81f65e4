package gates_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/gates"
	"github.com/lanternway/lethe/internal/wire"
)

func TestClasses(t *testing.T) {
	get, put, erase := wire.Op{Kind: wire.Get}, wire.Op{Kind: wire.Put}, wire.Op{Kind: wire.EraseKey}
	for i, c := range []struct {
		ops   []wire.Op
		bytes int
		want  admit.Class
	}{
		{[]wire.Op{get}, 100, admit.Read},
		{[]wire.Op{get, put}, 100, admit.Write},
		{[]wire.Op{erase, get}, 1 << 20, admit.Control},
		{[]wire.Op{erase, put}, 100, admit.Write},
		{[]wire.Op{put, erase}, 100, admit.Write},
		{[]wire.Op{put, erase}, 1 << 20, admit.Bulk},
		{slices.Repeat([]wire.Op{put}, 11), 1000, admit.Bulk},
	} {
		if got := gates.Classify(c.ops, c.bytes); got != c.want {
			t.Errorf("request %d is %v, want %v", i, got, c.want)
		}
	}
}

func TestOnlyAShardThatIsSlowerThanOthersIsStuck(t *testing.T) {
	logs := gates.NewLogs(func() time.Duration { return 0 })
	log := logs.NewLog()
	logs.Committed(admit.Write, time.Second)
	if log.Tick(2*time.Second) || log.Gate(admit.Write) != logs.Small {
		t.Error("it is stuck where all are slow")
	}
	logs.Committed(admit.Write, time.Millisecond)
	if !log.Tick(2*time.Second) || log.Tick(3*time.Second) || log.Gate(admit.Write) == logs.Small || log.Gate(admit.Bulk) == logs.Bulk {
		t.Error("it has not left the shared gates, once")
	}
	if log.Tick(0); log.Gate(admit.Bulk) != logs.Bulk {
		t.Error("it has not come back")
	}
}

func TestTheLogsShrinkForAQueueButNotForASlowDisk(t *testing.T) {
	for unqueued, shrinks := range map[time.Duration]bool{time.Millisecond: true, 200 * time.Millisecond: false} {
		var now time.Duration
		logs := gates.NewLogs(func() time.Duration { return now })
		whole := logs.Small.Limit()
		for logs.Tick(unqueued, 1); now < time.Second; now += 10 * time.Millisecond {
			if logs.Committed(admit.Write, 200*time.Millisecond) != shrinks {
				t.Fatalf("with commits of %v, the write's delay is misjudged", unqueued)
			}
		}
		if logs.Small.Limit() < whole != shrinks {
			t.Errorf("with commits of %v the limit is %d", unqueued, logs.Small.Limit())
		}
	}
}

func TestBulkWritesHaveTheRoomThatIsSpare(t *testing.T) {
	for spare, want := range map[float64]int{1: 16, 0.5: 4, 0: 1} {
		logs, entered := gates.NewLogs(func() time.Duration { return 0 }), 0
		logs.Tick(0, spare)
		for range 100 {
			if _, ok := logs.Bulk.TryEnter(admit.Work{Class: admit.Bulk, Cost: 1 << 20}); ok {
				entered++
			}
		}
		if entered != want {
			t.Errorf("with %v of the time spare, %d megabytes enter", spare, entered)
		}
	}
}
