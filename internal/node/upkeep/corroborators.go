package upkeep

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A node cannot tell the target from a clone. So it tells of a parcel or a patch only once a corroborator has found that too,
// and its neighbours are corroborators in turn. Without that word each replica sends the changes to the target that it sees.

const (
	corroboratorPatience = time.Second // then the next one is asked
	maxUncorroborated    = 64
	maxLooks             = 8 // that a node takes at once for others
)

// A dispatch is a parcel or a patch that waits for a corroborator.
type dispatch struct {
	wire.Dispatch
	Proves wire.Deliveries `json:"proves"`
	sentAt memory.Time     // zero for one from before this start
}

type corroborators struct {
	waiting []dispatch // oldest first, and only that one is being looked for
	turn    int
	askAt   time.Duration
	// agreed has the oldest change in the last dispatch that each peer has found.
	agreed map[wire.NodeID]memory.Time

	dissenter wire.NodeID // has missed one, and is asked first until trustAt
	disputed  memory.Time // the backup of that one
	trustAt   time.Duration
	poll      poll

	looks int
}

// A poll follows a miss. It goes on past a peer that finds a dispatch, since that may share this node's clone.
type poll struct {
	missedBy, foundBy []wire.NodeID // by the last answer of each
	lastFound         bool
}

func (p *poll) hasAnswered(id wire.NodeID) bool {
	return slices.Contains(p.missedBy, id) || slices.Contains(p.foundBy, id)
}

// count takes the answer of one of so many peers. The poll ends once most nodes have missed a dispatch, or no longer can.
func (p *poll) count(from wire.NodeID, found bool, peers int) (outvoted bool) {
	answers := func(id wire.NodeID) bool { return id == from }
	p.missedBy, p.foundBy = slices.DeleteFunc(p.missedBy, answers), slices.DeleteFunc(p.foundBy, answers)
	p.lastFound = found
	if found {
		p.foundBy = append(p.foundBy, from)
	} else {
		p.missedBy = append(p.missedBy, from)
	}
	majority := wire.Majority(peers + 1)
	outvoted = len(p.missedBy) >= majority
	if outvoted || len(p.missedBy) == 0 || peers-len(p.foundBy) < majority {
		*p = poll{}
	}
	return outvoted
}

// awaitCorroborator follows an object that has reached this node's target.
func (k *Keeper) awaitCorroborator(sent wire.Dispatch, sentAt memory.Time, of []*Replica, now time.Duration) {
	w, d := &k.corroborators, dispatch{Dispatch: sent, sentAt: sentAt}
	for _, r := range of {
		if k.recording(r.id) == r { // or it has been deleted meanwhile
			delivery := r.delivery()
			delivery.UpTo = r.owing.delivered
			d.Proves = append(d.Proves, delivery)
		}
	}
	w.waiting = slices.DeleteFunc(w.waiting, func(other dispatch) bool { return other.Stream != sent.Stream })
	if len(w.waiting) >= maxUncorroborated { // the followers have sent the next one's changes long since
		w.waiting[2].Since = min(w.waiting[1].Since, w.waiting[2].Since)
		w.waiting = slices.Delete(w.waiting, 1, 2)
	}
	w.waiting = append(w.waiting, d)
	k.askCorroborator(now)
}

// askCorroborator runs on each tick too, since mail may be lost, and a peer that cannot use the target does not answer.
func (k *Keeper) askCorroborator(now time.Duration) {
	w := &k.corroborators
	if len(w.waiting) == 0 || now < w.askAt {
		return
	}
	if !slices.ContainsFunc(w.waiting, k.isWanted) {
		w.waiting = nil
		return
	}
	peers := k.node.Neighbours()
	if len(peers) == 0 {
		k.endDispatch(true, now)
		return
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(id wire.NodeID) bool { return k.node.Peer(id, now).Silent })
	if len(peers) == 0 {
		return
	}
	w.turn++
	k.ask(w.choose(peers, int(k.cfg.ID)+w.turn, now), false, now)
}

// choose has the others say whether a dissenter is right. After each that contradicts it, the dissenter has its turn again.
func (w *corroborators) choose(peers []wire.NodeID, turn int, now time.Duration) wire.NodeID {
	others := slices.DeleteFunc(slices.Clone(peers), w.poll.hasAnswered)
	polling := len(w.poll.missedBy) > 0 && len(others) > 0
	disputing := now < w.trustAt && slices.Contains(peers, w.dissenter)
	switch {
	case disputing && (!polling || w.poll.lastFound):
		return w.dissenter
	case polling:
		return others[turn%len(others)]
	}
	return peers[turn%len(peers)]
}

