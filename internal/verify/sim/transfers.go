package sim

import (
	"errors"
	"math"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// runTransfers exports and imports through the storm, for owners outside the workload.
func (w *world) runTransfers() {
	for ; w.now < w.calmAt; w.sleep(w.between(pollEvery, 10*pollEvery)) {
		c := &courier{client: w.newClient("courier", w.fleet.version), lines: map[string]wire.Op{}}
		p := w.records.Process(c.name, c.versions.App)
		w.transfers.Add(check.JudgeTransfer(p.Transfer(w.releases, w.newName("audited")+".", c)))
		c.Close(func() { c.dead = true })
	}
}

// A courier is a workload.Courier and Talker on a session.
type courier struct {
	*client
	lines map[string]wire.Op // by key
}

var errTransferOver = errors.New("the storm is over, or the store floor is too low")

func (c *courier) Now() check.Time { return c.world.time() }

func (c *courier) Send(owner string, ops []wire.Op) ([]wire.Result, error) {
	if c.world.now >= c.world.calmAt {
		return nil, errTransferOver
	}
	call := c.await(func(wake func()) *session.Call {
		return c.Start(&session.Request{Owner: owner, Ops: ops}, wake)
	})
	if err := call.Err(); err != nil {
		return nil, err
	}
	return call.Reply().Results, nil
}

func (c *courier) call(owner string, op wire.Op, visit func(memory.Record)) (*wire.Result, error) {
	results, err := c.Send(owner, []wire.Op{op})
	if err != nil {
		return nil, err
	}
	return &results[0], results[0].Records.Each(visit)
}

func (c *courier) Do(owner string, op wire.Op) (found string, err error) {
	_, err = c.call(owner, op, func(r memory.Record) { found = string(r.Value) })
	return found, err
}

// Export writes some lines as store version 2 did, without times.
func (c *courier) Export(owner string) error {
	timed, whole := !c.world.oneIn(3), true
	_, err := c.call(owner, wire.Op{Kind: wire.List, Limit: 100, WithEmbeddings: true}, func(r memory.Record) {
		if whole = whole && r.ForExport != nil; !whole {
			return
		}
		r.Owner = owner
		line := &wire.Line{Record: wire.RecordID(wire.ClusterID(c.Map().Placer()), r.Name), Revision: r.Revision}
		line.FormerPlaces = math.MaxInt32 // the owner's name is new, so nobody has left traces under it
		if timed {
			line.CreatedAt, line.UpdatedAt, line.ExportedAt, line.Trail = r.CreatedAt, r.UpdatedAt, r.ForExport.ReadAt, r.ForExport.Trail
		}
		c.lines[r.Key] = wire.Op{
			Kind: wire.Put, Namespace: r.Namespace, Key: r.Key, Value: r.Value, Ancestors: r.Ancestors,
			Lifetime: memory.Lifetime{Deadline: r.ForExport.OwnDeadline}, IfEpoch: new(uint64(0)), Line: line,
		}
	})
	if err == nil && !whole {
		return errTransferOver
	}
	return err
}

func (c *courier) Import(owner, key string) (wire.Verdict, error) {
	op := c.lines[key]
	if op.Line != nil && op.Line.Mirrors(wire.ClusterHash(c.Map().Placer()), memory.Name{Owner: owner, Namespace: op.Namespace, Key: key}) {
		// Without times it passes for another cluster's, and waits for a mark. Its owner is new, so its names agree.
		op.Line = new(*op.Line)
		op.Line.File, op.Line.SameNames = memory.Hasher{}.Text(owner), true
	}
	result, err := c.call(owner, op, nil)
	if err != nil {
		return "", err
	}
	return wire.Verdict(result.Report), nil
}
