package controller

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/wire"
)

// A caller that cannot reach the control group's leader would lose its lease, and with it
// every shard. So the other voters pass its calls on. They pass the frame as it came, and the
// leader judges its key, rate and not-after time as if it had come directly.

const (
	passedCallWait = 5 * time.Second
	// These calls share a connection with Raft, so a key has only so many bytes of them under way.
	passedBytesOfKey = 1 << 20
	maxPassedBytes   = passedBytesOfKey / 16
	// A watcher's question counts for more, since its answer may list the whole fleet.
	passedQuestionBytes = passedBytesOfKey / 4
)

var errPassedInVain = memory.Errorf(memory.OutcomeUnknown, "the node passed the call on to the control group's leader, and got no answer")

// A Relay passes calls on, and takes those that other voters have passed on.
type Relay struct {
	Self        wire.NodeID
	Incarnation uint64
	Loop        sched.Loop
	Send        func(wire.NodeID, wire.Topic, wire.GroupID, codec.Codable)

	seq     uint64
	waiting []passedCall // in order
	bytes   map[passedShare]int
	taken   map[wire.NodeID]wire.Passed // as a leader: the number of each peer's last
}

// A passedShare keeps a key's questions from crowding out its leases.
type passedShare struct {
	key       wire.KeyID
	questions bool
}

type passedCall struct {
	seq    uint64
	leader wire.NodeID
	at     time.Duration
	reply  func(any)
}

// Pass reports whether a call has gone to the leader, whose reply will answer it.
func (r *Relay) Pass(leader wire.NodeID, call *wire.Call, mayWatch bool, passed wire.Passed, now time.Duration, reply func(any)) bool {
	if !call.PassOn || len(passed.Frame) > maxPassedBytes {
		return false
	}
	share, size := passedShare{call.By.Key, call.Verb.Reads() && mayWatch}, len(passed.Frame)
	if share.questions {
		size = passedQuestionBytes
	}
	if leader == r.Self || leader == 0 || r.bytes[share]+size > passedBytesOfKey {
		return false
	}
	if r.bytes == nil {
		r.bytes = map[passedShare]int{}
	}
	r.seq++
	r.bytes[share] += size
	r.waiting = append(r.waiting, passedCall{r.seq, leader, now, func(answer any) {
		if r.bytes[share] -= size; r.bytes[share] == 0 {
			delete(r.bytes, share)
		}
		reply(answer)
	}})
	passed.Incarnation, passed.Seq = r.Incarnation, r.seq
	r.Send(leader, wire.PassedCallTopic, 0, &passed)
	return true
}

// Take returns what answers a call from any goroutine, or nil if mail has repeated it. Otherwise
// one copy could apply after the caller has been given the other's refusal.
func (r *Relay) Take(from wire.NodeID, call *wire.Passed) (reply func(frame []byte)) {
	number := wire.Passed{Incarnation: call.Incarnation, Seq: call.Seq}
	if last := r.taken[from]; last.Incarnation == call.Incarnation && last.Seq >= call.Seq {
		return nil
	}
	if r.taken == nil {
		r.taken = map[wire.NodeID]wire.Passed{}
	}
	r.taken[from] = number
	return func(frame []byte) {
		number.Frame = bytes.Clone(frame)
		r.Loop.Post(func(time.Duration) { r.Send(from, wire.PassedReplyTopic, 0, &number) })
	}
}

// Answered takes the leader's reply.
func (r *Relay) Answered(answer *wire.Passed) {
	i, found := slices.BinarySearchFunc(r.waiting, answer.Seq, func(c passedCall, seq uint64) int { return cmp.Compare(c.seq, seq) })
	if found && answer.Incarnation == r.Incarnation {
		r.waiting[i].reply(ReadyJSON(answer.Frame))
		r.waiting = slices.Delete(r.waiting, i, i+1)
	}
}

// Expire gives up on the calls whose answer is unlikely to come.
func (r *Relay) Expire(leader wire.NodeID, now time.Duration) {
	r.waiting = slices.DeleteFunc(r.waiting, func(c passedCall) bool {
		inVain := now-c.at > passedCallWait || c.leader != leader
		if inVain {
			c.reply(wire.Reply{Err: errPassedInVain})
		}
		return inVain
	})
}
