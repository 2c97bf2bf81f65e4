package transfer_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/transfer"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	cacheBytes = 128 << 20
	stateBytes = 32 << 20
	tickEvery  = 100 * time.Millisecond
)

// A pair is a Sender and a Receiver on one goroutine. Every group has the same state, and is on offer.
type pair struct {
	*testing.T
	now      time.Duration
	queue    []func()
	from     *packed.Store
	sender   *transfer.Sender
	receiver *transfer.Receiver
	room     uint64
	dead     wire.NodeID

	fetched map[wire.GroupID]int // bytes
	whole   []wire.GroupID
}

func newPair(t *testing.T) *pair {
	p := &pair{T: t, now: time.Hour, room: math.MaxUint64, fetched: map[wire.GroupID]int{}}
	open := func() *packed.Store {
		store, err := packed.Open(memkv.New(), packed.Options{})
		p.Fail(err)
		return store
	}
	p.from = open()
	b, value := p.from.Batch(), make([]byte, 64<<10)
	for revision := range uint64(stateBytes / len(value)) {
		b.Set(layout.ValuePart.Key(memory.Hash{}, revision), value)
	}
	p.Fail(b.Commit())
	p.sender, p.receiver = transfer.NewSender(p, p, p.from, cacheBytes), transfer.NewReceiver(p, p, open(), cacheBytes)
	p.receiver.Tick(p.now)
	return p
}

func (p *pair) Elapsed() time.Duration         { return p.now }
func (p *pair) Go(f func())                    { p.queue = append(p.queue, f) }
func (p *pair) Post(f func(now time.Duration)) { p.Go(func() { f(p.now) }) }
func (*pair) Share(time.Duration) float64      { return 1 }
func (p *pair) Room(wire.GroupID) uint64       { return p.room }

func (p *pair) Fail(err error) {
	if err != nil {
		p.Fatal(err)
	}
}

func (p *pair) Offer(_ wire.GroupID, number uint64) *wire.Offer {
	if p.sender.Sends(number) {
		return nil
	}
	return &wire.Offer{Transfer: number}
}

func (p *pair) Open(wire.GroupID, uint64) (*packed.Departure, wire.Label) {
	spans := func(kv.Reader) []kv.Span { return []kv.Span{layout.Owners(wire.Everywhere)} }
	return p.from.Depart(wire.Everywhere, 1, spans), wire.Label{At: wire.LogPosition{Term: 1, Index: 9}}
}

func (p *pair) Call(to wire.NodeID, frame []byte, done func([]byte, error)) {
	if to == p.dead {
		return
	}
	fetch := new(wire.Fetch)
	p.Fail(codec.Decode(frame[1:], fetch))
	p.sender.Serve(fetch, func(reply []byte) {
		p.fetched[fetch.Group] += len(reply)
		done(slices.Clone(reply), nil)
	})
}

func (p *pair) Announce(group wire.GroupID, copying *wire.Copying) {
	if copying.Stage == wire.CopyWhole {
		p.whole = append(p.whole, group)
		p.sender.End(copying.Transfer)
		p.Go(func() { p.receiver.Overtake(group, copying.At.Index) })
	}
}

func (p *pair) offer(group wire.GroupID, newcomer, urgent bool) {
	p.receiver.Offered(group, 1, &wire.Offer{Transfer: uint64(group), Index: 9, Range: wire.Everywhere, Urgent: urgent}, newcomer, p.now)
}

// settle does all that needs no time.
func (p *pair) settle() {
	for ; len(p.queue) > 0; p.queue = p.queue[1:] {
		p.queue[0]()
	}
}

func (p *pair) wait(d time.Duration) {
	for end := p.now + d; p.now < end; p.settle() {
		p.now += tickEvery
		p.sender.Tick(p.now)
		p.receiver.Tick(p.now)
	}
}

func TestCopiesGoByNeed(t *testing.T) {
	p := newPair(t)
	p.offer(1, true, false)
	p.offer(2, false, false)
	p.offer(3, false, true)
	p.settle()
	if p.fetched[1]+p.fetched[2] > 1<<20 || !slices.Equal(p.whole, []wire.GroupID{3}) {
		t.Errorf("%v are whole, and it has fetched %v", p.whole, p.fetched)
	}
	if p.wait(time.Second); fmt.Sprint(p.whole) != "[3 2 1]" {
		t.Errorf("they became whole in the order %v", p.whole)
	}
}

func TestACopyFromADeadNodeGivesWayToAnUrgentOffer(t *testing.T) {
	p := newPair(t)
	p.dead = 1
	p.offer(1, false, false)
	for range 4 {
		p.wait(transfer.RepeatEvery)
		if len(p.whole) == 0 {
			p.receiver.Offered(1, 2, &wire.Offer{Transfer: 7, Index: 9, Range: wire.Everywhere, Urgent: true}, false, p.now)
		}
	}
	if len(p.whole) == 0 {
		t.Fatal("after 2 s, the group still has no majority")
	}
}

func TestNewcomersShareOneRate(t *testing.T) {
	p := newPair(t)
	p.offer(1, true, false)
	p.offer(2, true, false)
	p.settle()
	p.wait(tickEvery)
	if got := p.fetched[1] + p.fetched[2]; got < 24<<20 || got > 27<<20 {
		t.Errorf("it has fetched %d MiB in two ticks", got>>20)
	}
	if p.wait(time.Second); len(p.whole) != 2 {
		t.Errorf("only %v are whole", p.whole)
	}
}

func TestCopiesKeepWithinTheDisksRoom(t *testing.T) {
	p := newPair(t)
	p.room = stateBytes / 2
	p.offer(1, false, false)
	p.offer(2, false, false)
	p.wait(time.Second)
	if got := p.fetched[1] + p.fetched[2]; got < stateBytes/4 || got > stateBytes/2+2<<20 {
		t.Errorf("it has fetched %d MiB", got>>20)
	}
	if held := p.receiver.Holds(); len(held) != 2 {
		t.Errorf("it holds %v", held)
	}
	if p.wait(6 * time.Second); len(p.receiver.Holds()) > 0 {
		t.Error("copies that cannot end are kept")
	}

	p.room = stateBytes * 5 / 4
	p.offer(3, false, false)
	p.offer(4, false, false)
	if p.wait(time.Second); len(p.whole) != 2 {
		t.Errorf("with room for one at a time, only %v are whole", p.whole)
	}
}

func TestTwoLargeCopiesDoNotEachGetHalfOfTheRoom(t *testing.T) {
	p := newPair(t)
	p.room = 5 << 30
	p.offer(1, false, false)
	p.offer(2, false, false)
	p.queue[0]() // both begin
	p.receiver.Inflate(p.room / 2)
	p.receiver.Tick(p.now)
	if p.wait(time.Second); !slices.Equal(p.whole, []wire.GroupID{1}) {
		t.Errorf("with room for either, %v are whole", p.whole)
	}
}
