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
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		w.serve(ctx, a.StartedAt)
		stop()
	}()
	encoder, alarm := gob.NewEncoder(out), host.NewAlarm()
	alarm.Run(serving, func() {
		if err = w.report(encoder); err != nil {
			stop()
		}
		alarm.Set(pollEvery)
	})
	if err != nil {
		return err
	}
	return w.report(encoder)
}

// report sends the crew what has been seen since the last time.
func (w *worker) report(crew *gob.Encoder) error {
	w.mu.Lock()
	seen := w.unsent
	w.unsent = make(parcel, 0, len(seen))
	w.mu.Unlock()
	if len(seen) == 0 {
		return nil
	}
	if err := crew.Encode(codec.Append(nil, &seen)); err != nil {
		return fmt.Errorf("the crew has gone: %w", err)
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
				for script := w.newScript(); ctx.Err() == nil; {
					o, newest := script.next()
					w.call(o, host.Elapsed(), newest)
				}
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
//
// A worker has none of Go's timers. Like a server's requests, its alarms come through the poller.
// A timer would add two wake-ups of the scheduler's monitor to each call, and be up to 1 ms late.
func (w *worker) openLoop(ctx context.Context, calls *sync.WaitGroup) {
	slots, script, alarm := make(chan struct{}, maxCalls), w.newScript(), host.NewAlarm()
	meanGap := time.Duration(float64(time.Second) / (w.duty.Rate * float64(len(turn))))
	next := host.Elapsed() + randomGap(meanGap)
	alarm.Run(ctx, func() {
		for ; next <= host.Elapsed() && ctx.Err() == nil; next += randomGap(meanGap) {
			due := next
			o, newest := script.next()
			slots <- struct{}{}
			calls.Go(func() {
				w.call(o, due, newest)
				<-slots
			})
		}
		alarm.Set(next - host.Elapsed())
	})
}

func randomGap(mean time.Duration) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(mean))
}

// A script draws call after call, in turns.
type script struct {
	*Population
	random *rand.Rand
	left   []ledger.Operation // of the present turn
	owner  int
	newest *atomic.Uint64
}

func (w *worker) newScript() *script { return &script{Population: &w.Population, random: newRandom()} }

// next returns a call, and the newest record that its turn has seen.
func (s *script) next() (observation, *atomic.Uint64) {
	if len(s.left) == 0 {
		s.left, s.owner, s.newest = turn[:], s.drawOwner(s.random), new(atomic.Uint64)
	}
	op := s.left[0]
	s.left = s.left[1:]
	o := observation{Call: ledger.Call{Operation: op}, Owner: s.owner}
	switch {
	case op == ledger.Put:
		o.ID = firstDrawnID + ledger.ID(s.random.Uint64N(uint64(firstDrawnID)))
	case op == ledger.Get && s.random.IntN(3) == 0: // what a stale replica would lack
		o.ID = ledger.ID(s.newest.Load())
	case op == ledger.Get:
		o.ID = ledger.ID(s.random.IntN(s.size(s.owner)))
	}
	return o, s.newest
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
