package upkeep

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// Replicas tell each other how far the target has their shard's changes, in the mail of the next heartbeat.
// Each node also saves that now and then, so that a cluster which has stopped at rest needs no patch.
// Word that is lost or outdated costs a resend or a patch, and never a write.

const saveDeliveriesEvery = 5 * time.Second

type deliveries struct {
	untold map[wire.NodeID]wire.Deliveries
	saved  map[wire.GroupID]wire.Delivery // nil until it is first needed
	news   bool                           // since the last save
	saveAt time.Duration
}

func (r *Replica) delivery() wire.Delivery {
	return wire.Delivery{Shard: r.id, Last: r.shard.State().Range().Last, UpTo: r.owing.corroborated}
}

// tellDelivery tells the shard's other replicas.
func (r *Replica) tellDelivery(asks bool) {
	if !r.shard.State().Recording().On() {
		return
	}
	k, d := r.keeper, r.delivery()
	d.Asks, k.deliveries.news = asks, k.deliveries.news || !asks
	for _, id := range r.group.Replica().Members() {
		if id != k.cfg.ID {
			k.deliveries.tell(id, d)
		}
	}
}

func (all *deliveries) tell(to wire.NodeID, d wire.Delivery) {
	if all.untold == nil {
		all.untold = map[wire.NodeID]wire.Deliveries{}
	}
	all.untold[to] = append(all.untold[to], d)
}

// recording returns the node's replica of a shard that has increments, or nil.
func (k *Keeper) recording(id wire.GroupID) *Replica {
	if r := k.replica(id); r != nil && r.shard != nil && r.shard.State().Recording().On() {
		return r
	}
	return nil
}

// TakeDeliveries takes a peer's letter.
func (k *Keeper) TakeDeliveries(from wire.NodeID, told wire.Deliveries) {
	for _, d := range told {
		r := k.recording(d.Shard)
		if r == nil {
			continue
		}
		if r.takeDelivery(d); d.Asks && r.owing.corroborated > d.UpTo {
			k.deliveries.tell(from, r.delivery())
		}
	}
}

// takeDelivery ignores word from beyond a split that the replica has yet to apply. That does not hold for the child.
func (r *Replica) takeDelivery(d wire.Delivery) {
	if d.Last >= r.shard.State().Range().Last && d.UpTo > r.owing.corroborated {
		r.owing.corroborated = d.UpTo
		r.owing.arrived(d.UpTo)
		r.keeper.deliveries.news = true
	}
}

func (r *Replica) recallDelivery() { r.takeDelivery(r.keeper.savedDeliveries()[r.id]) }

func (k *Keeper) savedDeliveries() map[wire.GroupID]wire.Delivery {
	all := &k.deliveries
	if all.saved == nil {
		all.saved = map[wire.GroupID]wire.Delivery{}
		k.node.Stop(k.node.Load(layout.NodeDeliveries.Key(), &all.saved))
	}
	return all.saved
}

func (k *Keeper) tellDeliveries(now time.Duration) {
	all := &k.deliveries
	if len(all.untold) > 0 {
		for _, to := range slices.Sorted(maps.Keys(all.untold)) {
			k.node.Send(to, wire.DeliveriesTopic, 0, new(all.untold[to]))
		}
		clear(all.untold)
	}
	if !all.news || now < all.saveAt {
		return
	}
	all.news, all.saveAt = false, now+saveDeliveriesEvery
	saved := k.savedDeliveries()
	clear(saved)
	for r := range shardsAmong(k.replicas) {
		if r.shard.State().Recording().On() {
			saved[r.id] = r.delivery()
		}
	}
	k.node.Stop(k.node.Save(layout.NodeDeliveries.Key(), saved))
}
