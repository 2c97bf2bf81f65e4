package replica

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// A replica goes by the newest roster that it knows to be committed, however it
// learned of it: from its log, a snapshot, a peer or the map. That may be ahead of
// its log. It then cannot win an election, because any quorum of a roster
// includes a voter that has the roster's entry.

// Adopt takes a committed roster, if it is news. A leader goes by its own log: one
// that lacks the roster has been deposed, and its lease must not count other voters.
func (r *Replica) Adopt(roster wire.Roster) error {
	if r.leader != nil {
		return nil
	}
	return r.adopt(roster)
}

func (r *Replica) adopt(next wire.Roster) error {
	if next.Version <= r.Version || len(next.Voters) == 0 {
		return nil
	}
	r.Wake()
	if r.raft != nil {
		r.reconfigure(next)
	} else if j := r.rejoin; j != nil && slices.ContainsFunc(r.Peers(), func(id wire.NodeID) bool { return !next.Has(id) }) {
		// The one that left may have led in the term of the answers so far. Newer ones have the term that removed it.
		j.round, j.answers = j.round+1, nil
	}
	r.Roster, r.log.Header.Roster = next, next
	r.env.RosterChanged()
	return r.saveHeader()
}

// reconfigure takes Raft to a roster: out of any swap, then one node at a time, newcomers first, and into the next swap.
// Raft may commit by each configuration on the way. At a leader, those are only the two rosters' own.
func (r *Replica) reconfigure(next wire.Roster) {
	if r.Swapping() {
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
	singly := slices.Concat(
		changes(raftpb.ConfChangeAddNode, wire.Without(next.VotersBefore(), r.VotersAfter())),
		changes(raftpb.ConfChangeRemoveNode, wire.Without(r.Members(), next.Members())),
		changes(raftpb.ConfChangeAddLearnerNode, slices.Concat(next.Learners(), next.Incoming)))
	for change := range slices.Chunk(singly, 1) {
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Changes: change})
	}
	if next.Swapping() {
		jointly := slices.Concat(changes(raftpb.ConfChangeAddNode, next.Incoming), changes(raftpb.ConfChangeAddLearnerNode, next.Outgoing))
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: jointly})
	}
}

func changes(kind raftpb.ConfChangeType, nodes []wire.NodeID) (all []*raftpb.ConfChangeSingle) {
	for _, id := range nodes {
		all = append(all, &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(id))})
	}
	return all
}

// Compare takes a peer's roster, and answers with this replica's if that is newer.
// Without it a group could stall: a voter that does not know that it is one may
// have the only log that can win.
func (r *Replica) Compare(from wire.NodeID, theirs *wire.Roster) error {
	r.Wake()
	if theirs.Version < r.Version {
		r.showRoster(from)
	}
	return r.Adopt(*theirs)
}

func (r *Replica) showRoster(to wire.NodeID) { r.env.Send(to, wire.RosterTopic, new(r.Roster)) }

// readChange returns a roster entry's change, and the entry as the state machine sees it.
func readChange(entry *raftpb.Entry) (change wire.RosterChange, plain *raftpb.Entry, err error) {
	var wrapper raftpb.ConfChange
	var e wire.Entry
	err = errors.Join(proto.Unmarshal(entry.GetData(), &wrapper), codec.Decode(wrapper.GetContext(), &e), e.JSONBody(&change))
	return change, &raftpb.Entry{Term: entry.Term, Index: entry.Index, Data: wrapper.GetContext()}, err
}

// Logged returns the roster that the log leads on to, if that is not known to be committed.
func (r *Replica) Logged() *wire.Roster {
	if entry := r.log.UnappliedChange(); entry != nil {
		if change, _, err := readChange(entry); err == nil && change.To.Version > r.Version {
			return &change.To
		}
	}
	return nil
}

// adoptPremises runs before entries are written. A replica with a roster entry in
// its log must know the roster before it, also after a crash: a candidate that is
// two rosters behind could find a majority that meets none of the leader's.
func (r *Replica) adoptPremises(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		change, _, err := readChange(entry)
		if err == nil {
			err = r.Adopt(change.From)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// StepSnapshot takes a MsgSnap. Its roster stands in for the roster entries that
// this replica will never see.
func (r *Replica) StepSnapshot(m *raftpb.Message, now time.Duration) error {
	r.Wake()
	var roster wire.Roster
	if r.leader != nil || m.GetSnapshot().GetMetadata() == nil || codec.Decode(m.GetSnapshot().GetData(), &roster) != nil {
		return nil
	}
	r.env.Settle()
	if err := r.applyCommitted(false, now); err != nil { // Raft counts on those coming first
		return err
	}
	err := r.Adopt(roster)
	m.Snapshot.Metadata.ConfState = r.log.ConfState()
	r.Step(m, now)
	return err
}

// A node may leave a group and join it again, with an empty log, under one leader.
// What the two said to each other the first time must not count the second.

func (r *Replica) stint() []byte { return binary.AppendUvarint(nil, uint64(r.JoinedAt)) }

func (r *Replica) markStint(m *raftpb.Message) {
	if r.Joining(r.Self) && m.GetType() == raftpb.MsgAppResp {
		m.Context = r.stint()
	}
}

func (r *Replica) fromEarlierStint(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgAppResp:
		return r.Joining(wire.NodeID(m.GetFrom())) && !slices.Equal(m.GetContext(), r.stint())
	case raftpb.MsgHeartbeat:
		// One of an earlier term is harmless, and its answer tells the leader to step down.
		return !r.Votes(r.Self) && m.GetTerm() >= r.Term() && m.GetCommit() > r.log.Last().Index
	default:
		return false
	}
}
