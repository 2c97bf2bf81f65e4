package sim

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/codec"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// elected checks that no earlier leader of a shard still serves. Clients would
// notice only if a write and a read both fell into the overlap, which is rare, so
// the simulator reads from every other node itself, at once.
func (w *world) elected(winner *machine, group wire.GroupID, term uint64) {
	w.count(elected)
	winner.ledIn[group] = term
	if group == wire.ControlGroup {
		return
	}
	probe := wire.Request{
		Lease: wire.Token{ID: 1, LastTick: math.MaxUint64, Versions: memory.Versions{App: math.MaxUint32, Store: 2}},
		Shard: group, Validity: time.Nanosecond, Ops: []wire.Op{{Kind: wire.ListOwners, Limit: 1}},
	}
	for _, m := range w.machines {
		if s := m.server; s != nil && m != winner && m.ledIn[group] > 0 {
			w.count(deposedProbed)
			w.after(nil, 0, func() {
				s.receive(probe.Frame(), func(reply []byte) {
					var resp wire.Response
					if codec.Decode(reply, &resp) == nil && resp.Err == nil && m.ledIn[group] < term {
						w.fail("%s served shard %d in term %d after %s had won term %d", m.name, group, m.ledIn[group], winner.name, term)
					}
				})
			})
		}
	}
}
