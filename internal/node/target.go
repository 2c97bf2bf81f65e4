package node

import (
	"encoding/binary"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// nonce tells one attempt at the target from every other.
func (n *Node) nonce() uint64 {
	var random [8]byte
	n.host.Random(random[:])
	return binary.LittleEndian.Uint64(random[:])
}

// atTarget runs work off the loop, and then done on it.
func (n *Node) atTarget(location string, known wire.TargetIdentity, work func(backup.Bucket) error, done func(err error, now time.Duration)) {
	if !n.vetting.owed {
		n.visitTarget(location, known, work, done)
		return
	}
	n.vetting.waiting = append(n.vetting.waiting, func(err error) {
		if err != nil {
			done(err, n.loop.Now())
		} else {
			n.visitTarget(location, known, work, done)
		}
	})
}

func (n *Node) visitTarget(location string, known wire.TargetIdentity, work func(backup.Bucket) error, done func(err error, now time.Duration)) {
	n.reach.beginVisit()
	n.host.Go(func() {
		b, err := n.cfg.OpenTarget(location)
		if err == nil {
			b = n.vaults.Wrap(b, known)
			err = backup.CheckIdentity(b, known)
		}
		if err == nil {
			err = work(b)
		}
		n.loop.Post(func(now time.Duration) {
			n.reach.endVisit(err, now)
			if err == nil && known != known.Unchecked() {
				n.reach.identifiedAt = now
			}
			done(err, now)
		})
	})
}

func (n *Node) lookAsOutsider(shard wire.GroupID, said *wire.Sighting) {
	view := n.view.Load()
	if view == nil || view.Map.Group(shard) == nil {
		return
	}
	order := &view.Orders.Backup
	n.lookout.Check(shard, said, order, func(work func(backup.Bucket) error, done func(error, time.Duration)) {
		n.atTarget(order.Stream.Location, order.Identity, work, done)
	}, func(loss *wire.Sighting) {
		for _, id := range view.Map.Group(shard).Holders() {
			if id != n.cfg.ID {
				n.send(id, wire.SightingTopic, shard, loss)
			}
		}
	})
}

func (n *Node) saveKeys(now time.Duration) {
	if n.control != nil {
		n.control.controller.SaveKeys(now)
	}
}

// openSighting takes a letter about the target.
func (n *Node) openSighting(from wire.NodeID, letter wire.Letter, now time.Duration) {
	switch letter.Topic {
	case wire.SightAskTopic:
		if s := (*n.shards.Load())[letter.Group]; s != nil {
			s.replica.Wake()
			decoded(letter, func(ask *wire.Sighting) { s.evidence.Asked(from, ask) })
		}
	case wire.SightingTopic:
		if s := (*n.shards.Load())[letter.Group]; s != nil {
			s.replica.Wake()
			decoded(letter, func(said *wire.Sighting) { s.evidence.Told(from, said, now) })
		}
	case wire.ProbeAskTopic, wire.ProbedTopic:
		decoded(letter, func(said *wire.Sighting) { n.takeProbeWord(from, letter.Topic, said, now) })
	case wire.DeliveriesTopic:
		decoded(letter, func(told *wire.Deliveries) { n.keeper.TakeDeliveries(from, *told) })
	case wire.DispatchTopic:
		decoded(letter, func(sent *wire.Dispatch) { n.keeper.Corroborate(from, sent) })
	case wire.FoundTopic:
		decoded(letter, func(said *wire.Dispatch) { n.keeper.TakeCorroboration(from, said, now) })
	case wire.KeysSavedTopic:
		if n.control != nil {
			decoded(letter, func(said *wire.KeysSaved) { n.control.controller.TakeKeysSaved(from, said) })
		}
	case wire.TrialAskTopic, wire.TrialTopic:
		if n.control != nil {
			decoded(letter, func(said *wire.Trial) { n.control.controller.TakeTrial(from, letter.Topic, said, now) })
		}
	case wire.ShippedTopic:
		decoded(letter, func(said *wire.Sighting) {
			if s := (*n.shards.Load())[letter.Group]; s != nil && s.state.Founded() {
				s.replica.Wake()
				s.evidence.TakeShipped(said)
			} else {
				n.lookAsOutsider(letter.Group, said)
			}
		})
	default:
	}
}
