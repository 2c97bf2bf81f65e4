package space

import (
	"iter"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	mib      = 1 << 20
	keptBack = 64 * mib
	tick     = 100 * time.Millisecond
)

// A rig is node 1 of three, with one shard, and all that its Guard asks.
type rig struct {
	*Guard
	shard *Replica
	loop  *schedtest.Loop

	disk, garbage uint64 // free, and freed by a purge
	dead, behind  wire.NodeID
	tidying       bool
}

func newRig() *rig {
	r := &rig{loop: schedtest.NewLoop(), disk: 2 * ampleBytes}
	r.loop.Pass(time.Minute)
	r.Guard = NewGuard(Config{ID: 1, Loop: r.loop, Disk: r, Store: r, Logger: slog.New(slog.DiscardHandler), SilentAfter: 2 * time.Second}, r, r.now())
	r.shard = r.NewReplica(1, r)
	return r
}

func (r *rig) Free() uint64                        { return r.disk }
func (r *rig) KeptBack() uint64                    { return keptBack }
func (r *rig) SetTight(bool)                       {}
func (r *rig) SetRekeying(bool)                    {}
func (r *rig) Tidy()                               { r.tidying = true }
func (r *rig) Tidying() bool                       { return r.tidying }
func (r *rig) IsBehind(id wire.NodeID) bool        { return id == r.behind }
func (r *rig) BytesInHand() int64                  { return 0 }
func (r *rig) MovesRows() bool                     { return false }
func (r *rig) NoteOverBudget(time.Duration)        {}
func (r *rig) Stop(error)                          {}
func (r *rig) Roster() *wire.Roster                { return &wire.Roster{Voters: []wire.NodeID{1, 2, 3}} }
func (r *rig) VotersOfUnborn() [][]wire.NodeID     { return nil }
func (r *rig) Overdue(time.Duration) time.Duration { return 0 }
func (r *rig) now() time.Duration                  { return r.loop.Now() }

func (r *rig) Purge(kv.Rest) error {
	r.disk, r.garbage = r.disk+r.garbage, 0
	return nil
}

func (r *rig) Replicas() iter.Seq[*Replica] {
	if r.shard == nil {
		return slices.Values([]*Replica{})
	}
	return slices.Values([]*Replica{r.shard})
}

func (r *rig) HeardAt(id wire.NodeID) time.Duration {
	if id == r.dead {
		return 0
	}
	return r.now()
}

// setFree returns once the Guard has measured it.
func (r *rig) setFree(bytes uint64) {
	r.disk = bytes
	r.pass(measureAmpleEvery + tick)
}

func (r *rig) pass(d time.Duration) {
	for range d / tick {
		r.Tick(r.now())
		r.loop.Pass(tick)
	}
}

func (r *rig) reports(id wire.NodeID, spare uint64) {
	r.NoteReport(id, &wire.Spare{Bytes: spare, RewriteBudget: spare + keptBack/freePerBudget}, r.now())
}

func (r *rig) takesPuts() bool { return r.shard.Check(Write{Puts: true}, r.now()) == nil }

func TestPutsNeedAMajorityWithRoom(t *testing.T) {
	for _, c := range []struct {
		name  string
		full  []wire.NodeID
		dead  wire.NodeID
		takes bool
	}{
		{"one is full", []wire.NodeID{2}, 0, true},
		{"two are full", []wire.NodeID{2, 3}, 0, false},
		{"one is full, and one dead", []wire.NodeID{2}, 3, false},
		{"the full one is dead", []wire.NodeID{2}, 2, true},
	} {
		r := newRig()
		r.dead = c.dead
		for _, id := range c.full {
			r.reports(id, 0)
		}
		if r.takesPuts() != c.takes || !r.shard.AnyLacksSpace() {
			t.Errorf("%s: takes puts: %t; background work waits: %t", c.name, r.takesPuts(), r.shard.AnyLacksSpace())
		}
		if err := r.shard.Check(Write{}, r.now()); err != nil {
			t.Errorf("%s: an erase gets %v", c.name, err)
		}
	}
}

func TestALeaderLogsAnEighthOfWhatItLastHeardOf(t *testing.T) {
	r := newRig()
	r.reports(2, 80*mib)
	r.reports(3, 80*mib)
	if r.NoteLogged(10*mib - 1); !r.takesPuts() {
		t.Fatal("puts stop within the allowance")
	}
	if r.NoteLogged(1); r.takesPuts() {
		t.Fatal("puts go on beyond the allowance")
	}
	if r.reports(2, 70*mib); !r.takesPuts() {
		t.Fatal("a new report gives no new allowance")
	}
}

func TestAnOldReportIsForgotten(t *testing.T) {
	r := newRig()
	r.reports(2, 0)
	if r.pass(3 * time.Second); r.shard.AnyLacksSpace() {
		t.Fatal("a node that reports nothing still counts as full")
	}
}

func TestANodeAtItsReserveSitsOutOnlyWhereOthersStandIn(t *testing.T) {
	for _, c := range []struct {
		name            string
		dead, behind    wire.NodeID
		sitsOut, needed bool
	}{
		{"both peers are well", 0, 0, true, false},
		{"one is dead", 2, 0, false, true},
		{"one is behind", 0, 2, false, true},
	} {
		r := newRig()
		r.dead, r.behind = c.dead, c.behind
		r.setFree(keptBack/2 - 1)
		if r.shard.SitsOut() != c.sitsOut || r.Report().Needed != c.needed {
			t.Errorf("%s: sits out: %t; is needed: %t", c.name, r.shard.SitsOut(), r.Report().Needed)
		}
		if r.setFree(keptBack); r.shard.SitsOut() || r.Report().Needed {
			t.Errorf("%s: with room again, sits out: %t; is needed: %t", c.name, r.shard.SitsOut(), r.Report().Needed)
		}
	}
}

func TestABacklogReachesTheReserveBetweenMeasurements(t *testing.T) {
	r := newRig()
	r.setFree(keptBack)
	if r.NoteTaken(keptBack/2, 0, r.now()); r.shard.SitsOut() {
		t.Fatal("it sits out with its reserve whole")
	}
	if r.NoteTaken(1, 0, r.now()); !r.shard.SitsOut() {
		t.Fatal("it takes entries beyond its reserve")
	}
	if r.shard.GivesWay(r.now()) || !r.shard.GivesWay(r.now()+time.Second) {
		t.Fatal("it should hand over, but only once its peers have had time to report")
	}
}

func TestRewritesGetANewBudgetAfterACollection(t *testing.T) {
	for _, garbage := range []uint64{0, keptBack / 8} {
		r := newRig()
		r.setFree(keptBack + 1)
		r.setFree(keptBack * 15 / 16)
		if !r.shard.AdmitTouches(1, r.now()) {
			t.Fatal("a full node takes no touches within its budget")
		}
		r.garbage = garbage
		r.setFree(keptBack * 13 / 16)
		if !r.tidying || r.shard.AdmitTouches(1, r.now()) || !r.shard.AdmitRenewal(1, r.now()) {
			t.Fatal("over its budget, a node should collect garbage, hold touches back and let renewals in")
		}
		r.tidying = false
		if r.pass(2 * tick); !r.shard.AdmitTouches(1, r.now()) {
			t.Fatalf("touches still wait after a collection that freed %d bytes", garbage)
		}
	}
}
