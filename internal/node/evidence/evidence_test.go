package evidence_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A leader is a shard with a backup target, which applies each entry at once.
type leader struct {
	*shardtest.Replica
	*evidence.Shipper
	t      *testing.T
	loop   *schedtest.Loop
	bucket membucket.Bucket
	outage error
	visits int
	erases byte
}

func newLeader(t *testing.T) *leader {
	l := &leader{Replica: shardtest.New(t), t: t, loop: schedtest.NewLoop(), bucket: membucket.Bucket{}}
	l.Shipper = evidence.NewShipper(l, l.loop, 1, slog.New(slog.DiscardHandler), new(evidence.Lookout))
	_, err := backup.Run(l.bucket, &wire.Task{Kind: wire.OwnTask, Stream: 7000}, shardtest.Dawn, 1)
	l.Stop(err)
	l.order(wire.BackupOrder{Step: 1, Stream: wire.Stream{Location: "/backups", ID: 7000}})
	l.loop.Pass(time.Second)
	return l
}

func (l *leader) Shown() *shard.State                      { return l.State() }
func (*leader) Present() memory.Time                       { return shardtest.Dawn }
func (*leader) Random([]byte)                              {}
func (*leader) Outvoted()                                  {}
func (*leader) AwaitedWrites(*backup.Shipment) memory.Time { return 0 }
func (*leader) Expedite(_ memory.Time, then func())        { then() }
func (*leader) WritesLate(time.Duration) string            { return "" }
func (*leader) TookOver() time.Duration                    { return 0 }
func (*leader) ShipperOf(wire.GroupID) *evidence.Shipper   { return nil }

func (*leader) Roster() *wire.Roster                         { return &wire.Roster{Voters: []wire.NodeID{1}} }
func (*leader) Outsiders() []wire.NodeID                     { return nil }
func (*leader) Tell(wire.NodeID, wire.Topic, *wire.Sighting) {}

func (l *leader) ReadRows(f func(packed.Reader) error) error {
	snapshot := l.Store.Snapshot()
	defer snapshot.Close()
	return f(snapshot)
}

func (l *leader) Stop(err error) {
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *leader) Chore(e *wire.Entry, _ time.Duration, _ *bool, over func()) {
	l.Apply(e)
	over()
}

func (l *leader) AtTarget(work func(backup.Bucket) error, done func(error, time.Duration)) {
	l.loop.Post(func(now time.Duration) {
		if l.visits++; l.outage != nil {
			done(l.outage, now)
		} else {
			done(work(l.bucket), now)
		}
	})
}

func (l *leader) AtAnyTarget(work func(backup.Bucket) error, done func(error, time.Duration)) {
	l.AtTarget(work, done)
}

func (l *leader) order(order wire.BackupOrder) {
	l.Apply(l.State().NextOrder(&wire.Orders{Backup: order}))
}

// beat lets time pass, with a leader's call of Ship on every heartbeat.
func (l *leader) beat(d time.Duration) {
	const every = 100 * time.Millisecond
	for range d / every {
		l.loop.Pass(every)
		l.Ship(l.loop.Now())
	}
}

type answer struct {
	given       bool
	unconfirmed *memory.Error
}

func (l *leader) erase() *answer {
	l.erases++
	req, a := shardtest.Request(l.erases, "ada", wire.Op{Kind: wire.EraseOwner}), new(answer)
	outcome := l.Apply(&wire.Entry{Kind: wire.WriteEntry, Time: shardtest.Dawn, Body: codec.Append(nil, req), Aim: l.State().Aim(nil)})
	if !outcome.Hid {
		l.t.Fatalf("the erase was refused: %v", outcome.Response.Err)
	}
	l.Await(l.NoteFor(req, &outcome), func(unconfirmed *memory.Error) { *a = answer{true, unconfirmed} })
	return a
}

