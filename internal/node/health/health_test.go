package health

import (
	"iter"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	tick      = 100 * time.Millisecond
	quickSync = time.Millisecond
	slowSync  = 500 * time.Millisecond
)

// A rig is a node without replicas, whose two peers answer each heartbeat.
type rig struct {
	*Monitor
	now                  time.Duration
	sync, peersSync      time.Duration
	trip, mailLeavesLate time.Duration
}

func newRig() *rig {
	r := &rig{sync: quickSync, peersSync: quickSync, trip: time.Millisecond}
	r.Monitor = NewMonitor(r, slog.New(slog.DiscardHandler))
	return r
}

func (r *rig) Neighbours() []wire.NodeID                        { return []wire.NodeID{2, 3} }
func (r *rig) Contact(_ wire.NodeID, now time.Duration) Contact { return Contact{HeardAt: now} }
func (r *rig) Replicas() iter.Seq[*Replica]                     { return slices.Values([]*Replica{}) }
func (r *rig) Awake() iter.Seq[*Replica]                        { return r.Replicas() }

func (r *rig) pass(d time.Duration) {
	for range d / tick {
		r.now += tick
		for _, id := range r.Neighbours() {
			r.Peer(id).NoteTrip(r.trip, r.now)
			r.Peer(id).NoteReport(&wire.Health{Waits: wire.Waits{wire.SyncSign: r.peersSync}}, r.now)
		}
		r.Judge(Sample{DueAt: r.now, Sync: r.sync}, r.now)
		r.MailLeft(r.now + r.mailLeavesLate)
	}
}

func TestANodeIsSickOnlyIfItIsSlowerThanItsPeers(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*rig)
		slow   wire.Resource
	}{
		{"a slow disk", func(r *rig) { r.sync = slowSync }, wire.Disk},
		{"slow disks everywhere", func(r *rig) { r.sync, r.peersSync = slowSync, slowSync }, ""},
		{"peers that have not synced lately", func(r *rig) { r.sync, r.peersSync = slowSync, Unknown }, ""},
		{"a slower disk that is quick enough", func(r *rig) { r.sync = 50 * quickSync }, ""},
		{"slow links", func(r *rig) { r.trip = 60 * time.Millisecond }, wire.Network},
		{"late ticks", func(r *rig) { r.mailLeavesLate = 60 * time.Millisecond }, wire.Processor},
	} {
		r := newRig()
		r.pass(time.Second)
		c.change(r)
		r.pass(10 * time.Second)
		if r.Slow(r.now) != c.slow || r.Well() != (c.slow == "") {
			t.Errorf("with %s, it is well: %t, and blames %q, not %q", c.name, r.Well(), r.Slow(r.now), c.slow)
		}
	}
}

func TestDistanceIsNoSickness(t *testing.T) {
	r := newRig()
	r.trip = 60 * time.Millisecond
	if r.pass(10 * time.Minute); !r.Well() {
		t.Fatal("a node that has always been far away is sick")
	}
}

func TestOneSlowSyncIsNoSickness(t *testing.T) {
	r := newRig()
	r.sync = 2 * time.Second
	r.pass(3 * tick)
	r.sync = quickSync
	if r.pass(5 * time.Second); !r.Well() {
		t.Fatal("a stall that is over has made the node sick")
	}
}

func TestProbationGrowsWithEachRelapseUntilTheNodeHasLongBeenWell(t *testing.T) {
	r := newRig()
	for _, c := range []struct{ wellFor, probation time.Duration }{
		{0, 10 * time.Second}, {0, 40 * time.Second}, {0, 160 * time.Second}, {0, 5 * time.Minute}, {11 * time.Minute, 10 * time.Second},
	} {
		r.pass(c.wellFor)
		r.sync = slowSync
		r.pass(3 * time.Second)
		r.sync = quickSync
		if r.pass(c.probation); r.Well() {
			t.Fatalf("it is well before a probation of %v", c.probation)
		}
		if r.pass(3 * time.Second); !r.Well() {
			t.Fatalf("it is not well after a probation of %v", c.probation)
		}
	}
}

func TestAPeersReportLapses(t *testing.T) {
	var p Peer
	if _, fresh := p.Said(time.Second); fresh {
		t.Fatal("a peer that has said nothing has a fresh report")
	}
	p.NoteReport(&wire.Health{}, time.Second)
	_, atItsEnd := p.Said(time.Second + SilentAfter)
	_, later := p.Said(time.Second + SilentAfter + 1)
	if !atItsEnd || later {
		t.Fatalf("fresh at its end: %t; later: %t", atItsEnd, later)
	}
}
