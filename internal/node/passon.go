package node

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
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

type passing struct {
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

// passOn reports whether a call has gone to the leader, whose reply will answer it.
func (n *Node) passOn(from sender, call *wire.Call, passed wire.Passed, now time.Duration, reply func(any)) bool {
	if !call.PassOn || len(passed.Frame) > maxPassedBytes {
		return false
	}
	p, leader := &n.passing, n.control.replica.Leader(now)
	share, size := passedShare{from.Actor().Key, call.Verb.Reads() && from.MayWatch() == nil}, len(passed.Frame)
	if share.questions {
		size = passedQuestionBytes
	}
	if leader == n.cfg.ID || leader == 0 || p.bytes[share]+size > passedBytesOfKey {
		return false
	}
	if p.bytes == nil {
		p.bytes = map[passedShare]int{}
	}
	p.seq++
	p.bytes[share] += size
	p.waiting = append(p.waiting, passedCall{p.seq, leader, now, func(answer any) {
		if p.bytes[share] -= size; p.bytes[share] == 0 {
			delete(p.bytes, share)
		}
		reply(answer)
	}})
	passed.Incarnation, passed.Seq = n.peers.incarnation, p.seq
	n.send(leader, wire.PassedCallTopic, 0, &passed)
	return true
}

// takePassedCall runs a call at most once, though mail may be repeated. Otherwise
// one copy could apply after the caller has been given the other's refusal.
func (n *Node) takePassedCall(from wire.NodeID, call *wire.Passed, now time.Duration) {
	p, number := &n.passing, wire.Passed{Incarnation: call.Incarnation, Seq: call.Seq}
	if last := p.taken[from]; last.Incarnation == call.Incarnation && last.Seq >= call.Seq {
		return
	}
	if p.taken == nil {
		p.taken = map[wire.NodeID]wire.Passed{}
	}
	p.taken[from] = number
	reply := func(frame []byte) {
		number.Frame = bytes.Clone(frame)
		n.loop.Post(func(time.Duration) { n.send(from, wire.PassedReplyTopic, 0, &number) })
	}
	if n.control == nil || n.control.replica.Leader(now) != n.cfg.ID {
		reply(wire.JSON(wire.Reply{Err: errNotLeader, Leader: n.controlLeader(now)}))
	} else {
		n.HandleAs(access.Standing(call.Standing), call.Frame, wire.ReplyFunc(reply))
	}
}

func (n *Node) takePassedReply(answer *wire.Passed) {
	p := &n.passing
	i, found := slices.BinarySearchFunc(p.waiting, answer.Seq, func(c passedCall, seq uint64) int { return cmp.Compare(c.seq, seq) })
	if found && answer.Incarnation == n.peers.incarnation {
		p.waiting[i].reply(readyJSON(answer.Frame))
		p.waiting = slices.Delete(p.waiting, i, i+1)
	}
}

// dropPassedCalls gives up on the calls whose answer is unlikely to come.
func (n *Node) dropPassedCalls(now time.Duration) {
	n.passing.waiting = slices.DeleteFunc(n.passing.waiting, func(c passedCall) bool {
		inVain := now-c.at > passedCallWait || c.leader != n.controlLeader(now)
		if inVain {
			c.reply(wire.Reply{Err: errPassedInVain})
		}
		return inVain
	})
}
