package write_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A leader is a write.Log and a write.Gate whose entries apply when the test says so.
type leader struct {
	*shardtest.Replica
	evidence.Shard // with no backup target, only its states are asked for

	t      testing.TB
	loop   *schedtest.Loop
	clock  clock.Agreement
	reads  *read.Server
	rows   *read.Shard
	writes *write.Shard

	deposed bool
	admit   func(*write.Write) write.Verdict // may be nil
	log     []proposed

	migrates bool // the order of a migration waits in the log
	awaiting []func()
	tickets  map[*write.Write]bool
}

type proposed struct {
	wire.Entry
	by write.Proposer
}

var (
	errNotLeader = memory.Errorf(wire.NotLeader, "deposed")
	errNoRoom    = memory.Errorf(memory.Overloaded, "no room")
)

func newLeader(t testing.TB) *leader { return newLeaderAt(t, memory.StoreVersion) }

func newLeaderAt(t testing.TB, floor memory.Version) *leader {
	l := &leader{Replica: shardtest.NewAt(t, floor), t: t, loop: schedtest.NewLoop()}
	l.clock.Update(1, nil, shardtest.Dawn, 0, 0)
	l.reads = read.NewServer(l, l.Store, 16<<20, 2)
	l.rows = l.reads.NewShard()
	l.show()
	server := &write.Server{Loop: l.loop, Clock: &l.clock, Store: l.Store, Reads: l.reads}
	l.writes = server.NewShard(l, l, l.rows, evidence.NewShipper(l, l.loop, 1, nil, new(evidence.Lookout)))
	l.loop.Pass(2 * wire.MaxValidity) // that an earlier leader may have granted
	return l
}

func (l *leader) show() { l.Stop(l.rows.Commit(l.State(), func() error { return nil })) }

func (l *leader) Elapsed() time.Duration                         { return l.loop.Now() }
func (l *leader) Go(f func())                                    { l.loop.Go(f) }
func (l *leader) State() *shard.State                            { return l.Replica.State() }
func (l *leader) Shown() *shard.State                            { return l.State() }
func (l *leader) Read(f func(kv.Reader) error) error             { return l.Replica.Read(f) }
func (*leader) Tenure() (uint64, time.Duration)                  { return 1, 0 }
func (*leader) Redirection() *wire.Response                      { return wire.Refusal(errNotLeader) }
func (l *leader) MayHavePassed(t memory.Time) bool               { return t < l.clock.Present(l.loop.Now()) }
func (l *leader) Confirm(_ time.Duration, done func(bool))       { done(!l.deposed) }
func (*leader) Pace(*write.Write, time.Duration) write.Verdict   { return write.Next }
func (*leader) Borrow(*write.Write, time.Duration) write.Verdict { return write.Next }

func (l *leader) AwaitLast(among func(wire.EntryKind) bool, then func()) (found bool) {
	if found = l.migrates && among(wire.MigrationEntry); found {
		l.awaiting = append(l.awaiting, then)
	}
	return found
}

func (l *leader) Stop(err error) {
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *leader) Route(memory.Hash, time.Duration) *wire.Response {
	if l.deposed {
		return l.Redirection()
	}
	return nil
}

func (l *leader) Leave(w *write.Write, _ bool) { delete(l.tickets, w) }

func (l *leader) Admit(w *write.Write, _ time.Duration) write.Verdict {
	if l.admit != nil {
		return l.admit(w)
	}
	return write.Next
}

func (l *leader) Propose(e *wire.Entry, _ time.Duration, by write.Proposer) bool {
	l.log = append(l.log, proposed{*e, by})
	return true
}

// commit applies the log, and returns the kinds of its entries.
func (l *leader) commit() (kinds []wire.EntryKind) {
	for ; len(l.log) > 0; l.log = l.log[1:] {
		p := l.log[0]
		p.by.Before()
		outcome := l.Apply(&p.Entry)
		l.show()
		p.by.Applied(&outcome)
		l.loop.Pass(0)
		kinds = append(kinds, p.Kind)
	}
	return kinds
}

// A call is a write.Caller.
type call struct {
	read.Request
	write   *write.Write
	answers []*wire.Response
}

func (c *call) Answer(resp *wire.Response)                                       { c.answers = append(c.answers, resp) }
func (*call) Renew(_ *shard.Renewal, _ time.Duration, done func(*wire.Response)) { done(nil) }

func (l *leader) newCall(id byte, ops ...wire.Op) *call {
	return l.callOf(shardtest.Request(id, "ada", ops...))
}

func (l *leader) callOf(request *wire.Request) *call {
	now := l.loop.Now()
	c := &call{Request: read.Request{Request: *request, Arrived: now, Present: l.clock.Present(now)}}
	caller, _ := new(access.Keyring).Identify(access.Plain, nil)
	c.Permit, _ = caller.Permit(&c.Request.Request, now)
	c.write = l.writes.New(&c.Request, codec.Append(nil, &c.Request.Request), c)
	return c
}

