package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const longestPurgeAskGap = 5 * time.Second

// askAboutPurges has a leader ask the nodes that owe its shard a confirmation.
func (s *shardGroup) askAboutPurges(now time.Duration) {
	n := s.node
	if now < s.askAboutPurgesAt || !s.state.Founded() {
		return
	}
	s.askAboutPurgesAt = now + min(n.cfg.PurgeWithin/100, longestPurgeAskGap)
	ask := &wire.PurgeAsk{Range: s.state.Range(), Roster: s.replica.Version}
	for _, id := range s.state.OwedPurges() {
		switch member := n.view.Load().Map.Member(id); {
		case id == n.cfg.ID:
			s.confirmPurge(id, n.purgeClaim(s.id, ask), now)
		case member != nil && member.Destroyed:
			s.confirmPurge(id, &wire.PurgeClaim{Destroyed: true}, now)
		default:
			s.Send(id, wire.PurgeAskTopic, ask)
			s.askBeside(id, ask, now)
		}
	}
}

// askBeside goes round a link that may be cut, by one of the other voters.
func (s *shardGroup) askBeside(holder wire.NodeID, ask *wire.PurgeAsk, now time.Duration) {
	n := s.node
	others := slices.DeleteFunc(s.replica.Peers(), func(id wire.NodeID) bool { return id == holder })
	if len(others) > 0 && now-n.peer(holder).mailAt > 2*longestPurgeAskGap && n.storeFence() >= memory.PlainVersion {
		s.Send(others[n.random.IntN(len(others))], wire.RelayedPurgeTopic, &wire.RelayedPurge{Leader: n.cfg.ID, Holder: holder, Ask: *ask})
	}
}

func (n *Node) takeRelayedPurge(from wire.NodeID, id wire.GroupID, r *wire.RelayedPurge, now time.Duration) {
	switch {
	case r.Leader == n.cfg.ID:
		if r.Answered && !n.isLost(r.Holder) {
			n.purgeClaimed(r.Holder, id, &r.Claim, now)
		}
	case r.Holder == n.cfg.ID:
		n.answerPurgeAsk(id, &r.Ask, func(claim *wire.PurgeClaim) {
			r.Answered, r.Claim = true, *claim
			n.send(from, wire.RelayedPurgeTopic, id, r)
		})
	case r.Answered && from == r.Holder:
		n.send(r.Leader, wire.RelayedPurgeTopic, id, r)
	case !r.Answered && from == r.Leader:
		n.send(r.Holder, wire.RelayedPurgeTopic, id, r)
	}
}

// answerPurgeAsk also hurries a node that has given up all its shards. Its pass is
// cheap, and it may be about to be removed.
func (n *Node) answerPurgeAsk(id wire.GroupID, ask *wire.PurgeAsk, answer func(*wire.PurgeClaim)) {
	claim := n.purgeClaim(id, ask)
	if claim.Absent == 0 {
		answer(claim)
	} else { // it rests on the view, which is saved without a sync
		n.syncer.AfterSync(true, func() { answer(claim) })
	}
	if p := &n.purger; len(*n.shards.Load()) == 0 && p.dueAt != 0 {
		p.dueAt = 1
	}
}

// purgeClaim says that a shard is absent only if none of its rows can have come
// since the pass began, or can still come. That word clears the node for good.
func (n *Node) purgeClaim(id wire.GroupID, ask *wire.PurgeAsk) *wire.PurgeClaim {
	claim := n.purger.done.claim(ask.Range)
	if claim.Absent != 0 && (n.mayYetHold(id, ask.Roster) || n.purger.done.missed(id, n.knownMap())) {
		claim.Absent = 0
	}
	return claim
}

// mayYetHold reports whether a move that the group has made, up to a roster, could
// still have this node open a replica. A deposed leader might then fill it.
func (n *Node) mayYetHold(id wire.GroupID, roster wire.RosterVersion) bool {
	info := n.knownMap().Group(id)
	if info == nil || info.Holds(n.cfg.ID) {
		return true
	}
	newest := info.Moved
	if info.Move != nil {
		newest = info.Move.ID
	}
	return wire.After(newest) < roster
}

// missed reports whether a replica of the shard, or of one that it split from, may
// have been filled since the pass began.
func (p *pass) missed(id wire.GroupID, shards *wire.Map) bool {
	for info := shards.Group(id); info != nil && info.ID != wire.ControlGroup; info = shards.Group(info.Parent) {
		if slices.Contains(p.unknown, info.ID) {
			return true
		}
	}
	return false
}

// purgeClaimed takes an answer, which may come from a node that is no replica any more.
func (n *Node) purgeClaimed(from wire.NodeID, id wire.GroupID, claim *wire.PurgeClaim, now time.Duration) {
	if s := (*n.shards.Load())[id]; s != nil && s.replica.Ready() {
		s.confirmPurge(from, claim, now)
	}
}

func (s *shardGroup) confirmPurge(from wire.NodeID, claim *wire.PurgeClaim, now time.Duration) {
	if !s.mayTrim(claim.Trimmed) {
		return // its entry would trim this log too; the node is asked again
	}
	claim.Node = from
	s.chore(s.state.NextPurge(claim), now, new(bool), func(*applied) {})
}
