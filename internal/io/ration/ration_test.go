package ration

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

func TestAFullRoomPutsOutThoseWhoKeepItWaiting(t *testing.T) {
	room := NewRoom(30)
	var evicted []string
	take := func(name string, size int64, later time.Duration) *Share {
		return room.take(size, host.Elapsed()+later, func() { evicted = append(evicted, name) })
	}
	served, older, newer := take("served", 10, 0), take("older", 10, 0), take("newer", 10, 0)
	served.Await(time.Hour)
	served.Serve()
	older.Await(time.Hour)
	newer.since.Store(older.since.Load() + 1)

	if take("early", 1, -time.Minute) != nil || evicted != nil {
		t.Fatalf("evicted %q within their grace", evicted)
	}
	if take("first", 10, 2*Grace) == nil || !slices.Equal(evicted, []string{"older"}) {
		t.Fatalf("evicted %q", evicted)
	}
	older.Release() // it frees nothing a second time
	if take("second", 11, 2*Grace) != nil || !slices.Equal(evicted, []string{"older", "newer"}) {
		t.Fatalf("evicted %q", evicted)
	}
	if served.Release(); take("third", 20, 0) == nil {
		t.Fatal("a share that was released is not free")
	}
}

func TestAShareExpiresOnlyWhileItsClientIsAwaited(t *testing.T) {
	room := NewRoom(3)
	var evicted []time.Duration
	for _, limit := range []time.Duration{0, time.Minute, time.Hour} {
		share := room.Take(1, 0, func() { evicted = append(evicted, limit) })
		if share.Await(limit); limit == 0 {
			share.Serve()
		}
	}
	room.Expire(host.Elapsed() + 2*time.Minute)
	if !slices.Equal(evicted, []time.Duration{time.Minute}) || room.Take(1, 0, nil) == nil {
		t.Fatalf("evicted %v", evicted)
	}
}
