package standin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/io/host"
)

// A crew runs one machine's workers, and judges its share of the owners.
type crew struct {
	access     Access
	workerArgv []string
	fail       context.CancelCauseFunc
	running    sync.WaitGroup

	plan     atomic.Pointer[plan]
	clock    sharedClock
	judge    judge
	mail     []*mailbag // by judge
	children map[int]*child
	client   *client.Client
	scribe   *scribe
	releases [2]*scribe // before the re-key and after

	finished                           atomic.Int64 // a stage
	observed, loaded, erased, readBack atomic.Int64
}

// RunCrew follows the director at an address until the run is over. Other crews
// reach it through the listener. A worker is workerArgv and an Assignment as JSON.
func RunCrew(ctx context.Context, director string, access Access, listener net.Listener, workerArgv []string) error {
	work, fail := context.WithCancelCause(ctx)
	c := &crew{access: access, workerArgv: workerArgv, fail: fail, children: map[int]*child{}}
	server := answering(func(body []byte, _ string) ([]byte, error) {
		var p parcel
		err := codec.Decode(body, &p)
		if err == nil {
			c.judge.receive(p)
		}
		return nil, err
	})
	c.running.Go(func() { _ = server.Serve(listener) }) // until it is closed
	defer func() {
		fail(nil)
		server.Close()
		c.running.Wait()
		if c.client != nil {
			c.client.Close()
		}
	}()

	a := account{Address: listener.Addr().String()}
	for {
		p, err := c.fetchPlan(ctx, director, &a)
		switch {
		case err != nil:
			return err
		case p.Failure != "":
			return errors.New(p.Failure)
		case p.Stage == over:
			return nil
		case c.plan.Load() != nil && c.plan.Load().Seed != p.Seed:
			return errors.New("the director has begun another run; start this crew again")
		}
		c.follow(work, p, &a)
		if err := host.Sleep(ctx, pollEvery); err != nil {
			return err
		}
		if work.Err() != nil {
			a.Failure = context.Cause(work).Error()
		}
	}
}

// fetchPlan gives the director an account, and reads its clock.
func (c *crew) fetchPlan(ctx context.Context, director string, a *account) (*plan, error) {
	body, err := json.Marshal(a)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; {
		sent := host.Elapsed()
		reply, err := post(ctx, director, body)
		received, p := host.Elapsed(), new(plan)
		if err == nil {
			if err = json.Unmarshal(reply, p); err == nil {
				c.clock.observe(p.Now, sent, received)
			}
			return p, err
		}
		if _, refused := errors.AsType[refusal](err); refused || time.Since(began) > patience || host.Sleep(ctx, pollEvery) != nil {
			return nil, fmt.Errorf("asking the director: %w", err)
		}
	}
}

// follow takes one step toward the plan, and brings the account up to date.
func (c *crew) follow(ctx context.Context, p *plan, a *account) {
	if p.Stage == gathering {
		return
	}
	if c.plan.Swap(p) == nil {
		c.begin(ctx, p)
	}
	var alive int
	if a.Serving, alive = c.tendWorkers(ctx, p); p.Stage == draining && alive == 0 {
		c.finished.Store(int64(draining))
	}
	if clock := c.clock.read(); p.Stage == serving {
		a.ClockError = max(a.ClockError, clock.high-clock.low)
	}
	a.Step, a.Finished, a.Verdict, a.Tallies = p.Step, stage(c.finished.Load()), Verdict{}, nil
	a.Observed, a.Loaded, a.Erased, a.ReadBack = c.observed.Load(), c.loaded.Load(), c.erased.Load(), c.readBack.Load()
	c.judge.account(a, p.Stage == reporting)
}

// begin starts what runs beside the workers.
func (c *crew) begin(ctx context.Context, p *plan) {
	for _, address := range p.Judges {
		bag := &mailbag{address: address}
		c.mail = append(c.mail, bag)
		c.running.Go(func() { bag.deliver(ctx) })
	}
	c.running.Go(func() {
		for host.Sleep(ctx, pollEvery) == nil {
			// The plan is as old as the time in it, and says all that was so by then.
			p := c.plan.Load()
			c.judge.catchUp(p.Now-judgeAfter, p)
		}
	})
	c.running.Go(func() {
		if err := c.keepOwners(ctx, p); err != nil {
			c.fail(err)
		}
	})
}

// A mailbag holds the observations for one judge.
type mailbag struct {
	address string
	mu      sync.Mutex
	unsent  parcel
}

func (b *mailbag) add(o *observation) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unsent = append(b.unsent, *o)
}

// deliver sends each parcel until it is taken. To judge one twice does no harm.
func (b *mailbag) deliver(ctx context.Context) {
	for body := []byte(nil); host.Sleep(ctx, pollEvery) == nil; {
		b.mu.Lock()
		if len(body) == 0 && len(b.unsent) > 0 {
			body, b.unsent = codec.Append(body, &b.unsent), b.unsent[:0]
		}
		b.mu.Unlock()
		if len(body) == 0 {
			continue
		}
		if _, err := post(ctx, b.address, body); err == nil {
			body = nil
		}
	}
}
