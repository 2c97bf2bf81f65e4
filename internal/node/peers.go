package node

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/base/spare"
	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// A neighbourhood is what heartbeats tell of other nodes.
type neighbourhood struct {
	byID       map[wire.NodeID]*peer
	bodies     []byte        // of the Raft messages in that mail
	neighbours []wire.NodeID // those that share a group with this node, sorted
	clocks     []wire.NodeID // those of them that vote where it does, and so have a say in the time
	undated    []wire.NodeID // see undated.go
	// confirmAfter is the arrival of the latest read that waits for a heartbeat.
	confirmAfter time.Duration

	// Room for the heartbeat in hand, and for its answer.
	claims   []wire.Claim
	supports []wire.Support
}

// maxBodiesBytes is the largest buffer of messages that is added to.
const maxBodiesBytes = 2 << 20

type peer struct {
	binary      memory.Version // as its last mail said
	beatAt      time.Duration
	toldOfRest  bool // that one's claims asked for a bound that outlasts restingBeatEvery
	beatPending bool
	askedAt     time.Duration // when the first of those that are pending was sent
	heardAt     time.Duration // when it last answered one
	stalledAt   time.Duration // when it last said that its disk has stalled
	punctuality punctuality
}

func (n *Node) peer(id wire.NodeID) *peer {
	p := n.peers.byID[id]
	if p == nil {
		p = new(peer)
		if n.peers.byID == nil {
			n.peers.byID = map[wire.NodeID]*peer{}
		}
		n.peers.byID[id] = p
	}
	return p
}

// meetPeers follows a change in the node's groups or view.
func (n *Node) meetPeers() {
	var members, voters []wire.NodeID
	for _, g := range n.groups {
		if members = append(members, g.replica.Peers()...); g.replica.Votes(n.cfg.ID) {
			voters = append(voters, g.replica.Voters...)
		}
		members = append(members, slices.Concat(g.votersOfUnborn()...)...) // it must notice if they need it
	}
	others := func(ids []wire.NodeID) []wire.NodeID {
		slices.Sort(ids)
		return slices.DeleteFunc(slices.Compact(ids), func(id wire.NodeID) bool { return id == n.cfg.ID || n.isLost(id) })
	}
	// An empty node still tells clients the time, and a survivor must not trust its own clock.
	if view := n.view.Load(); view != nil && len(others(slices.Clone(voters))) == 0 {
		members, voters = append(members, view.Map.Control...), slices.Clone(view.Map.Control)
	}
	n.peers.neighbours, n.peers.clocks = others(append(members, n.peers.undated...)), others(voters)
	n.mail.NoteCluster()
}

func (n *Node) send(to wire.NodeID, topic wire.Topic, group wire.GroupID, body codec.Codable) {
	n.mail.Send(to, wire.Letter{Topic: topic, Group: group, Body: codec.Append(nil, body)})
}

// sendList is send for a heartbeat or its answer, which may be long.
func (n *Node) sendList(to wire.NodeID, topic wire.Topic, items int, body codec.Codable) {
	const headBytes, itemBytes = 24, 14
	n.mail.Send(to, wire.Letter{Topic: topic, Body: codec.Append(make([]byte, 0, headBytes+items*itemBytes), body)})
}

func (n *Node) sendRaft(group wire.GroupID, m *raftpb.Message) {
	if len(n.peers.bodies) > maxBodiesBytes {
		n.peers.bodies = nil
	}
	start := len(n.peers.bodies)
	bodies, err := raftlog.AppendMessage(n.peers.bodies, m)
	if n.stop(err); err == nil {
		n.peers.bodies = bodies
		n.mail.SendRaft(group, m, bodies[start:])
	}
}

func (n *Node) flushMail(now time.Duration) {
	n.health.MailLeft(now)
	n.beatForReads(now)
	n.releaseIfPeersAreUp(now)
	n.mail.Flush(now)
	n.peers.bodies = spare.Emptied(n.peers.bodies)
}

