package evidence_test

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A slowLink gives up a visit that puts a large object after 30 s.
type slowLink struct {
	*leader
	uploads int
}

type narrowBucket struct {
	membucket.Bucket
	link *slowLink
}

func (b narrowBucket) Put(name string, data []byte) error {
	if len(data) > 100<<10 {
		b.link.uploads++
		return backup.ErrSilent
	}
	return b.Bucket.Put(name, data)
}

func (s *slowLink) AtAnyTarget(work func(backup.Bucket) error, done func(error, time.Duration)) {
	s.loop.Post(func(now time.Duration) {
		if err := work(narrowBucket{s.bucket, s}); err != nil {
			s.loop.At(now+30*time.Second, func(now time.Duration) { done(err, now) })
		} else {
			done(nil, now)
		}
	})
}

func (l *leader) move(bytes int) {
	l.erases++
	put := wire.Op{Kind: wire.Put, Key: "new", Value: wire.JSON(strings.Repeat("x", bytes)), Lifetime: memory.Lifetime{TTL: time.Hour}}
	req := shardtest.Request(l.erases, "bo", put, wire.Op{Kind: wire.EraseKey, Key: "old"})
	l.Apply(&wire.Entry{Kind: wire.WriteEntry, Time: shardtest.Dawn.Add(l.loop.Now()), Body: codec.Append(nil, req), Aim: l.State().Aim(nil)})
}

func TestErasesOvertakeAnEscortThatIsSlowToArrive(t *testing.T) {
	l := newLeader(t)
	link := &slowLink{leader: l}
	l.shipThrough(link)
	for range 25 {
		l.move(500 << 10)
		erase := l.erase()
		if l.beat(2 * time.Second); !erase.given || erase.unconfirmed != nil {
			t.Fatalf("at %v another owner's erase has the answer %v", l.loop.Now(), erase)
		}
	}
	if link.uploads != 2 {
		t.Errorf("in 50 s it has begun %d large uploads, want one at a time", link.uploads)
	}
}

// A lateLink lands what a visit has put when that ends. A large object takes a while.
type lateLink struct {
	*leader
	takes time.Duration
}

type lateBucket struct {
	membucket.Bucket
	puts membucket.Bucket
}

func (b lateBucket) Put(name string, data []byte) error { return b.puts.Put(name, data) }

func hasLargeObject(b membucket.Bucket) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(b)), func(data []byte) bool { return len(data) > 10<<10 })
}

func (s *lateLink) AtAnyTarget(work func(backup.Bucket) error, done func(error, time.Duration)) {
	s.loop.Post(func(now time.Duration) {
		b, takes := lateBucket{s.bucket, membucket.Bucket{}}, 200*time.Millisecond
		err := work(b)
		if hasLargeObject(b.puts) {
			takes = s.takes
		}
		s.loop.At(now+takes, func(now time.Duration) {
			maps.Copy(s.bucket, b.puts)
			done(err, now)
		})
	})
}

func (l *leader) shipThrough(link evidence.Shard) {
	l.Shipper = evidence.NewShipper(link, l.loop, 1, slog.New(slog.DiscardHandler), new(evidence.Lookout))
	l.order(wire.BackupOrder{Step: 2, Stream: wire.Stream{Location: "/backups", ID: 7000}, Take: shardtest.Dawn})
}

func TestAnEscortThatArrivesAsItIsOvertakenStopsNoEraseAndIsKept(t *testing.T) {
	for takes := 1400 * time.Millisecond; takes < 2*time.Second; takes += 30 * time.Millisecond {
		l := newLeader(t)
		l.shipThrough(&lateLink{l, takes})
		l.move(200 << 10)
		erase := l.erase()
		l.loop.Pass(20 * time.Millisecond) // so that its time runs out between two heartbeats
		if l.beat(5 * time.Second); !erase.given || erase.unconfirmed != nil {
			t.Errorf("beside an upload of %v an erase has the answer %v", takes, erase)
		} else if !hasLargeObject(l.bucket) {
			t.Errorf("an upload of %v has arrived, and the target lacks it", takes)
		}
	}
}

func TestErasesOvertakeAModestEscortOnALinkThatManyShardsShare(t *testing.T) {
	l := newLeader(t)
	l.shipThrough(&lateLink{l, 10 * time.Second})
	l.move(40 << 10)
	erase := l.erase()
	if l.beat(5 * time.Second); !erase.given || erase.unconfirmed != nil {
		t.Errorf("an erase has the answer %v", erase)
	}
}

// A badKeyLink fails each read of the escorts' key after 2 s, as S3's library does with its retries.
type badKeyLink struct {
	*leader
	membucket.Bucket
	spent time.Duration
}

func (s *badKeyLink) Get(names ...string) ([][]byte, error) {
	if strings.Contains(names[0], "/escort-key-") {
		s.spent += 2 * time.Second
		return nil, errors.New("internal error")
	}
	return s.Bucket.Get(names...)
}

func (s *badKeyLink) AtAnyTarget(work func(backup.Bucket) error, done func(error, time.Duration)) {
	s.loop.Post(func(now time.Duration) {
		s.spent = 0
		err := work(s)
		s.loop.At(now+s.spent, func(now time.Duration) { done(err, now) })
	})
}

func TestErasesAreInTimeThoughReadsOfTheEscortsKeyFailSlowly(t *testing.T) {
	if openbug.Reproduces(t, "an erase has the answer") {
		return
	}
	l := newLeader(t)
	l.shipThrough(&badKeyLink{leader: l, Bucket: l.bucket})
	l.move(10)
	erase := l.erase()
	if l.beat(5 * time.Second); !erase.given || erase.unconfirmed != nil {
		t.Errorf("an erase has the answer %v", erase)
	}
}
