package node

import (
	"sync"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// maxStatusCalls bounds one key's calls for the status that a node has in hand. The
// loop copies even a shared answer for each.
const maxStatusCalls = 64

var errTooManyStatuses = memory.Errorf(memory.Overloaded, "this key has %d calls for the status under way; ask less often", maxStatusCalls)

// statusCalls counts them by key.
type statusCalls struct {
	mu    sync.Mutex
	byKey map[wire.KeyID]int
}

// count reports false, and counts nothing, if the key would have too many.
func (s *statusCalls) count(key wire.KeyID, more int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch held := s.byKey[key] + more; {
	case held > maxStatusCalls:
		return false
	case held == 0:
		delete(s.byKey, key)
	case s.byKey == nil:
		s.byKey = map[wire.KeyID]int{key: held}
	default:
		s.byKey[key] = held
	}
	return true
}

// admit returns the reply function of a call of any kind, or false if it is one for the status too many.
func (s *statusCalls) admit(from sender, call any, reply func([]byte)) (func([]byte), bool) {
	if c, ok := call.(*wire.Call); !ok || c.Verb != wire.GetStatus {
		return reply, true
	}
	key := from.Actor().Key
	if !s.count(key, 1) {
		return reply, false
	}
	return func(frame []byte) {
		s.count(key, -1)
		reply(frame)
	}, true
}
