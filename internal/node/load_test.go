package node

import (
	"fmt"
	"testing"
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
