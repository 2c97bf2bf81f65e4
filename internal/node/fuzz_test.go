package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Whatever two frames a client sends and then repeats, the node answers each once,
// neither panics nor stops, and can start again from what they made it log.
func FuzzHandle(f *testing.F) {
	c := newClusterAt(f, 1)
	call := func(call wire.Call) []byte {
		call.Cluster = c.id
		return wire.JSONFrame(wire.ControlFrame, call)
	}
	rekey := &wire.Migration{
		Name: "m", Version: 2, From: wire.Pattern{Key: new("k{id}")}, To: wire.Pattern{Key: new("new:{id}")}, Fields: map[string]string{"text": "content"},
	}
	renewingBatch := c.keyed(1, c.owner, renewing("k1"), put("k2", time.Hour))
	repeat := func(notAfter memory.Time) []byte {
		renewingBatch.NotAfter = notAfter
		return renewingBatch.Frame()
	}
	line, derived := put("k1", time.Minute), put("k3", time.Hour)
	line.Line = &wire.Line{Record: memory.Hash{1}, Revision: 1, CreatedAt: 1, UpdatedAt: dawn, RenewedAt: dawn, ExportedAt: dawn, Renewal: time.Hour}
	derived.Sources, derived.KeepSources, derived.IfOwnerEpoch = []memory.Source{{Key: "k1"}}, true, new(uint64(1))
	frames := [][]byte{
		repeat(dawn.Add(time.Minute)),
		repeat(memory.LastTime + 1),
		c.request(renewing("k1"), wire.Op{Kind: wire.List, Limit: 5, Renew: true}, wire.Op{Kind: wire.Search, Query: "1", Limit: 1, Renew: true}),
		c.request(line),
		c.request(derived, wire.Op{Kind: wire.Touch, Key: "k1", Lifetime: memory.Lifetime{Deadline: dawn.Add(time.Minute)}}),
		c.request(wire.Op{Kind: wire.GetTraces, Row: wire.RowRef{Place: c.hasher.Owner(c.owner)}}),
		c.request(wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: c.hasher.Owner(c.owner), Revision: 1}, ErasedAt: dawn}),
		call(wire.Call{Verb: wire.StartMigration, Migration: rekey, RowsPerSecond: new(5)}),
		call(wire.Call{Verb: wire.RollBackMigration, Name: "m", Evict: true}),
		call(wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{MaxTTLSeconds: 1, Version: 1}}),
		c.request(put("k2", time.Second), get("k1"), wire.Op{Kind: wire.EraseKey, Key: "k1"}),
		call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 2, ID: 1, NotAfter: dawn.Add(time.Minute)}),
		c.request(wire.Op{Kind: wire.List, Limit: 5, Filter: []byte(`{"text":{"$gt":0}}`)}),
		call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: 2, Evict: true}),
		call(wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{Process: "p", Versions: memory.Versions{App: 1, Store: 1}}}),
		c.request(wire.Op{Kind: wire.Search, Limit: 1, Embedding: memory.VectorOf([]float32{1, 2})}),
		c.request(wire.Op{Kind: wire.EraseOwner}),
		c.request(wire.Op{Kind: wire.ListOwners, Limit: 1}),
		c.request(wire.Op{Kind: wire.Locate}),
		wire.JSONFrame(wire.MapFrame, wire.MapRequest{Since: 1}),
		wire.JSONFrame(wire.NodeFrame, wire.NodeCall{DeclareLost: 1}),
		codec.Append([]byte{byte(wire.PeerFrame)}, &wire.Mail{From: 2, To: 1, Letters: []wire.Letter{{Topic: wire.BarredTopic}}}),
		fmt.Appendf(nil, `%c{"cluster":%d,"verb":"floor/withdraw","not_after":"0000-01-01T00:00:00+01:00"}`, wire.ControlFrame, c.id),
		{},
		{99},
	}
	for i, frame := range frames {
		for version := range uint8(memory.StoreVersion) {
			f.Add(frame, frames[(i+1)%len(frames)], version, false)
			f.Add(frame, frames[(i+1)%len(frames)], version, true)
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte, version uint8, backsUp bool) {
		c := newClusterAt(t, 1+memory.Version(version)%memory.StoreVersion)
		if backsUp {
			c.setTarget() // whose evidence holds values of requests
		}
		c.do(put("k1", time.Hour))
		m := c.members[0]
		for _, frame := range [][]byte{first, second, first, second} {
			if frame = bytes.Clone(frame); len(frame) == 0 || wire.Kind(frame[0]) == wire.PeerFrame {
				m.node.Handle(frame, func([]byte) { t.Error("a frame that takes no reply got one") })
			} else {
				m.exchange(frame)
			}
			c.wait(1500 * time.Millisecond)
		}
		m.kill()
		m.start()
		c.call(wire.Call{Verb: wire.GetStatus})
	})
}
