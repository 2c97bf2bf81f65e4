package node

import (
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/node/transfer"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// This file joins package transfer to the groups and to Raft.

// transfers is that package's view of the node.
type transfers struct {
	node      *Node
	sender    *transfer.Sender
	receiver  *transfer.Receiver
	addresses sync.Map // of the nodes that have made offers, for use off the loop
}

func (n *Node) openTransfers() {
	t := &n.transfers
	t.node = n
	t.sender, t.receiver = transfer.NewSender(t, t, n.store, n.cfg.CacheBytes), transfer.NewReceiver(t, t, n.store, n.cfg.CacheBytes)
}

func (t *transfers) tick(now time.Duration) {
	t.sender.Tick(now)
	t.receiver.Tick(now)
}

func (t *transfers) Elapsed() time.Duration         { return t.node.host.Elapsed() }
func (t *transfers) Go(f func())                    { t.node.host.Go(f) }
func (t *transfers) Post(f func(now time.Duration)) { t.node.loop.Post(f) }
func (t *transfers) Fail(err error)                 { t.node.stop(err) }

func (t *transfers) Share(now time.Duration) float64 {
	return t.node.pacer.Share(admit.Copy, admit.Unhurried, now)
}

// The leader's side.

// An offer lasts while Raft waits for a follower to have a snapshot.
type offer struct {
	wire.Offer
	to       wire.NodeID
	message  *raftpb.Message
	opened   bool
	repeatAt time.Duration
}

func (g *group) sendSnapshot(m *raftpb.Message) {
	to, now := wire.NodeID(m.GetTo()), g.node.host.Elapsed()
	g.endOffer(to)
	if g.endChunks(func(out *outgoing) bool { return out.to == to }); g.node.storeFence() < memory.PlainVersion {
		g.sendChunks(m, now)
		return
	}
	g.doubtReceiver(to, now) // it has not taken a copy that was approved
	o := &offer{to: to, message: m}
	g.renewOffer(o)
	if g.repeatOffer(o, now) {
		g.snapshots.offers = append(g.snapshots.offers, o)
	}
}

func (g *group) renewOffer(o *offer) {
	label := g.label()
	o.Offer, o.opened = wire.Offer{Transfer: g.node.random.Uint64(), Index: label.At.Index, Range: label.Range}, false
}

// stands reports whether the replica still leads in the offer's term, and its log is not enough.
func (g *group) stands(o *offer) bool {
	has, _, follows := g.replica.Follower(o.to)
	return follows && o.message.GetTerm() == g.replica.Term() && has < g.replica.Log().Base()
}

// repeatOffer reports false, and tells Raft, if the offer has come to an end.
func (g *group) repeatOffer(o *offer, now time.Duration) bool {
	if _, heardAt, _ := g.replica.Follower(o.to); !g.stands(o) || now-heardAt > giveUpAfter || g.node.peerStalled(o.to, now) {
		g.replica.SnapshotSent(o.to, false) // Raft asks again after its next heartbeat
		return false
	}
	// A receiver that has a split's child would never take the range from before.
	if o.opened && !g.node.transfers.sender.Sends(o.Transfer) || !o.opened && o.Range != g.label().Range {
		g.renewOffer(o)
	}
	if now >= o.repeatAt {
		o.repeatAt, o.Urgent = now+transfer.RepeatEvery, g.replica.Votes(o.to) && !g.hasWorkingMajority(now)
		g.Send(o.to, wire.OfferTopic, &o.Offer)
	}
	return true
}

// hasWorkingMajority reports whether a leader can commit with the voters that answer and need no snapshot.
func (g *group) hasWorkingMajority(now time.Duration) bool {
	return g.replica.HasQuorum(func(id wire.NodeID) bool {
		has, heardAt, _ := g.replica.Follower(id)
		return id == g.node.cfg.ID || has >= g.replica.Log().Base() && now-heardAt < health.SilentAfter/2
	})
}

func (g *group) findOffer(is func(*offer) bool) *offer {
	if i := slices.IndexFunc(g.snapshots.offers, is); i >= 0 {
		return g.snapshots.offers[i]
	}
	return nil
}

func (g *group) endOffer(to wire.NodeID) {
	g.snapshots.offers = slices.DeleteFunc(g.snapshots.offers, func(o *offer) bool { return o.to == to })
}

// stopSending is for a replica that leaves Raft. A copy that is being fetched goes on.
func (g *group) stopSending() {
	g.snapshots.offers = nil
	g.endChunks(func(*outgoing) bool { return true })
}

func (g *group) tickSnapshots(now time.Duration) {
	g.snapshots.offers = slices.DeleteFunc(g.snapshots.offers, func(o *offer) bool { return !g.repeatOffer(o, now) })
	g.node.transfers.receiver.Overtake(g.id, g.replica.Log().Applied())
	g.tickChunks(now)
	g.followReceivers(now)
}

// handleFetch is safe for concurrent use. Only the member that has had the offer knows its number.
func (n *Node) handleFetch(standing access.Standing, body []byte, reply func([]byte)) {
	if fetch := new(wire.Fetch); standing.MayMail() && standing != access.Undated && codec.Decode(body, fetch) == nil {
		n.transfers.sender.Serve(fetch, reply)
	} else {
		reply(jsonRefusal(memory.Errorf(memory.InvalidRequest, "only a storage node may fetch a snapshot that it was offered")))
	}
}

func (t *transfers) unopened(id wire.GroupID, number uint64) *offer {
	if g := t.node.group(id); g != nil {
		return g.findOffer(func(o *offer) bool { return o.Transfer == number && !o.opened && g.stands(o) })
	}
	return nil
}

// Offer implements transfer.Offers.
func (t *transfers) Offer(id wire.GroupID, number uint64) *wire.Offer {
	if o := t.unopened(id, number); o != nil {
		return &o.Offer
	}
	return nil
}

// Open implements transfer.Offers.
func (t *transfers) Open(id wire.GroupID, number uint64) (state *packed.Departure, label wire.Label) {
	g, o := t.node.group(id), t.unopened(id, number)
	g.HoldStill(func() {
		var logged memory.Time
		if s, ok := g.machine.(*shardGroup); ok {
			logged = s.state.Time()
		}
		label = g.label()
		state = t.node.store.Depart(label.Range, logged, g.machine.spans)
	})
	o.opened = true
	g.keepLogForCopy(o.to, label.At.Index, t.Elapsed())
	return state, label
}

// noteCopying takes a member's report, at the leader or at one that may become it.
func (g *group) noteCopying(from wire.NodeID, copying *wire.Copying, now time.Duration) {
	log, at := g.replica.Log(), copying.At
	o := g.findOffer(func(o *offer) bool { return o.to == from && g.stands(o) })
	if copying.Stage != wire.CopyFetching {
		g.node.transfers.sender.End(copying.Transfer)
	}
	switch {
	case copying.Stage > wire.CopyWhole:
		if o != nil && o.Transfer == copying.Transfer {
			g.offerDeclined(o, copying.Stage, now)
		}
	case at.Index < log.Base() || g.outruns(copying) || o != nil && (at.Index > log.Last().Index || log.Position(at.Index) != at):
		if g.forgetCopy(from, at.Index); o != nil {
			g.Send(from, wire.ApprovalTopic, &wire.Approval{Transfer: copying.Transfer})
		}
	case o != nil && copying.Stage == wire.CopyWhole && at.Index <= log.Applied():
		g.approve(o, copying, now)
	case !g.node.peerStalled(from, now):
		g.keepLogForCopy(from, at.Index, now)
	}
}

func (g *group) offerDeclined(o *offer, why wire.CopyStage, now time.Duration) {
	if g.endOffer(o.to); why == wire.CopyTooNew {
		g.sendChunks(o.message, now)
	} else {
		g.replica.SnapshotSent(o.to, true)
	}
}

// approve gives a copy the present roster, since a replica goes by the newest that it hears of.
func (g *group) approve(o *offer, copying *wire.Copying, now time.Duration) {
	o.message.Snapshot, _ = g.replica.Log().Snapshot()
	o.message.Snapshot.Metadata.Index, o.message.Snapshot.Metadata.Term = new(copying.At.Index), new(copying.At.Term)
	message, err := proto.Marshal(o.message)
	if g.node.stop(err); err == nil {
		g.Send(o.to, wire.ApprovalTopic, &wire.Approval{Transfer: copying.Transfer, Message: message})
		g.keepLogFor(o.to, copying.At.Index, now)
		g.endOffer(o.to)
		g.replica.SnapshotSent(o.to, true) // if it was not, Raft asks again
	}
}

// The replica's side.

func (g *group) takeOffer(from wire.NodeID, said *wire.Offer, now time.Duration) {
	n := g.node
	switch {
	case said.Index <= g.replica.Log().Applied():
		// It is late, and its state may hold what this node has purged since.
		g.Send(from, wire.CopyingTopic, &wire.Copying{Transfer: said.Transfer, Stage: wire.CopyNeedless})
	case n.storeFence() < memory.PlainVersion:
		// An older binary may yet open this directory, and could not finish the install.
		g.Send(from, wire.CopyingTopic, &wire.Copying{Transfer: said.Transfer, Stage: wire.CopyTooNew})
	case g.snapshots.incoming == nil && (g.id == wire.ControlGroup || !n.claimed(said.Range, g.id)):
		t := &n.transfers
		t.addresses.Store(from, n.mail.AddressOf(from))
		t.receiver.Offered(g.id, from, said, g.replica.Joining(n.cfg.ID), now)
	}
}

// Call implements transfer.Replicas.
func (t *transfers) Call(to wire.NodeID, frame []byte, done func([]byte, error)) {
	address, _ := t.addresses.Load(to)
	t.node.host.Call(to, address.(string), frame, done)
}

// Announce implements transfer.Replicas.
func (t *transfers) Announce(id wire.GroupID, copying *wire.Copying) {
	if g := t.node.group(id); g != nil {
		for _, to := range g.replica.Peers() {
			g.Send(to, wire.CopyingTopic, copying)
		}
	}
}

// Room implements transfer.Replicas.
func (t *transfers) Room(id wire.GroupID) uint64 {
	if g := t.node.group(id); g != nil {
		return g.roomForSnapshot()
	}
	return 0
}

// roomForSnapshot bounds the bytes that are staged.
func (g *group) roomForSnapshot() uint64 {
	now := g.node.host.Elapsed()
	if s, isShard := g.machine.(*shardGroup); isShard {
		return g.space.RoomForSnapshot(s.state.Founded(), now)
	}
	return math.MaxUint64
}

func (g *group) takeApproval(approval *wire.Approval, now time.Duration) {
	receiver := g.node.transfers.receiver
	if approval.Message == nil {
		receiver.Reject(g.id, approval.Transfer)
		return
	}
	whole := receiver.Whole(g.id, approval.Transfer)
	if whole == nil || g.snapshots.incoming != nil || g.postpones(whole.Label(), approval.Message, now) {
		return
	}
	in := &incoming{copy: whole, places: whole.Label().Range}
	in.parts, in.bytes = whole.Size()
	g.snapshots.incoming = in
	g.offerSnapshot(in, approval.Message, now)
}
