package upkeep

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

const longestPurgeAskGap = 5 * time.Second

// askAboutPurges has a leader ask the nodes that owe its shard a confirmation.
func (r *Replica) askAboutPurges(now time.Duration) {
	k := r.keeper
	if now < r.askAboutPurgesAt || !r.shard.State().Founded() {
		return
	}
	r.askAboutPurgesAt = now + min(k.cfg.PurgeWithin/100, longestPurgeAskGap)
	ask := &wire.PurgeAsk{Range: r.shard.State().Range(), Roster: r.group.Replica().Version}
	for _, id := range r.shard.State().OwedPurges() {
		switch member := k.node.Map().Member(id); {
		case id == k.cfg.ID:
			if !k.hasFormerDisk() {
				r.confirmPurge(id, k.purgeClaim(r.id, ask), now)
			}
		case member != nil && member.Destroyed:
			r.confirmPurge(id, &wire.PurgeClaim{Destroyed: true}, now)
		default:
			r.send(id, wire.PurgeAskTopic, ask)
			r.askBeside(id, ask, now)
		}
	}
}

// askBeside goes round a link that may be cut, by one of the other voters.
func (r *Replica) askBeside(holder wire.NodeID, ask *wire.PurgeAsk, now time.Duration) {
	k := r.keeper
	others := slices.DeleteFunc(r.group.Replica().Peers(), func(id wire.NodeID) bool { return id == holder })
	if len(others) > 0 && now-k.node.Peer(holder, now).MailAt > 2*longestPurgeAskGap {
		r.send(others[k.cfg.Random.IntN(len(others))], wire.RelayedPurgeTopic, &wire.RelayedPurge{Leader: k.cfg.ID, Holder: holder, Ask: *ask})
	}
}

// TakeRelayedPurge plays this node's part in a question that goes round a cut link.
func (k *Keeper) TakeRelayedPurge(from wire.NodeID, id wire.GroupID, relayed *wire.RelayedPurge, now time.Duration) {
	switch {
	case relayed.Leader == k.cfg.ID:
		if relayed.Answered && !k.node.Lost(relayed.Holder) {
			k.PurgeClaimed(relayed.Holder, id, &relayed.Claim, now)
		}
	case relayed.Holder == k.cfg.ID:
		k.AnswerPurgeAsk(id, &relayed.Ask, func(claim *wire.PurgeClaim) {
			relayed.Answered, relayed.Claim = true, *claim
			k.node.Send(from, wire.RelayedPurgeTopic, id, relayed)
		})
	case relayed.Answered && from == relayed.Holder:
		k.node.Send(relayed.Leader, wire.RelayedPurgeTopic, id, relayed)
	case !relayed.Answered && from == relayed.Leader:
		k.node.Send(relayed.Holder, wire.RelayedPurgeTopic, id, relayed)
	}
}

// AnswerPurgeAsk also hurries a node that has given up all its shards. Its pass is
// cheap, and it may be about to be removed.
func (k *Keeper) AnswerPurgeAsk(id wire.GroupID, ask *wire.PurgeAsk, answer func(*wire.PurgeClaim)) {
	if k.hasFormerDisk() {
		return
	}
	claim := k.purgeClaim(id, ask)
	if claim.Absent == 0 {
		answer(claim)
	} else { // it rests on the view, which is saved without a sync
		k.node.AfterSync(func() { answer(claim) })
	}
	if p := &k.purger; k.allShards(func(*Replica) bool { return false }) && p.dueAt != 0 {
		p.dueAt = 1
	}
}

// hasFormerDisk also holds before the control group, or the leader that asks, has heard of the new one.
func (k *Keeper) hasFormerDisk() bool {
	self := k.node.Map().Member(k.cfg.ID)
	if k.cfg.Disk == 0 || self == nil {
		return k.cfg.Disk != 0
	}
	mayHaveHadAnother := self.Disk != 0 || k.cfg.NewDisk
	return self.FormerDisk || mayHaveHadAnother && self.Disk != k.cfg.Disk
}

// purgeClaim says that a shard is absent only if none of its rows can have come
// since the pass began, or can still come. That word clears the node for good.
func (k *Keeper) purgeClaim(id wire.GroupID, ask *wire.PurgeAsk) *wire.PurgeClaim {
	claim := k.purger.done.claim(ask.Range)
	if claim.Absent != 0 && (k.mayYetHold(id, ask.Roster) || k.purger.done.missed(id, k.node.Map())) {
		claim.Absent = 0
	}
	return claim
}

// mayYetHold reports whether a move that the group has made, up to a roster, could
// still have this node open a replica. A deposed leader might then fill it.
func (k *Keeper) mayYetHold(id wire.GroupID, roster wire.RosterVersion) bool {
	info := k.node.Map().Group(id)
	if info == nil || info.Holds(k.cfg.ID) {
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

// PurgeClaimed takes an answer, which may come from a node that is no replica any more.
func (k *Keeper) PurgeClaimed(from wire.NodeID, id wire.GroupID, claim *wire.PurgeClaim, now time.Duration) {
	if r := k.replica(id); r != nil && r.shard != nil && r.group.Replica().Ready() {
		r.confirmPurge(from, claim, now)
	}
}

func (r *Replica) confirmPurge(from wire.NodeID, claim *wire.PurgeClaim, now time.Duration) {
	if !r.mayTrim(claim.Trimmed) {
		return // its entry would trim this log too; the node is asked again
	}
	if member := r.keeper.node.Map().Member(from); member != nil && member.FormerDisk {
		return // it cannot speak for that one
	}
	claim.Node = from
	r.shard.Log(r.shard.State().NextPurge(claim), now, func(*shard.Outcome, time.Duration) {})
}
