package standin

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/io/host"
)

// A child is a worker, as its crew sees it.
type child struct {
	duty     Duty
	process  *os.Process
	state    stragglerState
	serving  atomic.Bool
	paused   atomic.Bool // now or ever
	stopping atomic.Bool
	exited   atomic.Bool
}

// tendWorkers moves this crew's workers toward the plan. It returns how many
// serve as planned, and how many are alive.
func (c *crew) tendWorkers(ctx context.Context, p *plan) (asPlanned, alive int) {
	for slot := p.Crew; slot < p.Processes; slot += p.Crews {
		w, duty := c.children[slot], p.duty(slot)
		switch {
		case (w == nil || w.exited.Load()) && p.Stage != serving:
			continue
		case w == nil || w.exited.Load():
			c.children[slot] = c.startWorker(ctx, p, duty)
		case w.duty != duty || p.Stage != serving:
			if !w.stopping.Swap(true) {
				w.signal(syscall.SIGTERM)
			}
		case w.serving.Load():
			asPlanned++
			if slot == p.stragglerSlot() {
				w.straggle(p.Straggler)
			}
		}
		alive++
	}
	return asPlanned, alive
}

// signal ignores the failure to reach a process that has gone, which its reader reports.
func (w *child) signal(s os.Signal) { _ = w.process.Signal(s) }

func (w *child) straggle(state stragglerState) {
	if state == w.state {
		return
	}
	if w.state = state; state == paused {
		w.paused.Store(true)
		w.signal(syscall.SIGSTOP)
	} else {
		w.signal(syscall.SIGCONT)
	}
}

// startWorker runs this same binary again. It is killed when ctx ends.
func (c *crew) startWorker(ctx context.Context, p *plan, duty Duty) *child {
	assignment, _ := json.Marshal(Assignment{duty, p.Population, p.Nodes, p.Echoes, host.Elapsed()}) // it has no type that could fail
	cmd := exec.CommandContext(ctx, c.workerArgv[0], slices.Concat(c.workerArgv[1:], []string{string(assignment)})...)
	// Many workers share a machine, and each has little to do.
	cmd.Env, cmd.Stderr = slices.Concat(os.Environ(), c.access.environment(), []string{"GOMAXPROCS=1"}), os.Stderr
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		c.fail(fmt.Errorf("starting a worker: %w", err))
		return nil
	}
	w := &child{duty: duty, process: cmd.Process}
	c.running.Go(func() {
		c.listenTo(w, out)
		if err := cmd.Wait(); !w.stopping.Load() || err != nil && w.serving.Load() {
			c.fail(fmt.Errorf("worker %d ended by itself: %s", duty.Slot, cmd.ProcessState))
		}
		w.exited.Store(true)
	})
	return w
}

// listenTo passes on a worker's observations until it ends.
func (c *crew) listenTo(w *child, out io.Reader) {
	for decoder := gob.NewDecoder(out); ; {
		var data []byte
		var seen parcel
		if decoder.Decode(&data) != nil || codec.Decode(data, &seen) != nil {
			return
		}
		clock := c.clock.read()
		for i := range seen {
			o := &seen[i]
			o.convert(clock)
			o.Crew, o.Straggler = c.plan.Load().Crew, w.paused.Load()
			if o.Echo {
				c.judge.echoed(o, c.plan.Load())
				continue
			}
			c.observed.Add(1)
			c.mail[o.Owner%len(c.mail)].add(o)
			if o.Code == "" {
				w.serving.Store(true)
			}
		}
	}
}
