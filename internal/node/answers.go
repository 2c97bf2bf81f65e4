package node

import (
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The status and a floor list leases, so each costs the loop as much as the fleet is
// large. All who ask while the control group's state stays the same get one answer.

// answerLastsFor bounds the age of what a status has from check-ins, which are not in that state.
const answerLastsFor = 100 * time.Millisecond

type sharedAnswer struct {
	reply   wire.Reply
	encoded func() readyJSON
	madeAt  time.Duration
}

// sharedAnswers are by the fleet of a floor. The status has none.
type sharedAnswers map[memory.Fleet]sharedAnswer

func (c *controlGroup) answer(call *wire.Call, now time.Duration) wire.Reply {
	if call.Verb != wire.GetStatus && call.Verb != wire.GetFloor || c.state.MayQuery(call) != nil {
		return c.query(call, now)
	}
	var fleet memory.Fleet
	if call.Verb == wire.GetFloor {
		fleet = call.Fleet
	}
	if shared, ok := c.answers[fleet]; ok && now-shared.madeAt < answerLastsFor {
		return shared.reply
	}
	reply := c.query(call, now)
	c.answers[fleet] = sharedAnswer{reply, sync.OnceValue(func() readyJSON { return wire.JSON(reply) }), c.node.host.Elapsed()}
	return reply
}

// encoded returns the JSON of a reply that is a shared answer, and any other as it is.
func (all sharedAnswers) encoded(reply wire.Reply) any {
	for _, shared := range all {
		if reply.Status == shared.reply.Status && reply.Floor == shared.reply.Floor {
			return shared.encoded()
		}
	}
	return reply
}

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
