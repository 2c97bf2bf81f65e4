package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// shownEpoch returns the highest in the leader's reply.
func (c *cluster) shownEpoch(ops ...wire.Op) uint64 {
	c.Helper()
	var resp wire.Response
	if err := codec.Decode(c.leader().exchange(c.request(ops...)), &resp); err != nil || resp.Err != nil {
		c.Fatal(err, resp.Err)
	}
	epoch := resp.Epoch
	for _, result := range resp.Results {
		epoch = max(epoch, result.Epoch)
	}
	return epoch
}

func TestAGuardSeesTheFirstEraseAfterARepair(t *testing.T) {
	w := newWreck(t, saving("old", "secret"))
	var readAt uint64
	w.loseAfter(func() {
		if w.objects.down = true; w.confirms(eraseKey("old")) {
			t.Fatal("the erase is confirmed without its evidence")
		}
		readAt = w.shownEpoch(get("secret"))
	})
	w.objects.down = false
	w.repair()
	w.do(eraseKey("secret"))

	fact := put("fact", time.Hour)
	fact.IfEpoch = &readAt
	if code := w.codeOf(w.owner, fact); code != memory.StaleEpoch {
		t.Errorf("a put of what was read before the erase, at epoch %d, gets %q", readAt, code)
	}
}

func TestNoReplyShowsAnEpochThatTheTargetLacks(t *testing.T) {
	c, target := newClusterWithTarget(t)
	saving("first", "second", "third", "kept")(c)
	c.do(eraseKey("first"))
	if target.down = true; c.confirms(eraseKey("second")) || c.confirms(eraseKey("third")) {
		t.Fatal("an erase is confirmed without its evidence")
	}
	expect := func(epoch uint64) {
		t.Helper()
		note := put("note", time.Hour)
		for _, ops := range [][]wire.Op{{get("kept")}, {{Kind: wire.List, Limit: 10}}, {note}, {get("kept"), note}} {
			if shown := c.shownEpoch(ops...); shown != epoch {
				t.Errorf("%d operations, the first of kind %d, show epoch %d, want %d", len(ops), ops[0].Kind, shown, epoch)
			}
		}
	}
	expect(1)
	c.members[0].kill()
	c.members[0].start()
	c.expect("second", 0)
	expect(1)

	target.down = false
	c.wait(2 * time.Second)
	expect(3)
}

// newClusterOwingAnErase has its owner at epoch 2, and only epoch 1 at the target.
func newClusterOwingAnErase(t *testing.T, floor memory.Version) (_ *cluster, mendTarget func()) {
	c := newClusterAt(t, floor)
	target := c.setTarget()
	saving("first", "second")(c)
	c.do(eraseKey("first"))
	if target.down = true; c.confirms(eraseKey("second")) {
		t.Fatal("an erase is confirmed without its evidence")
	}
	return c, func() {
		target.down = false
		c.wait(2 * time.Second)
	}
}

func (c *cluster) responseTo(frame []byte) (resp wire.Response) {
	c.Helper()
	if err := codec.Decode(c.leader().exchange(frame), &resp); err != nil {
		c.Fatal(err)
	}
	return resp
}

func TestAPutAndItsRepeatShowOneEpochAcrossAnOutageOfTheTarget(t *testing.T) {
	c, mendTarget := newClusterOwingAnErase(t, memory.ShownEpochs-1)
	req, anothers := c.newRequest(put("note", time.Hour)), c.newRequest(put("note", time.Hour))
	req.Fingerprint, anothers.Fingerprint, anothers.Owner = 1, 1, "another"
	frame := req.Frame()
	first := c.responseTo(frame)
	if refusal := c.responseTo(anothers.Frame()).Err; refusal != nil {
		t.Errorf("another owner's put gets %v", refusal)
	}
	mendTarget()
	repeat := c.responseTo(frame)
	switch {
	case repeat.Err != nil || repeat.Results[0].Epoch != 2:
		t.Errorf("the repeat gets %+v", repeat)
	case first.Err == nil && first.Results[0].Epoch != 2:
		t.Errorf("the put showed epoch %d, and its repeat shows 2", first.Results[0].Epoch)
	case first.Err != nil && first.Err.Code != wire.Unconfirmed:
		t.Errorf("the put has applied, and got %v", first.Err)
	}
	c.expect("note", 1)
}

