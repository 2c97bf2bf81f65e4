package standin

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// The standard turn, as separate calls.
var turn = [...]ledger.Operation{
	ledger.List, ledger.List, ledger.Get, ledger.List, ledger.Put, ledger.List, ledger.Get, ledger.List, ledger.List, ledger.Get,
}

const (
	listLimit = 20
	// Calls under way in one worker: at most, and when it saturates the cluster.
	maxCalls        = 1024
	saturatingCalls = 8
)

// An Assignment is all that a worker is told.
type Assignment struct {
	Duty
	Population
	Nodes     []string
	Echoes    []string
	StartedAt time.Duration // on this machine's elapsed clock
}

// A worker is one reader/writer process.
type worker struct {
	*scribe
	duty   Duty
	client *client.Client

	mu     sync.Mutex
	unsent parcel
}

// Work makes turns until ctx ends, and writes what it sees to out.
func Work(ctx context.Context, a Assignment, access Access, out io.Writer) error {
	w := &worker{duty: a.Duty}
	if a.NewLayout {
		w.scribe = newScribe(a.Population, newLayout)
	} else {
		w.scribe = newScribe(a.Population, oldLayout)
	}
	options := client.Options{Nodes: a.Nodes, Version: a.Version, Process: processName(a.Slot)}
	var err error
	if w.client, err = access.dial(ctx, options); err != nil {
		return err
	}
	defer w.client.Close()

	if len(a.Echoes) > 0 {
		go w.echo(ctx, a.Echoes[rand.IntN(len(a.Echoes))])
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		w.serve(ctx, a.StartedAt)
	}()
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for encoder, last := gob.NewEncoder(out), false; !last; {
		select {
		case <-ticker.C:
		case <-done:
			last = true
		}
		w.mu.Lock()
		seen := w.unsent
		w.unsent = nil
		w.mu.Unlock()
		if len(seen) > 0 {
			if err := encoder.Encode(codec.Append(nil, &seen)); err != nil {
				return fmt.Errorf("the crew has gone: %w", err)
			}
		}
	}
	return nil
}

func processName(slot int) string { return fmt.Sprint("standin-", slot) }

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// serve returns once ctx has ended and no call is under way.
func (w *worker) serve(ctx context.Context, startedAt time.Duration) {
	// The first answer shows that this process has the map and a lease.
	for ctx.Err() == nil {
		if w.call(observation{Call: ledger.Call{Operation: ledger.Get}, Owner: rand.IntN(w.Owners), First: true}, startedAt, new(atomic.Uint64)) {
			break
		}
		_ = host.Sleep(ctx, pollEvery)
	}
	var calls sync.WaitGroup
	switch {
	case w.duty.Saturate:
		for range saturatingCalls {
			calls.Go(func() {
				w.turns(ctx, func(o observation, newest *atomic.Uint64) { w.call(o, host.Elapsed(), newest) })
			})
		}
	case w.duty.Rate > 0:
		w.openLoop(ctx, &calls)
	}
	<-ctx.Done()
	calls.Wait()
}

// openLoop makes calls at random times that wait for no answer. If too many are
// under way a call goes out late, and its latency includes the wait.
func (w *worker) openLoop(ctx context.Context, calls *sync.WaitGroup) {
	slots, timer := make(chan struct{}, maxCalls), time.NewTimer(0)
	meanGap, next := float64(time.Second)/(w.duty.Rate*float64(len(turn))), host.Elapsed()
	w.turns(ctx, func(o observation, newest *atomic.Uint64) {
		next += time.Duration(rand.ExpFloat64() * meanGap)
		due := next
		timer.Reset(due - host.Elapsed())
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		slots <- struct{}{}
		calls.Go(func() {
			w.call(o, due, newest)
			<-slots
		})
	})
}

// turns offers call after call. Those of one turn share the newest record seen.
func (w *worker) turns(ctx context.Context, offer func(o observation, newest *atomic.Uint64)) {
	for random := newRandom(); ctx.Err() == nil; {
		owner, newest := w.drawOwner(random), new(atomic.Uint64)
		for _, op := range turn {
			o := observation{Call: ledger.Call{Operation: op}, Owner: owner}
			switch {
			case op == ledger.Put:
				o.ID = firstDrawnID + ledger.ID(random.Uint64N(uint64(firstDrawnID)))
			case op == ledger.Get && random.IntN(3) == 0: // what a stale replica would lack
				o.ID = ledger.ID(newest.Load())
			case op == ledger.Get:
				o.ID = ledger.ID(random.IntN(w.size(owner)))
			}
			if ctx.Err() == nil {
				offer(o, newest)
			}
		}
	}
}

// call makes one call to its end, and reports whether it was answered.
func (w *worker) call(o observation, due time.Duration, newest *atomic.Uint64) bool {
	ctx := context.Background()
	o.Version, o.Sent = w.duty.Version, host.Elapsed()
	switch o.Operation {
	case ledger.List:
		page, err := w.client.List(ctx, client.ListRequest{Owner: w.ownerName(o.Owner), Namespace: w.covering(), Limit: listLimit})
		if o.end(page.Validity, err) {
			w.note(&o, page.Memories...)
			o.More = page.Cursor != ""
		}
	case ledger.Get:
		names := w.layoutOf(o.ID)
		got, err := w.client.Get(ctx, client.GetRequest{Owner: w.ownerName(o.Owner), Namespace: names.namespace, Key: names.key(o.ID)})
		if o.end(got.Validity, err) && got.Memory != nil {
			w.note(&o, *got.Memory)
		}
	case ledger.Put:
		written, err := w.client.Put(ctx, w.put(o.Owner, o.ID))
		if o.end(client.Validity{}, err) {
			o.Shown = []ledger.Sighting{{ID: o.ID, Revision: written.Revision}}
		}
		o.ValidUntil = o.Sent
	}
	if o.Latency = o.Ended - due; o.Operation != ledger.Get && len(o.Shown) > 0 {
		newest.Store(uint64(o.Shown[0].ID))
	}
	w.tell(&o)
	return o.Code == ""
}

func (w *worker) tell(o *observation) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unsent = append(w.unsent, *o)
}
