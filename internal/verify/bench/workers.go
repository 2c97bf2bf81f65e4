package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// Workers are other processes on this machine that make the turns. Each takes any
// owner, and checks the names and values that it is shown. It sends the rest of
// each call here, where it is judged against the calls of all.

// bulletinBytes of calls are sent at a time. It fits in a pipe, and sending by the
// clock would wake idle workers at the store's expense.
const bulletinBytes = 32 << 10

// A briefing is a worker's first message. Orders follow.
type briefing struct {
	Data
	Origin  time.Time // on the wall clock, which is all that processes share
	Process int
}

// An order is a worker's share of a load.
type order struct {
	Load
	Older [][]ledger.ID
}

// A bulletin is a worker's calls since the last. The one that ends a load has its outcome.
type bulletin struct {
	Calls    []byte
	Outcome  *outcome
	Failures []Failure
}

type observation struct {
	ledger.Call
	in collection
}

func (o *observation) code(c *codec.Coder) {
	o.Encode(c)
	codec.Int(c, &o.in)
}

type worker struct {
	orders    *gob.Encoder
	bulletins *gob.Decoder
}

// AddWorker takes the ends of two pipes to a process that runs Work.
func (b *Bench) AddWorker(to io.Writer, from io.Reader) error {
	if len(b.workers) == maxProcesses {
		return fmt.Errorf("there can be at most %d workers", maxProcesses)
	}
	w := &worker{gob.NewEncoder(to), gob.NewDecoder(from)}
	b.workers = append(b.workers, w)
	return w.orders.Encode(briefing{b.Data, b.data.origin, len(b.workers) - 1})
}

// measureWorkers shares a load equally among the workers.
func (b *Bench) measureWorkers(load Load) (outcome, error) {
	load.Rate /= float64(len(b.workers))
	load.Concurrency = (load.Concurrency + len(b.workers) - 1) / len(b.workers)
	orders, news := make([]order, len(b.workers)), make([][]bulletin, len(b.workers))
	for i := range orders {
		orders[i] = order{load, b.judge.older(i, len(b.workers))}
	}
	var workers errgroup.Group
	for i, w := range b.workers {
		workers.Go(func() (err error) {
			if news[i], err = w.carryOut(orders[i]); err != nil {
				return fmt.Errorf("worker %d has gone: %w", i, err)
			}
			return nil
		})
	}
	total := outcome{Tally: newTally()}
	if err := workers.Wait(); err != nil {
		return total, err
	}
	all := slices.Concat(news...)
	for _, news := range all {
		if o := news.Outcome; o != nil {
			total.Tally.merge(o.Tally)
			total.Took, total.CPUSeconds = max(total.Took, o.Took), total.CPUSeconds+o.CPUSeconds
			b.faults.add(news.Failures...)
		}
	}
	b.unread = append(b.unread, all...)
	return total, nil
}

func (w *worker) carryOut(o order) (news []bulletin, err error) {
	for err = w.orders.Encode(o); err == nil && (len(news) == 0 || news[len(news)-1].Outcome == nil); {
		news = append(news, bulletin{})
		err = w.bulletins.Decode(&news[len(news)-1])
	}
	return news, err
}

// judgeWorkers judges the calls that workers have sent. It waits until the clocks
// have been read, since servers go on working meanwhile.
func (b *Bench) judgeWorkers() {
	news := b.unread
	if b.unread = nil; b.unjudged() {
		return
	}
	var calls []observation
	for _, bulletin := range news {
		for c := codec.Decoder(bulletin.Calls); len(c.Buffer()) > 0; {
			calls = append(calls, observation{})
			calls[len(calls)-1].code(&c)
		}
	}
	inOrder, _ := ledger.Due(calls, ledger.Never)
	for _, o := range inOrder {
		b.judge.observe(o.in, &o.Call)
	}
}

// Work is a worker process. It makes turns as the Bench asks, until its input ends.
// Go's own timers can be a millisecond late, so it sleeps with the given function.
func Work(ctx context.Context, dial func(Data) (Store, error), sleep func(time.Duration), in io.Reader, out io.Writer) error {
	var brief briefing
	orders, bulletins := gob.NewDecoder(in), gob.NewEncoder(out)
	if err := orders.Decode(&brief); err != nil {
		return err
	}
	store, err := dial(brief.Data)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var unsent codec.Coder
	var spare []byte
	full := make(chan struct{}, 1)
	d := &driver{data: newData(brief.Data, brief.Origin), store: store, process: brief.Process, sleep: sleep}
	d.observe = func(c collection, call *ledger.Call) {
		mu.Lock()
		defer mu.Unlock()
		(&observation{*call, c}).code(&unsent)
		if len(unsent.Buffer()) >= bulletinBytes && len(full) == 0 {
			full <- struct{}{}
		}
	}
	for {
		var next order
		if err := orders.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		done := make(chan outcome)
		d.faults, d.older = new(faults), next.Older
		go func() { done <- d.measure(ctx, next.Load) }()
		for news := (bulletin{}); news.Outcome == nil; {
			select {
			case <-full:
			case o := <-done:
				news.Outcome, news.Failures = &o, d.faults.failures
			}
			mu.Lock()
			news.Calls, unsent = unsent.Buffer(), codec.Encoder(spare[:0])
			mu.Unlock()
			if err := bulletins.Encode(news); err != nil {
				return err
			}
			spare = news.Calls
		}
	}
}
