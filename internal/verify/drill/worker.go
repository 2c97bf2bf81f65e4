package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
)

// A worker is a reader/writer process. It reads JSON from its standard input, an
// assignment and then orders, and writes news to its standard output. When its
// input ends it finishes its calls, releases its lease and exits. In an upgrade
// some workers are the old binary's, so this JSON may only gain fields.

// WorkerCommand is the hidden command of the lethe binary that calls Work.
const WorkerCommand = "drill-worker"

type assignment struct {
	Name     string
	Version  memory.Version
	Clock    clock
	Nodes    []string
	Gateway  string  // if set, calls go through it
	Rate     float64 // calls a second
	Workload workload.Config
	Input    []workload.Record

	binary       string
	storeVersion memory.Version // of the old binary, if it runs that; its gateway is rolled with it
}

// An order replaces the one before it.
type order struct {
	Serial   int
	Releases workload.Releases
	Hold     bool // keep each read's reply in hand until the next order
}

type news struct {
	Obeyed  int         `json:",omitempty"` // the serial of an order
	Holding bool        `json:",omitempty"`
	Serial  int         `json:",omitempty"` // of Call
	Call    *check.Call `json:",omitempty"`
}

// maxInFlight bounds a worker's calls. It is high so that calls stuck on one shard
// leave room for the others.
const maxInFlight = 128

type worker struct {
	caller
	order atomic.Pointer[order]

	outMu sync.Mutex
	out   *json.Encoder
}

// Work is the whole life of a worker process.
func Work(ctx context.Context, in io.Reader, out io.Writer) error {
	orders := json.NewDecoder(in)
	var job assignment
	if err := orders.Decode(&job); err != nil {
		return fmt.Errorf("no assignment; only `lethe drill` starts this command: %w", err)
	}
	route, err := job.connect(ctx)
	if err != nil {
		return err
	}
	defer route.close()

	job.Workload.Input = job.Input
	w := &worker{out: json.NewEncoder(out)}
	w.clock, w.route, w.process = job.Clock, route, workload.New(job.Workload).Process(job.Name, job.Version)
	w.process.Derives, w.process.Renews, w.process.Guards = true, true, true
	w.record = func(serial int, call check.Call) { w.tell(news{Serial: serial, Call: &call}) }

	employed, dismiss := context.WithCancel(ctx)
	w.inHand = func() { w.hold(employed) }
	go func() {
		defer dismiss()
		for next := new(order); orders.Decode(next) == nil; next = new(order) {
			w.order.Store(next)
			w.tell(news{Obeyed: next.Serial})
		}
	}()

	var calls errgroup.Group
	calls.SetLimit(maxInFlight)
	pace := time.NewTicker(max(time.Duration(float64(time.Second)/job.Rate), time.Microsecond))
	for {
		select {
		case <-employed.Done():
			return calls.Wait()
		case <-pace.C:
			if w.order.Load() != nil {
				calls.TryGo(func() error { w.do(ctx, w.next); return nil })
			}
		}
	}
}

func (job *assignment) connect(ctx context.Context) (route, error) {
	if job.Gateway != "" {
		gateway, err := remote.New(remote.Options{Endpoint: job.Gateway, Version: job.Version, Process: job.Name})
		return overHTTP{gateway}, err
	}
	c, err := dial(ctx, client.Options{Nodes: job.Nodes, Version: job.Version, Process: job.Name})
	return direct{client: c}, err
}

func (w *worker) next(p *workload.Process) *workload.Call {
	return p.Next(&w.order.Load().Releases, w.clock.now())
}

func (w *worker) hold(ctx context.Context) {
	if w.order.Load().Hold {
		w.tell(news{Holding: true})
	}
	for w.order.Load().Hold {
		if host.Sleep(ctx, pollEvery) != nil {
			return
		}
	}
}

// tell writes without a buffer: what has been told outlives the process.
func (w *worker) tell(n news) {
	w.outMu.Lock()
	defer w.outMu.Unlock()
	_ = w.out.Encode(n) // it fails only once the drill has gone, which ends the input too
}
