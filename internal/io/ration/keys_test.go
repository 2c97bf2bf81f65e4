package ration_test

import (
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/io/ration"
)

// connect adds so many connections that have each shown a key, and are being served.
func connect(room *ration.Room, key string, count int, evict func()) (shares []*ration.Share) {
	for range count {
		s := room.TakeForStranger(evict)
		s.Vouch(key)
		shares = append(shares, s)
	}
	return shares
}

func TestInACrowdOnlyTheKeysThatHoldMostYield(t *testing.T) {
	room, never := ration.NewRoom(320), func() { t.Error("a connection that is being served is put out") }
	noisy := connect(room, "noisy", 274, never)
	for range 46 {
		room.TakeForStranger(func() {})
	}
	if noisy[0].Vouch("noisy") {
		t.Fatal("a key yields to strangers")
	}

	room = ration.NewRoom(320)
	noisy = connect(room, "noisy", 245, never)
	quiet, cluster := connect(room, "quiet", 20, never), connect(room, "", 10, never)
	if quiet[0].Vouch("quiet") || cluster[0].Vouch("") || !noisy[0].Vouch("noisy") {
		t.Fatal("the wrong connections yield")
	}
	if noisy[1].Vouch("noisy") {
		t.Error("another yields, though there is room again")
	}
}

func TestOneKeyKeepsAConnectionForEach320KiB(t *testing.T) {
	const memoryBytes = 256 << 20
	room := ration.NewRoom(memoryBytes / ration.TLSConnectionBytes)
	for i, s := range connect(room, "only", memoryBytes/(320<<10)-1, func() {}) {
		if s.Vouch("only") {
			t.Fatalf("connection %d yields", i)
		}
	}
}

func TestAnIdleConnectionGoesBeforeABusyOneYields(t *testing.T) {
	const size = 256 // a larger room looks for the slowest in a random sample
	room, putOut := ration.NewRoom(size), 0
	shares := connect(room, "only", size, func() { putOut++ })
	shares[0].Await(time.Hour)
	time.Sleep(time.Millisecond)
	shares[size-1].Await(time.Hour) // it has yielded, so its end opens no further place
	time.Sleep(ration.Patience)
	if shares[size-2].Vouch("only") || putOut != 1 {
		t.Errorf("the busy one yields, or %d are put out", putOut)
	}
	if !shares[size-3].Vouch("only") {
		t.Error("a connection that had yielded has made room twice")
	}
}

// The noisy key's requests come on many threads, and the quiet key's do not yield.
func TestNoBurstOfOneKeysRequestsShutsOutANewcomer(t *testing.T) {
	room := ration.NewRoom(2730)
	var requests sync.WaitGroup
	defer requests.Wait()
	for i := range 6000 {
		s := room.TakeForStranger(func() {})
		switch {
		case s == nil:
			t.Fatalf("newcomer %d is refused", i)
		case i%200 == 0:
			s.Vouch("quiet")
		default:
			requests.Go(func() { s.Vouch("noisy") })
		}
	}
}