func (l *leader) send(id byte, ops ...wire.Op) *call {
	c := l.newCall(id, ops...)
	c.write.Run(l.loop.Now())
	l.loop.Pass(0)
	return c
}

// expect holds a call to one answer, with a refusal or nil.
func (l *leader) expect(c *call, refusal *memory.Error) *wire.Response {
	l.t.Helper()
	if len(c.answers) != 1 {
		l.t.Fatalf("a call has %d answers, want one", len(c.answers))
	}
	if c.answers[0].Err != refusal {
		l.t.Fatalf("a call's refusal is %v, want %v", c.answers[0].Err, refusal)
	}
	return c.answers[0]
}

var (
	put   = wire.Op{Kind: wire.Put, Key: "k", Value: []byte(`{"text":1}`), Lifetime: memory.Lifetime{TTL: time.Hour}}
	get   = wire.Op{Kind: wire.Get, Key: "k"}
	erase = wire.Op{Kind: wire.EraseKey, Key: "k"}
)

func TestAfterAWaitAWriteIsRoutedAgain(t *testing.T) {
	l := newLeader(t)
	l.admit = func(*write.Write) write.Verdict { return write.Wait }
	waiting := l.send(1, put)
	l.admit, l.deposed = nil, true
	waiting.write.Run(l.loop.Now())
	if l.expect(waiting, errNotLeader); len(l.log) > 0 {
		t.Error("a deposed leader has logged a write")
	}
}

func TestAfterAWaitAWriteIsScreenedAgain(t *testing.T) {
	l := newLeader(t)
	l.admit = func(*write.Write) write.Verdict { return write.Wait }
	waiting := l.send(1, put)
	l.admit = nil
	overtaking := l.send(1, put)
	l.commit()
	waiting.write.Run(l.loop.Now())
	if kinds := l.commit(); !slices.Equal(kinds, []wire.EntryKind{wire.TimeEntry}) {
		t.Errorf("an attempt that was overtaken logs %v, want only the time", kinds)
	}
	if first, second := l.expect(overtaking, nil).Results[0], l.expect(waiting, nil).Results[0]; first.Revision != second.Revision {
		t.Errorf("the attempts have revisions %d and %d", first.Revision, second.Revision)
	}
}

func TestAGuardedPutIsJudgedByTheEraseAheadOfIt(t *testing.T) {
	l, other := newLeader(t), put
	other.Key = "other"
	first := l.send(1, put)
	l.commit()
	saved := l.expect(first, nil)
	guarded := func(id byte, op wire.Op) *call {
		req := shardtest.Request(id, "ada", op)
		req.Guard = &wire.Guard{OwnerID: saved.Place, Reads: []wire.Read{{Basis: wire.Basis{Source: memory.Source{Key: "k"}}, Revision: saved.Results[0].Revision}}}
		c := l.callOf(req)
		c.write.Run(l.loop.Now())
		l.loop.Pass(0)
		return c
	}
	l.send(2, erase)
	back, beside := guarded(3, put), guarded(4, other)
	l.commit()
	if l.expect(beside, nil); len(back.answers) != 1 || back.answers[0].Err == nil || back.answers[0].Err.Code != memory.StaleEpoch {
		t.Error("the put of the erased item is not refused as stale")
	}
}

func TestAPutIntoAThreadIsJudgedByTheReKeyAheadOfIt(t *testing.T) {
	l, joining := newLeader(t), put
	joining.Namespace = memory.NewNamespace("chats", "trip")
	joining.ExpiresWith, l.migrates = &joining.Namespace, true
	waiting := l.send(1, joining)
	if l.send(2, put); len(l.log) != 1 {
		t.Fatalf("%d writes are logged behind the order, want only the plain one", len(l.log))
	}
	l.commit()
	order := l.State().NextOrder(&wire.Orders{Migration: &wire.MigrationOrder{Seq: 1, Step: 1, Phase: wire.Check, Migration: wire.Migration{
		Name: "flat", Version: 2,
		From: wire.Pattern{Namespace: &[]string{"chats", "{t}"}, Key: new("{n}")}, To: wire.Pattern{Namespace: &[]string{"messages"}, Key: new("{t}:{n}")},
	}}})
	l.Apply(order)
	l.migrates = false
	l.awaiting[0]()
	l.loop.Pass(0)
	if l.commit(); len(waiting.answers) != 1 || waiting.answers[0].Err == nil || waiting.answers[0].Err.Code != memory.Conflict {
		t.Errorf("the put has the answers %v", waiting.answers)
	}
}

func TestATouchWaitsForTheReKeyAheadOfIt(t *testing.T) {
	l, touch := newLeader(t), put
	touch.Kind, touch.Value, l.migrates = wire.Touch, nil, true
	if l.send(1, touch); len(l.log) != 0 || len(l.awaiting) != 1 {
		t.Errorf("%d writes are logged behind the order, and %d wait", len(l.log), len(l.awaiting))
	}
}

