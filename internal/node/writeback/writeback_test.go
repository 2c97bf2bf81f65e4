package writeback

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A rig is a node without shards, and a Waiter.
type rig struct {
	*Writer
	t     *testing.T
	loop  *schedtest.Loop
	looks int
}

func newRig(t *testing.T) *rig {
	store, err := packed.Open(memkv.New(), packed.Options{MemoryBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{t: t, loop: schedtest.NewLoop()}
	r.Writer = New(r.loop, store, r)
	return r
}

func (r *rig) Shards() []Shard                                      { return nil }
func (r *rig) Ample() bool                                          { return true }
func (r *rig) RestAfter(_, ended, _, _ time.Duration) time.Duration { return ended }
func (r *rig) RestAfterRewrite(time.Duration) time.Duration         { return 0 }
func (r *rig) Stopped() bool                                        { return false }
func (r *rig) LookForRoom()                                         { r.looks++ }

func (r *rig) Stop(err error) {
	if err != nil {
		r.t.Fatal(err)
	}
}

func TestAScrubEndsOnce(t *testing.T) {
	r, ends := newRig(t), 0
	r.Scrub(0, time.Hour, func() { ends++ })
	for range 100 {
		r.Turn(r.loop.Now())
		r.loop.Pass(time.Minute)
	}
	if ends != 1 {
		t.Fatalf("it has ended %d times", ends)
	}
}

func TestAWaiterLooksAgainOnceThoughNoJobEnds(t *testing.T) {
	r := newRig(t)
	r.NotifyOfRoom(r)
	r.NotifyOfRoom(r)
	if r.loop.Pass(time.Second); r.looks != 1 {
		t.Fatalf("it has looked %d times", r.looks)
	}
}

// A time from another shard could drop a row that is live in its own.
func TestAPlaceHasOnlyItsOwnShardsTime(t *testing.T) {
	timeOf := loggedTimes([]Shard{
		{Places: wire.Range{First: 0x80 << 24, Last: 0xc0<<24 - 1}, Time: 2},
		{Places: wire.Range{First: 0, Last: 0x40<<24 - 1}, Time: 1},
	})
	for first, want := range map[byte]memory.Time{0: 1, 0x3f: 1, 0x40: 0, 0x80: 2, 0xbf: 2, 0xc0: 0} {
		if got := timeOf(memory.Hash{first}); got != want {
			t.Errorf("place %#x has time %d, not %d", first, got, want)
		}
	}
}
