package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// A trap is a fault that waits for a turning point, and then strikes one of the
// nodes involved. At a random time it would seldom meet one.
type trap struct {
	fault
	turn
}

// A turn is one of these, or the type of a Raft message.
type turn string

const (
	writeAcknowledged turn = "a write is acknowledged"
	rejoinAnswered    turn = "a returning replica is answered"
	snapshotAccepted  turn = "a snapshot is accepted"
)

var turns = []turn{
	writeAcknowledged, writeAcknowledged, rejoinAnswered, snapshotAccepted, snapshotAccepted, splitApplied, splitApplied,
	rosterChanged, rosterChanged, rosterChanged,
	"MsgPreVote", "MsgPreVoteResp", "MsgVote", "MsgVoteResp", "MsgTimeoutNow", "MsgTimeoutNow",
}

// spring sets off the oldest trap that waits for this turn, if there is one.
func (w *world) spring(at turn, among ...*machine) bool {
	i := slices.IndexFunc(w.traps, func(t trap) bool { return t.turn == at })
	if i < 0 || w.now >= w.calmAt {
		return false
	}
	w.count(trapSprung)
	w.deal(w.traps[i].fault, pick(w.dice, among...))
	w.traps = slices.Delete(w.traps, i, i+1)
	return true
}

func (w *world) springOnMail(from, to *machine, frame []byte) bool {
	var mail wire.Mail
	if len(w.traps) == 0 || codec.Decode(frame[1:], &mail) != nil {
		return false
	}
	return slices.ContainsFunc(mail.Letters, func(letter wire.Letter) bool {
		const longestVote = 64 // which spares decoding the entries
		var m raftpb.Message
		if letter.Topic == wire.RaftTopic && len(letter.Body) <= longestVote && proto.Unmarshal(letter.Body, &m) == nil {
			return w.spring(turn(m.GetType().String()), from, to)
		}
		return letter.Topic == wire.AnswerTopic && w.spring(rejoinAnswered, from, to)
	})
}

func (w *world) springOnReply(from *machine, kind wire.Kind, reply []byte) {
	var resp wire.Response
	switch {
	case kind != wire.DataFrame || len(w.traps)+len(w.births) == 0 || codec.Decode(reply, &resp) != nil:
	case resp.SplitChild != 0:
		w.count(splitFollowed)
	case resp.Settled && resp.Err == nil:
		w.spring(writeAcknowledged, from)
	}
}
