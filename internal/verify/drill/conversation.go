package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// keepThreads has the workers to come hold conversations, until the function that it returns is called.
// Those are judged apart from the history, so they are for rounds in which no write may be lost.
func (f *fleet) keepThreads() (stop func()) {
	f.converses.Store(true)
	return func() { f.converses.Store(false) }
}

// converse keeps one thread after another, each of a new owner, beside the worker's other calls.
func (w *worker) converse(ctx context.Context, p *workload.Process) {
	for n := 0; host.Sleep(ctx, time.Second/4) == nil; n++ {
		if w.order.Load() == nil {
			continue
		}
		t := &talker{ctx: ctx, worker: w, values: map[uint64][]byte{}}
		w.tell(news{Conversation: p.Converse(fmt.Sprintf("talker-%s-%d.", p.Name, n), t)})
		_, _ = t.Send(t.owner, []wire.Op{{Kind: wire.EraseOwner}}) // only so that a long run's re-keys stay small
	}
}

// A talker is a workload.Talker on a worker's route.
type talker struct {
	ctx    context.Context
	worker *worker
	owner  string            // of the last call
	values map[uint64][]byte // that it has put, by the hashes that a route returns
}

func (t *talker) Releases() *workload.Releases { return &t.worker.order.Load().Releases }

func (t *talker) Now() check.Time { return t.worker.clock.now() }

func (t *talker) Pause(d time.Duration) { _ = host.Sleep(t.ctx, d) }

func (t *talker) Send(owner string, ops []wire.Op) ([]wire.Result, error) {
	t.owner = owner
	for _, op := range ops {
		t.values[check.RowOf(memory.Name{}, op.Value, 0, 0).Value] = op.Value
	}
	ctx, cancel := context.WithTimeout(t.ctx, callTimeout)
	defer cancel()
	recorded, err := t.worker.route.send(ctx, &workload.Call{Owner: owner, Ops: ops}, func() {})
	results := make([]wire.Result, len(recorded))
	for i, r := range recorded {
		results[i].ExpiresAt, results[i].Cursor = memory.Time(r.ExpiresAt), r.Cursor
		for _, row := range r.Rows {
			results[i].Records.Add(&memory.Record{Value: t.values[row.Value], ExpiresAt: memory.Time(row.ExpiresAt)})
		}
	}
	return results, err
}
