package ration_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/io/ration"
)

// connect adds so many connections that have each shown a key, and are being served.
func connect(room *ration.Room, key string, count int, evict func()) (shares []*ration.Share) {
	for range count {
		s := room.TakeForStranger(evict)
		s.SetKnown(true)
		s.Yields(key)
		shares = append(shares, s)
	}
	return shares
}

func TestInACrowdOnlyTheKeysThatHoldMostYield(t *testing.T) {
	room, never := ration.NewRoom(320), func() { t.Error("a connection that is being served is put out") }
	noisy := connect(room, "noisy", 279, never)
	for range 41 {
		room.TakeForStranger(func() {})
	}
	if noisy[0].Yields("noisy") {
		t.Fatal("a key yields to strangers")
	}

	room = ration.NewRoom(320)
	quiet, cluster := connect(room, "quiet", 20, never), connect(room, "", 10, never)
	noisy = connect(room, "noisy", 250, never)
	if quiet[0].Yields("quiet") || cluster[0].Yields("") || !noisy[0].Yields("noisy") {
		t.Fatal("the wrong connections yield")
	}
	if noisy[0].Release(); noisy[1].Yields("noisy") {
		t.Error("another yields, though there is room again")
	}
}

func TestAnIdleConnectionGoesBeforeABusyOneYields(t *testing.T) {
	room, putOut := ration.NewRoom(320), 0
	shares := connect(room, "only", 320, func() { putOut++ })
	shares[0].Await(time.Hour)
	time.Sleep(ration.Patience)
	if shares[1].Yields("only") || putOut != 1 {
		t.Errorf("the busy one yields, or %d are put out", putOut)
	}
}
