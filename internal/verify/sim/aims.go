package sim

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

const cutShort Case = "deaths just after a node spoke with writes unsynced"

// Besides Raft's messages and the lines of a node's log, these can be aimed at.
const (
	promiseMade  turn = "a heartbeat is answered"
	chunkTaken   turn = "a part of a snapshot is acknowledged"
	rosterShown  turn = "a roster is shown"
	purgeClaimed turn = "a purge is claimed"
	viewPassedOn turn = "a briefing is sent"
	callAnswered turn = "a call is answered"
	anyLetter    turn = "any letter is sent"
)

var topicTurns = map[wire.Topic]turn{
	wire.BeatBackTopic: promiseMade, wire.AnswerTopic: rejoinAnswered, wire.ChunkAckTopic: chunkTaken, wire.CopyingTopic: chunkTaken,
	wire.RosterTopic: rosterShown, wire.PurgeClaimTopic: purgeClaimed, wire.BriefingTopic: viewPassedOn,
}

// Rare aims always strike, and common ones one time in AimOdds.
var (
	rareAims = []turn{
		"leading", "leading", "split", "has a new roster", "making a replica", "deleting a replica that has moved away",
		"installing a snapshot", "purged", "a node is declared lost", "MsgVote", "MsgTimeoutNow", rejoinAnswered, chunkTaken,
	}
	commonAims = []turn{"MsgApp", "MsgHeartbeat", "MsgHeartbeatResp", "MsgPreVote", promiseMade, rosterShown, purgeClaimed, viewPassedOn, callAnswered, anyLetter}
)

// aim may kill a node whose disk is stalled, soon after it has spoken to the hearer, which may be nil.
func (w *world) aim(at turn, m, hearer *machine) {
	s := m.server
	if s == nil || s.doomed || m.stalledFor == 0 || w.now >= w.calmAt || !slices.Contains(w.Aims, at) || m.disk.Unsynced() == 0 {
		return
	}
	if slices.Contains(commonAims, at) && !w.oneIn(w.AimOdds) {
		return
	}
	if hearer == nil {
		hearer = w.anyMachine()
	}
	w.tracef(m.name, "is doomed, at %q", at)
	w.doom(s, hearer)
}

// doom kills a process in a moment. Often only one peer hears its last words, and is
// then out of the way while the next process says something else to the others.
func (w *world) doom(s *server, hearer *machine) {
	m := s.machine
	s.doomed = true
	lives := w.withinStorm(pick(w.dice, w.between(0, 3*w.Latency), w.anyScale(w.Latency, m.stalledFor)))
	if w.oneIn(2) {
		w.deal(fault{name: "cut_path", run: func(w *world, m *machine) bool {
			w.impairFor(lives, path{cuts: 1}, func(from, to site) bool { return from == m.site && to != hearer.site })
			return true
		}}, m)
	}
	w.after(nil, lives, func() {
		if m.server != s {
			return
		}
		if w.count(cutShort); w.oneIn(2) {
			m.stalledFor = 0
		}
		w.deal(fault{name: Case(check.Crash), run: (*world).bounce}, m)
		if f := pick(w.dice, faults...); w.allows(f.name) && w.oneIn(2) {
			w.deal(f, pick(w.dice, m, hearer))
		}
		if hearer != m && !w.oneIn(3) {
			w.deal(fault{name: "partition", run: pick(w.dice, (*world).isolate, (*world).isolate, (*world).crash)}, hearer)
		}
	})
}

func (w *world) aimAtMail(from, to *machine, frame []byte) {
	var mail wire.Mail
	if from.stalledFor == 0 || codec.Decode(frame[1:], &mail) != nil {
		return
	}
	for _, letter := range mail.Letters {
		at := topicTurns[letter.Topic]
		if letter.Topic == wire.RaftTopic {
			m, _ := raftlog.ParseMessage(letter.Body)
			at = turn(m.GetType().String())
			w.checkDurable(from, letter.Group, m)
		}
		w.aim(at, from, to)
	}
	w.aim(anyLetter, from, to)
}