func TestARepeatIsNeverRefusedForRoom(t *testing.T) {
	l := newLeader(t)
	first := l.send(1, put)
	l.admit = func(*write.Write) write.Verdict { return write.RefuseIfLeading(errNoRoom) }
	whileLogged := l.send(1, put)
	l.commit()
	onceApplied, other := l.send(1, put), l.send(2, put)
	l.commit()
	l.expect(other, errNoRoom)
	for _, repeat := range []*call{whileLogged, onceApplied} {
		if got, want := l.expect(repeat, nil).Results[0].Revision, l.expect(first, nil).Results[0].Revision; got != want {
			t.Errorf("a repeat has revision %d, want %d", got, want)
		}
	}
}

func TestTheLastPassIsOneTurn(t *testing.T) {
	l := newLeader(t)
	l.admit = func(*write.Write) write.Verdict { return write.Wait }
	waiting, late := l.send(1, put), l.newCall(2, put)
	late.NotAfter = late.Present.Add(time.Second)
	late.write.Run(l.loop.Now())
	l.loop.Pass(2 * time.Second)

	l.admit = nil
	waiting.write.Run(l.loop.Now())
	if present := l.clock.Present(l.loop.Now()); len(l.log) != 1 || l.log[0].Time != present {
		t.Fatalf("before the loop has turned, the log holds %v; want the write, stamped %v", l.log, present)
	}
	late.write.Run(l.loop.Now())
	if kinds := l.commit(); slices.Contains(kinds[1:], wire.WriteEntry) || len(late.answers) != 1 || late.answers[0].Err == nil {
		t.Errorf("a write whose time ran out in its wait logs %v, and has the answers %v", kinds[1:], late.answers)
	}
}

func TestABatchReadsWhatWasThereBeforeIt(t *testing.T) {
	l := newLeader(t)
	first, second := l.send(1, get, put), l.send(2, get, put)
	if !l.writes.Answering() {
		t.Error("logged batches do not hold up a change of leader")
	}
	l.commit()
	if before, after := l.expect(first, nil).Results[0].Records.Len(), l.expect(second, nil).Results[0].Records.Len(); before != 0 || after != 1 || l.writes.Answering() {
		t.Errorf("the batches found %d and %d records, and Answering is %t", before, after, l.writes.Answering())
	}
}

func TestAnEraseIsAnsweredOnceRepliesHaveLapsed(t *testing.T) {
	l := newLeader(t)
	l.rows.Horizon.Grant(l.State().Place("ada"), l.loop.Now(), wire.BatchValidity)
	erasing := l.send(1, erase)
	l.commit()
	if l.loop.Pass(wire.BatchValidity - time.Millisecond); len(erasing.answers) > 0 {
		t.Fatal("the erase was answered while a reply was valid")
	}
	l.loop.Pass(wire.DefaultValidity)
	l.expect(erasing, nil)
}

func TestAReadWaitsOnlyForWritesThatAreDue(t *testing.T) {
	l := newLeader(t)
	logged, served := l.send(1, put), map[memory.Time]bool{}
	for _, present := range []memory.Time{logged.NotAfter, logged.NotAfter + 1} {
		l.writes.AwaitDue(&read.Request{Request: *shardtest.Request(2, "ada", get), Present: present}, func() { served[present] = true })
	}
	if !served[logged.NotAfter] || served[logged.NotAfter+1] {
		t.Errorf("with the write in the log, reads are served at %v", served)
	}
	l.log[0].by.Applied(nil)
	l.loop.Pass(0)
	if l.expect(logged, write.ErrUnknown); len(served) != 2 {
		t.Errorf("once the term has ended, reads are served at %v", served)
	}
}

func (l *leader) ElapsedUnderLock() time.Duration { return l.Elapsed() }

func TestAnOwnersQueueHoldsNoRoomAtTheGate(t *testing.T) {
	l := newLeader(t)
	l.admit = func(*write.Write) write.Verdict { return write.Wait }
	erasing, behind := l.send(1, erase), l.send(2, put)
	l.admit, l.migrates, l.tickets = nil, true, map[*write.Write]bool{erasing.write: true, behind.write: true}
	erasing.write.Run(l.loop.Now())
	if behind.write.Run(l.loop.Now()); len(l.log) > 0 || len(l.tickets) > 0 {
		t.Errorf("behind an order, %d writes are logged, and %d keep their room", len(l.log), len(l.tickets))
	}
}

func TestALateEraseHoldsUpNoWrite(t *testing.T) {
	l := newLeader(t)
	l.migrates = true
	erasing, behind := l.send(1, erase), l.send(2, put)
	erasing.Deadline = l.loop.Now()
	l.awaiting[0]() // and the next order is logged already
	l.loop.Pass(0)
	l.commit()
	l.expect(erasing, read.ErrLate)
	l.expect(behind, nil)
}
