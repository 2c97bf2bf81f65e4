package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// Workers are other processes on this machine that make the turns. Each takes any
// owner, and checks the names and values that it is shown. It sends the rest of
// each call here, where it is judged against the calls of all.

const (
	sendEvery  = 250 * time.Millisecond
	judgeAfter = 4 * sendEvery // by when the earlier calls of other workers have come
)

// A briefing is a worker's first message. Loads follow.
type briefing struct {
	Data
	Origin  time.Time // on the wall clock, which is all that processes share
	Process int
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
	var mu sync.Mutex
	var arrived [][]byte
	var workers errgroup.Group
	total := outcome{Tally: newTally()}
	for i, w := range b.workers {
		workers.Go(func() error {
			for err := w.orders.Encode(load); ; {
				var news bulletin
				if err = cmp.Or(err, w.bulletins.Decode(&news)); err != nil {
					return fmt.Errorf("worker %d has gone: %w", i, err)
				}
				mu.Lock()
				arrived = append(arrived, news.Calls)
				if o := news.Outcome; o != nil {
					total.Tally.merge(o.Tally)
					total.Took, total.CPUSeconds = max(total.Took, o.Took), total.CPUSeconds+o.CPUSeconds
					b.faults.add(news.Failures...)
				}
				if mu.Unlock(); news.Outcome != nil {
					return nil
				}
			}
		})
	}
	ended := make(chan error)
	go func() { ended <- workers.Wait() }()
	var waiting []observation
	var err error
	for by := ledger.LongAgo; by != ledger.Never; {
		select {
		case <-time.After(sendEvery):
			by = b.data.now() - judgeAfter
		case err = <-ended:
			by = ledger.Never
		}
		mu.Lock()
		calls := arrived
		arrived = nil
		mu.Unlock()
		waiting = b.judgeDue(waiting, calls, by)
	}
	return total, err
}

func (b *Bench) judgeDue(waiting []observation, arrived [][]byte, by ledger.Moment) []observation {
	if b.judge == nil {
		return nil
	}
	for _, calls := range arrived {
		for c := codec.Decoder(calls); len(c.Buffer()) > 0; {
			waiting = append(waiting, observation{})
			waiting[len(waiting)-1].code(&c)
		}
	}
	due, rest := ledger.Due(waiting, by)
	for _, o := range due {
		b.judge.observe(o.in, &o.Call)
	}
	return rest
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
	d := &driver{data: newData(brief.Data, brief.Origin), store: store, process: brief.Process, sleep: sleep}
	d.observe = func(c collection, call *ledger.Call) {
		mu.Lock()
		defer mu.Unlock()
		(&observation{*call, c}).code(&unsent)
	}
	for {
		var load Load
		if err := orders.Decode(&load); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		done := make(chan outcome)
		d.faults = new(faults)
		go func() { done <- d.measure(ctx, load) }()
		for news := (bulletin{}); news.Outcome == nil; {
			select {
			case <-time.After(sendEvery):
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
