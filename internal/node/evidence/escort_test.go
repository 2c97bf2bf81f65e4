package evidence_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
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
	l.Shipper = evidence.NewShipper(link, l.loop, 1, slog.New(slog.DiscardHandler), new(evidence.Lookout))
	l.order(wire.BackupOrder{Step: 2, Stream: wire.Stream{Location: "/backups", ID: 7000}, Take: shardtest.Dawn})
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
