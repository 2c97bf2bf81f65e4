package node

import (
	"encoding/json"
	"errors"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

// The map grows with the cluster, and so does the number of those who follow it.
// So it is sent and saved only as deltas, apart from the rest of the view.

func withoutMap(view *wire.View) []byte {
	bare := *view
	bare.Map = nil
	return wire.JSON(bare)
}

// loadView returns the last view that the node saved, if any.
func loadView(r kv.Reader) (view *wire.View, err error) {
	if err = readJSON(r, layout.NodeView.Key(), &view); view == nil || err != nil {
		return nil, err
	}
	if view.Map, err = control.LoadMap(r, layout.NodeMap()); view.Map == nil && err == nil {
		err = errors.New("the saved view has no map")
	}
	return view, errors.Join(err, readJSON(r, layout.NodeAPIKeys.Key(), &view.Keys))
}

// knownMap is empty until the node has a view.
func (n *Node) knownMap() *wire.Map {
	if view := n.view.Load(); view != nil {
		return view.Map
	}
	return new(wire.Map)
}

// viewIn returns the view that a briefing brings, or nil.
func (n *Node) viewIn(briefing *wire.Briefing) *wire.View {
	view, delta := new(wire.View), new(wire.Map)
	if known := n.view.Load(); json.Unmarshal(briefing.View, view) != nil || known != nil && known.Version >= view.Version {
		return nil
	}
	if json.Unmarshal(briefing.Map, delta) != nil || briefing.Since > n.knownMap().Version {
		return nil
	}
	if known := n.view.Load(); known != nil && known.Orders.Keys == view.Orders.Keys {
		view.Keys = known.Keys
	} else if view.Orders.Keys > 0 && json.Unmarshal(briefing.Keys, &view.Keys) != nil {
		return nil
	}
	view.Map = n.knownMap().With(delta)
	return view
}

// learn takes lease time and a view, either of which may be stale.
func (n *Node) learn(tick wire.Tick, view *wire.View) error {
	n.tick.Store(max(n.tick.Load(), uint64(tick)))
	if known := n.view.Load(); view == nil || known != nil && known.Version >= view.Version {
		return nil
	}
	if n.inWindow(view) {
		if err := n.release(n.host.Elapsed()); err != nil { // no later start would
			return err
		}
	}
	b := n.store.Batch()
	b.Set(layout.NodeView.Key(), withoutMap(view))
	if view.Orders.Keys > n.keyring.Load().Revision {
		b.Set(layout.NodeAPIKeys.Key(), wire.JSON(view.Keys))
	}
	control.SaveMap(b, layout.NodeMap(), view.Map.Since(n.knownMap().Version))
	if err := b.Commit(); err != nil {
		return err
	}
	return n.useView(view)
}

// useView bars the nodes that a view calls lost, and opens the shards that it puts here.
func (n *Node) useView(view *wire.View) error {
	if err := checkBinary(n.cfg.StoreVersion, view.Orders.Fences.Store); err != nil {
		return err
	}
	if err := n.markFloor(view.Orders.Fences.Store); err != nil {
		return err
	}
	if view.Orders.Fences.Store >= memory.LinkedRows { // the view is stored, so no older binary gets past that check
		if err := n.store.Latch(); err != nil {
			return err
		}
		n.store.UseNewForms()
	}
	n.keyring.Store(n.keyring.Load().With(view.Keys))
	if keys := view.Orders.Keys; keys != n.checkIn.keys {
		n.syncer.AfterSync(true, func() { n.checkIn.keys = keys })
	}
	if floor := view.Map.CertificateFloor; floor != n.checkIn.certificateFloor {
		n.syncer.AfterSync(true, func() { n.checkIn.certificateFloor = floor })
	}
	n.wakeAll()
	n.reports.followView(n.view.Load(), view)
	n.view.Store(view)
	n.followSidelines(view.Map.Sidelines())
	n.cluster.Store(view.Map.Cluster())
	for _, member := range view.Map.Members {
		if member.Lost {
			if err := n.bar(member.ID); err != nil {
				return err
			}
		}
	}
	err := n.openReplicas(view)
	n.meetPeers()
	return err
}

// deltas remembers the map's deltas as JSON, since many ask for the same one at
// once: all nodes after a change, and a whole fleet as it starts.
type deltas struct {
	version uint64
	since   map[uint64][]byte
	packed  []byte // all shards
}

func (d *deltas) follow(m *wire.Map) {
	const kept = 8
	if d.version != m.Version || len(d.since) > kept {
		*d = deltas{version: m.Version, since: map[uint64][]byte{}}
	}
}

func (d *deltas) encoded(m *wire.Map, since uint64) []byte {
	d.follow(m)
	if d.since[since] == nil {
		d.since[since] = wire.JSON(m.Since(since))
	}
	return d.since[since]
}

// pack returns the map without its shards, and those apart.
func (d *deltas) pack(m *wire.Map) (rest *wire.Map, shards []byte) {
	d.follow(m)
	if d.packed == nil {
		d.packed = wire.PackShards(m.Shards)
	}
	rest = new(*m)
	rest.Shards = nil
	return rest, d.packed
}