func (n *Node) open(from wire.NodeID, letter wire.Letter, now time.Duration) {
	switch letter.Topic {
	case wire.BeatTopic:
		n.tellSpare(from)
		beat := wire.Beat{Claims: n.peers.claims[:0]}
		if codec.Decode(letter.Body, &beat) == nil {
			n.answerBeat(from, &beat, now)
		}
		n.peers.claims = beat.Claims
	case wire.BeatBackTopic:
		back := wire.BeatBack{Supports: n.peers.supports[:0]}
		if codec.Decode(letter.Body, &back) == nil {
			n.beatAnswered(from, &back, now)
		}
		n.peers.supports = back.Supports
	case wire.LastTimeTopic:
		decoded(letter, func(r *wire.LastTime) { n.clock.ObserveLastTime(from, r.Time, r.SentAt, now) })
	case wire.ReachedTopic:
		decoded(letter, func(r *wire.LastTime) { n.clock.NoteReached(r.Time, now) })
	case wire.StalledTopic:
		n.peer(from).stalledAt = now
	case wire.LaggingTopic:
		decoded(letter, func(said *wire.Lagging) { n.noteLag(from, said, now) })
	case wire.HealthTopic:
		decoded(letter, func(said *wire.Health) { n.health.Peer(from).NoteReport(said, now) })
	case wire.SpareTopic:
		decoded(letter, func(spare *wire.Spare) { n.space.NoteReport(from, spare, now) })
	case wire.CheckInTopic:
		decoded(letter, func(in *wire.CheckIn) { n.send(from, wire.BriefingTopic, 0, n.brief(from, in, now)) })
		n.mail.PassOnDetours(from)
	case wire.AddressTopic:
		n.mail.TakeDetours(from, letter, now)
	case wire.BriefingTopic:
		decoded(letter, func(briefing *wire.Briefing) { n.briefed(from, briefing, now) })
	case wire.RulingTopic:
		decoded(letter, n.takeRuling)
	case wire.PassedCheckInTopic:
		decoded(letter, func(in *wire.PassedCheckIn) { n.takePassedCheckIn(in, now) })
	case wire.PassedCallTopic:
		decoded(letter, func(call *wire.Passed) { n.takePassedCall(from, call, now) })
	case wire.PassedReplyTopic:
		decoded(letter, n.relay.Answered)
	case wire.PurgeAskTopic:
		decoded(letter, func(ask *wire.PurgeAsk) {
			n.keeper.AnswerPurgeAsk(letter.Group, ask, func(claim *wire.PurgeClaim) { n.send(from, wire.PurgeClaimTopic, letter.Group, claim) })
		})
	case wire.RelayedPurgeTopic:
		decoded(letter, func(r *wire.RelayedPurge) { n.keeper.TakeRelayedPurge(from, letter.Group, r, now) })
	case wire.PurgeClaimTopic:
		decoded(letter, func(claim *wire.PurgeClaim) { n.keeper.PurgeClaimed(from, letter.Group, claim, now) })
	case wire.SightAskTopic, wire.SightingTopic, wire.ShippedTopic, wire.ProbeAskTopic, wire.ProbedTopic,
		wire.DeliveriesTopic, wire.DispatchTopic, wire.FoundTopic, wire.KeysSavedTopic, wire.TrialAskTopic, wire.TrialTopic:
		n.openSighting(from, letter, now)
	case wire.BarredTopic:
		n.stop(ErrDeclaredLost)
	default:
		if g := n.group(letter.Group); g != nil {
			g.open(from, letter, now)
		} else if letter.Topic == wire.AskTopic {
			decoded(letter, func(ask *wire.Ask) { n.answerForAbsent(from, letter.Group, ask) })
		}
	}
}

func (g *group) open(from wire.NodeID, letter wire.Letter, now time.Duration) {
	g.touch()
	switch letter.Topic {
	case wire.RaftTopic:
		if m, err := raftlog.ParseMessage(letter.Body); err == nil && m.GetType() != raftpb.MsgSnap && !g.wouldReplay(m) && g.findsRoomFor(m) {
			g.replica.Step(m, now)
		}
	case wire.AskTopic:
		decoded(letter, func(ask *wire.Ask) { g.replica.Answer(from, ask, now) })
	case wire.ConfirmationTopic:
		decoded(letter, g.replica.Confirmed)
	case wire.AnswerTopic:
		decoded(letter, func(answer *wire.Answer) { g.node.stop(g.replica.Answered(from, answer, now)) })
	case wire.SettlingTopic:
		decoded(letter, func(said *wire.Settling) { g.node.stop(g.replica.TakeSettling(from, said)) })
	case wire.RosterTopic:
		decoded(letter, func(roster *wire.Roster) { g.node.stop(g.replica.Compare(from, roster)) })
	case wire.BequestTopic:
		decoded(letter, g.inherit)
	case wire.StrawTopic:
		decoded(letter, func(straw *wire.Straw) { g.replica.TakeStraw(from, straw, now) })
	case wire.OfferTopic:
		decoded(letter, func(offer *wire.Offer) { g.takeOffer(from, offer, now) })
	case wire.CopyingTopic:
		decoded(letter, func(copying *wire.Copying) { g.noteCopying(from, copying, now) })
	case wire.ApprovalTopic:
		decoded(letter, func(approval *wire.Approval) { g.takeApproval(approval, now) })
	case wire.ChunkTopic:
		decoded(letter, func(chunk *wire.Chunk) { g.takeChunk(from, chunk, now) })
	case wire.ChunkAckTopic:
		decoded(letter, func(ack *wire.Chunk) { g.chunkTaken(from, ack, now) })
	case wire.DigestTopic:
		decoded(letter, func(digest *wire.Digest) { g.upkeep.CompareDigest(from, *digest) })
	case wire.RoomTopic:
		decoded(letter, func(said *wire.Room) { g.upkeep.NoteRoom(from, said, now) })
	default:
	}
}

func decoded[T any, P interface {
	*T
	codec.Codable
}](letter wire.Letter, handle func(P)) {
	if body := P(new(T)); codec.Decode(letter.Body, body) == nil {
		handle(body)
	}
}

// speaksPlain reports whether both this node and a peer know the words of store version 5.
func (n *Node) speaksPlain(id wire.NodeID) bool {
	return n.cfg.StoreVersion >= memory.PlainVersion && (id == n.cfg.ID || n.peer(id).binary >= memory.PlainVersion)
}

// peerStalled reports whether a peer has lately said so of its own disk.
func (n *Node) peerStalled(id wire.NodeID, now time.Duration) bool {
	at := n.peer(id).stalledAt
	return at != 0 && now-at < controller.UpFor
}