func TestKeyedWritesAreServedWhileTheTargetLacksTheirOwnersErase(t *testing.T) {
	for name, since := range map[string]time.Duration{"at once": 100 * time.Millisecond, "later": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c, target := newClusterWithIncrements(t, 3)
			saving("first", "second", "kept")(c)
			c.do(eraseKey("first"))
			target.down = true
			c.leader().begin(c.request(eraseKey("second")))
			c.wait(since)
			var frames [][]byte
			for _, ops := range [][]wire.Op{{put("note", time.Hour)}, {get("kept"), put("other", time.Hour)}} {
				req := c.newRequest(ops...)
				req.Fingerprint = 1
				frames = append(frames, req.Frame())
			}
			expect := func(when string) {
				for _, frame := range frames {
					if resp := c.responseTo(frame); resp.Err != nil || resp.Epoch != 1 || resp.Results[len(resp.Results)-1].Epoch != 1 || resp.Unshipped != 0 {
						t.Fatalf("%s a write gets %+v", when, resp)
					}
				}
			}
			expect("in the outage")
			target.down = false
			c.wait(2 * time.Second)
			expect("after the outage")
			c.leader().kill()
			c.wait(5 * time.Second)
			expect("at the next leader")
			if epoch := c.shownEpoch(put("new", time.Hour)); epoch != 2 {
				t.Errorf("a new put shows epoch %d", epoch)
			}
		})
	}
}

func TestARefusalNamesNoEpochThatTheTargetLacks(t *testing.T) {
	c, _ := newClusterOwingAnErase(t, memory.StoreVersion)
	fact := put("fact", time.Hour)
	fact.IfEpoch = new(uint64(1))
	for _, ops := range [][]wire.Op{{fact}, {put("note", time.Hour), fact}} {
		frame := c.request(ops...)
		for range 2 {
			refusal := c.responseTo(frame).Err
			if refusal == nil || refusal.Code != memory.StaleEpoch || strings.Contains(refusal.Message, "epoch 2") || !strings.Contains(refusal.Message, "after epoch 1") {
				t.Errorf("a stale put gets %v", refusal)
			}
		}
	}
}

func TestAReadBesideAnEraseWaitsForItsEpoch(t *testing.T) {
	c, target := newClusterWithTarget(t)
	saving("erased", "kept")(c)
	c.wait(time.Second)
	m := c.members[0]
	var read wire.Response
	target.meanwhile = func() {
		m.node.Handle(c.request(get("kept")), func(reply []byte) { _ = codec.Decode(reply, &read) })
	}
	c.do(eraseKey("erased"))
	if read.Err != nil || read.Epoch != 1 {
		t.Errorf("a get during the shipment shows epoch %d, and %v", read.Epoch, read.Err)
	}
}

// A lateTarget delays the end of each visit that reads it.
type lateTarget struct {
	backup.Bucket
	visitor *member
	by      time.Duration
}

func (l lateTarget) Get(names ...string) ([][]byte, error) {
	l.visitor.nextWorkTakes = l.by
	return l.Bucket.Get(names...)
}

// eraseOnAndOn has each erase follow the confirmation of the last, until the returned function is called.
func (m *member) eraseOnAndOn() (stop func() (confirmed int)) {
	confirmed, stopped := 0, false
	var erase func()
	erase = func() {
		m.node.Handle(m.request(eraseKey(fmt.Sprint("old", confirmed))), func([]byte) {
			if confirmed++; !stopped {
				m.Post(erase)
			}
		})
	}
	erase()
	return func() int {
		stopped = true
		return confirmed
	}
}

func TestErasesOnASlowTargetStarveNoReadAndNoGuard(t *testing.T) {
	c, target := newClusterWithTarget(t)
	saving("kept")(c)
	m := c.members[0]
	c.bucket = lateTarget{target, m, time.Second}
	stop := m.eraseOnAndOn()
	c.wait(3 * time.Second)

	c.shownEpoch(get("kept")) // it waits, and lapses
	began := c.now
	readAt := c.shownEpoch(get("kept"))
	if took := c.now - began; took >= wire.MaxValidity {
		t.Errorf("the repeat of a read has lapsed too, after %s", took)
	}
	fact := put("fact", time.Hour)
	fact.IfEpoch = &readAt
	if code := c.codeOf(c.owner, fact); code != "" {
		t.Errorf("a put at its epoch gets %q", code)
	}
	c.wait(5 * time.Second)
	if confirmed := stop(); confirmed < int(readAt)+2 {
		t.Errorf("%d erases are confirmed, of which %d before the read", confirmed, readAt)
	}
}
