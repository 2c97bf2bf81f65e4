package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const floodQueued Case = "floods that queued at a node's gates"

const (
	flooders     = 64
	noisyOwners  = 7
	floodAnswers = 6 * flooders
	// A class that waits at a gate through this many of the flood's answers has starved.
	starvesAfter = 2 * flooders
)

// floodCalls have one request of each class. They take much of a gate, and store no record.
var floodCalls = [admit.Classes][]wire.Op{
	admit.Control: slices.Repeat([]wire.Op{{Kind: wire.EraseKey, Key: "k"}}, 8),
	admit.Read:    {{Kind: wire.Search, Query: "k", Limit: 1}},
	admit.Write:   slices.Repeat([]wire.Op{{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: time.Hour}}}, 200),
	admit.Bulk:    slices.Repeat([]wire.Op{{Kind: wire.Put, Key: "k", Value: []byte("1"), Lifetime: memory.Lifetime{TTL: time.Hour}, IfRevision: new(uint64(1))}}, 500),
}

// flood sends one shard more writes of one class than its leader lets in, and checks that
// a lone caller of each class is served meanwhile. It goes past the sessions' own gates.
func (w *world) flood() {
	w.awaits = "a flood to end"
	shards := w.operator.Map()
	shard := shards.ShardOf(shards.Hasher.Owner("flooder0"))
	var owners []string
	for i := 0; len(owners) < int(admit.Classes)+noisyOwners; i++ {
		if owner := fmt.Sprint("flooder", i); shards.ShardOf(shards.Hasher.Owner(owner)).ID == shard.ID {
			owners = append(owners, owner)
		}
	}
	leader := slices.MaxFunc(w.machines, func(a, b *machine) int { return int(a.ledIn[shard.ID]) - int(b.ledIn[shard.ID]) })
	dated, began := w.audit(owners[0], wire.Op{Kind: wire.Get, Key: "k"}), w.now
	if dated == nil {
		return
	}

	answers, callers, end := 0, 0, w.now+5*time.Second
	var call func(class admit.Class, lone bool)
	call = func(class admit.Class, lone bool) {
		req := wire.Request{Shard: shard.ID, Owner: pick(w.dice, owners[admit.Classes:]...), Ops: floodCalls[class], NotAfter: dated.Now.Add(w.now - began + wire.DefaultNotAfter)}
		if w.fill(req.ID[:]); lone {
			req.Owner = owners[class]
		}
		callers++
		w.probe(leader, w.fleet.version, req, func(resp *wire.Response) {
			served := resp.Err == nil || resp.Settled
			if callers--; lone && !served && resp.Err.Code == memory.Overloaded {
				w.fail("a lone %v call has starved beside a flood: it got %v", class, resp.Err)
			}
			if served && !lone {
				answers++
			}
			if served && answers < floodAnswers && w.now < end {
				w.after(nil, time.Millisecond, func() { call(class, lone) })
			}
		})
	}
	flooding := pick(w.dice, admit.Control, admit.Write, admit.Write, admit.Bulk)
	for range flooders {
		call(flooding, false)
	}
	for class := range admit.Classes {
		call(class, true)
	}
	w.watchGates(leader, func() (int, bool) { return answers, callers > 0 && w.now < end+wire.DefaultNotAfter })
}

// watchGates fails the run if a class waits at one of a node's gates, and gets no turn while a flood is served.
func (w *world) watchGates(m *machine, flood func() (answers int, goesOn bool)) {
	type line struct {
		gate  string
		class int
		turns uint64
	}
	waitsSince := map[line]int{}
	for answers, goesOn := flood(); goesOn && m.server != nil && m.server.node != nil; answers, goesOn = flood() {
		for name, gate := range m.server.node.Gates {
			for class, stats := range gate.Classes {
				l := line{name, class, stats.Waited}
				if since, waited := waitsSince[l]; stats.Waiting > 0 && !waited {
					waitsSince[l] = answers
				} else if waited && answers-since > starvesAfter {
					w.fail("%v work has starved beside a flood, at the gate %s", admit.Class(class), name)
				}
			}
		}
		w.sleep(time.Millisecond)
	}
	if len(waitsSince) > 0 {
		w.count(floodQueued)
	}
}
