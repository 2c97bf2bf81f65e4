package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// garbled is a world in which every frame of one kind gets the same reply.
type garbled struct {
	*world
	kind  wire.Kind
	reply []byte
}

func (g garbled) Send(address string, frame []byte, done func([]byte, error)) {
	if wire.Kind(frame[0]) == g.kind {
		g.after(20*ms, func() { done(g.reply, nil) })
	} else {
		g.world.Send(address, frame, done)
	}
}

// Whatever a node replies, a call ends, and has a result for each operation if it ends well.
func FuzzReply(f *testing.F) {
	r, healthy := request(wire.List, wire.Get), newWorld(nil)
	f.Add(uint8(wire.MapFrame), wire.JSON(wire.MapReply{Delta: healthy.shardMap, Now: genesis}))
	f.Add(uint8(wire.ControlFrame), wire.JSON(healthy.healthyControl(&wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{}}).reply))
	a := attempt{Request: wire.Request{Ops: r.Ops, Validity: time.Second}}
	for _, o := range []outcome{serve(a, "1"), answer(a, wire.Result{Ranked: []uint64{1}}, wire.Result{}), redirect(2), refusal(wire.LeaseLapsed)} {
		f.Add(uint8(wire.DataFrame), codec.Append(nil, o.reply.(*wire.Response)))
	}
	f.Fuzz(func(t *testing.T, kind uint8, reply []byte) {
		w := newWorld(t)
		w.session = New(w.session.config, garbled{w, wire.Kind(kind), reply})
		for range 2 {
			if c := w.finish(w.start(r)); c.Err() == nil {
				equal(w, "results", len(c.Reply().Results), len(r.Ops))
			}
		}
	})
}
