package node

import (
	"fmt"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestANoisyOwnerLeavesRoomForTheOthers(t *testing.T) {
	for _, size := range []int{10, 1 << 20} {
		l := new(load)
		l.fit(256 << 20)
		var replies []func([]byte)
		admit := func(owner string) bool {
			reply, ok := l.admitFor(owner, size, func([]byte) {})
			if ok {
				replies = append(replies, reply)
			}
			return ok
		}
		for admit("noisy") {
		}
		for i := range 40 {
			if !admit(fmt.Sprint("quiet-", i)) {
				t.Fatalf("requests of %d bytes: quiet owner %d was refused", size, i)
			}
		}
		for _, reply := range replies {
			reply(nil)
		}
		if !l.idle() || !admit("noisy") {
			t.Errorf("requests of %d bytes: the load outlasts the replies", size)
		}
	}
}

func TestASmallNodeHoldsFewRequests(t *testing.T) {
	for size, most := range map[int]int{10: 4096, 1 << 20: 8, wire.MaxRequestBytes: 1} {
		l, held := new(load), -1
		l.fit(4 << 20)
		for ok := true; ok; held++ {
			_, ok = l.admit(size, nil)
		}
		if held == 0 || held > most {
			t.Errorf("it holds %d requests of %d bytes", held, size)
		}
	}
}

func TestStuckShardsLeaveRoomForAHealthyOne(t *testing.T) {
	for _, size := range []int{10, 10 << 10} {
		l, shards := new(load), make([]shardLoad, 21)
		l.fit(256 << 20)
		owners := 0
		admit := func(shard int) bool {
			owners++
			_, ok := l.admitTo(&shards[shard], fmt.Sprint(owners), size, func([]byte) {})
			return ok
		}
		for range l.maxRequests {
			for stuck := 1; stuck < len(shards); stuck++ {
				admit(stuck)
			}
		}
		for i := range 64 {
			if !admit(0) {
				t.Fatalf("requests of %d bytes: the healthy shard is refused after %d", size, i)
			}
		}
	}
}