func TestErasesOfOneTurnShareAShipment(t *testing.T) {
	l := newLeader(t)
	first, second := l.erase(), l.erase()
	if first.given || second.given {
		t.Fatal("an erase was answered before its evidence had left")
	}
	l.loop.Pass(0)
	if confirmed := (answer{given: true}); *first != confirmed || *second != confirmed || l.visits != 2 {
		t.Errorf("the answers are %v and %v after %d visits of the target; want one to ship and one to tidy", first, second, l.visits)
	}
	if l.beat(time.Second); l.State().Journal().Shipped != l.State().Journal().Last.Note {
		t.Errorf("the log does not say what was shipped: %+v", l.State().Journal())
	}
}

func TestAnOutageIsToldToCallersAndOperatorsUntilItEnds(t *testing.T) {
	l := newLeader(t)
	l.outage = errors.New("the bucket is away")
	erase := l.erase()
	if l.beat(2 * time.Second); erase.given || l.Problem() != "" {
		t.Fatalf("a short outage gave the answer %v and the problem %q", erase, l.Problem())
	}
	l.beat(2 * time.Second)
	if erase.unconfirmed == nil || erase.unconfirmed.Code != wire.Unconfirmed || !strings.Contains(l.Problem(), "the bucket is away") {
		t.Fatalf("a long outage gave the answer %v and the problem %q", erase, l.Problem())
	}
	if note, err := l.NoteOfErase(l.State().Time()); err != nil || !l.Lacks(note) || l.Lag(l.loop.Now()) != 4*time.Second {
		t.Errorf("its receipt would wait for %v (%v), and the lag is %s", note, err, l.Lag(l.loop.Now()))
	}
	l.outage = nil
	l.beat(time.Second)
	if note, err := l.NoteOfErase(l.State().Time()); err != nil || !note.IsZero() || l.Problem() != "" || l.Lag(l.loop.Now()) != 0 {
		t.Errorf("afterwards its receipt would wait for %v (%v), and the problem is %q", note, err, l.Problem())
	}
}

func TestGivingUpTheTargetEndsTheWait(t *testing.T) {
	l := newLeader(t)
	l.outage = errors.New("the bucket is away")
	erase := l.erase()
	l.order(wire.BackupOrder{Step: 2})
	if l.beat(time.Second); *erase != (answer{given: true}) {
		t.Errorf("the answer is %v", erase)
	}
}

// A slowShard has three voters, whose every visit of the target takes 5 s. The second answers.
type slowShard struct {
	*leader
	looking bool
}

func (*slowShard) Roster() *wire.Roster { return &wire.Roster{Voters: []wire.NodeID{1, 2, 3}} }

func (s *slowShard) AtTarget(work func(backup.Bucket) error, done func(error, time.Duration)) {
	s.loop.At(s.loop.Now()+5*time.Second, func(now time.Duration) { done(work(s.bucket), now) })
}

func (s *slowShard) AtAnyTarget(work func(backup.Bucket) error, done func(error, time.Duration)) {
	s.AtTarget(work, done)
}

func (s *slowShard) Tell(to wire.NodeID, _ wire.Topic, ask *wire.Sighting) {
	if to == 2 && !s.looking {
		s.looking = true
		s.AtTarget(backup.Bucket.Check, func(_ error, now time.Duration) {
			s.looking = false
			s.Told(to, ask, now)
		})
	}
}

func TestEvidenceCountsThoughTheOtherVotersTakeLongToFindIt(t *testing.T) {
	l := newLeader(t)
	l.Shipper = evidence.NewShipper(&slowShard{leader: l}, l.loop, 1, slog.New(slog.DiscardHandler), new(evidence.Lookout))
	l.erase()
	for range 60 {
		l.beat(time.Second)
		l.Tick(l.loop.Now())
	}
	if j := l.State().Journal(); j.Shipped != j.Last.Note {
		t.Errorf("after a minute the journal is at %+v, with the problem %q", j, l.Problem())
	}
}