// countAnswer takes a corroborator's last word on a dispatch.
func (k *Keeper) countAnswer(from wire.NodeID, found bool) {
	if k.corroborators.poll.count(from, found, len(k.node.Neighbours())) {
		k.node.Outvoted()
	}
}

// isWanted reports whether any of a dispatch's shards still sends to its stream.
func (k *Keeper) isWanted(sent dispatch) bool {
	return slices.ContainsFunc(sent.Proves, func(d wire.Delivery) bool {
		r := k.recording(d.Shard)
		return r != nil && r.shard.State().Journal().Stream.ID == sent.Stream
	})
}

// ask dates a lapse from what that corroborator has last found, since those between may share this node's clone.
func (k *Keeper) ask(corroborator wire.NodeID, again bool, now time.Duration) {
	w := &k.corroborators
	question := w.waiting[0].Dispatch
	question.Since, question.Again = min(question.Since, w.agreed[corroborator]), again
	w.askAt = now + corroboratorPatience
	k.node.Send(corroborator, wire.DispatchTopic, 0, &question)
}

// TakeCorroboration takes an answer. A first miss leaves no lapse, since a question may be so late that its parcel has been bundled.
func (k *Keeper) TakeCorroboration(from wire.NodeID, said *wire.Dispatch, now time.Duration) {
	w := &k.corroborators
	if len(w.waiting) == 0 || w.waiting[0].Name != said.Name {
		return
	}
	if !said.Found && w.waiting[0].sentAt == 0 { // the disk may be so old that it has been bundled
		k.endDispatch(false, now)
		return
	}
	if !said.Found {
		k.dispute(from, now)
		switch {
		case said.Again:
			k.countAnswer(from, false)
			k.endDispatch(false, now)
		case k.node.SeesClone(): // it gives way, so the target has these writes from others, and a lapse would cost a backup
			k.endDispatch(false, now)
		default:
			k.ask(from, true, now)
		}
		return
	}
	if w.agreed == nil {
		w.agreed = map[wire.NodeID]memory.Time{}
	}
	w.agreed[from] = w.waiting[0].Since
	k.countAnswer(from, true)
	trusted := now >= w.trustAt
	if trusted || from == w.dissenter {
		w.dissenter = 0
	}
	k.endDispatch(trusted, now)
}

// dispute holds back all word until the followers have sent what was missed, since later word would cover that too.
func (k *Keeper) dispute(by wire.NodeID, now time.Duration) {
	w := &k.corroborators
	if w.dissenter == 0 {
		k.cfg.Logger.Warn("a peer misses the writes that this node has sent to the backup target, so one of the two sees a clone", "peer", by)
	}
	w.dissenter, w.disputed = by, w.waiting[0].Backup
	for _, d := range w.waiting[0].Proves {
		if r := k.recording(d.Shard); r != nil {
			w.trustAt = max(w.trustAt, now+2*r.lag()+2*followerPatience)
		}
	}
	for r := range shardsAmong(k.replicas) {
		if r.group.Replica().Leading() {
			r.group.Replica().Wake() // to report it
		}
	}
}

func (k *Keeper) endDispatch(corroborated bool, now time.Duration) {
	w := &k.corroborators
	for _, d := range w.waiting[0].Proves {
		if r := k.recording(d.Shard); r != nil && corroborated {
			r.takeDelivery(d)
			r.tellDelivery(false)
		}
	}
	w.waiting, w.askAt = slices.Delete(w.waiting, 0, 1), now
	k.askCorroborator(now)
}

// disputed says that a corroborator has missed a dispatch, until one finds another or a new backup begins.
func (r *Replica) disputed() string {
	w := &r.keeper.corroborators
	if w.dissenter == 0 || w.disputed != r.shard.State().Recording().Backup {
		return ""
	}
	return fmt.Sprintf("node %d misses the writes that node %d has sent to the target, so one of the two sees a clone; "+
		"lead every node to the same target", w.dissenter, r.keeper.cfg.ID)
}

// Corroborate looks for a peer's dispatch at the target that this node sees.
func (k *Keeper) Corroborate(from wire.NodeID, sent *wire.Dispatch) {
	w, order := &k.corroborators, k.node.BackupOrder()
	known := order.Identity
	if w.looks >= maxLooks || sent.Stream != order.Stream.ID {
		return
	}
	w.looks++
	k.node.AtTarget(order.Stream.Location, known.Unchecked(), func(b backup.Bucket) (err error) {
		sent.Found, err = backup.Corroborate(b, known, sent)
		return err
	}, func(err error, _ time.Duration) {
		if w.looks--; err != nil {
			return
		}
		k.node.Send(from, wire.FoundTopic, 0, sent)
		if sent.Again && !sent.Found {
			k.node.Lapsed()
		}
	})
}
