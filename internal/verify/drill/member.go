package drill

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
)

// A member is a worker process as the drill sees it.
type member struct {
	assignment
	process *os.Process
	gone    chan struct{} // closed once it has exited and all its calls are in the ledger

	mu      sync.Mutex
	order   order
	ordered chan struct{} // wakes the goroutine that sends the order

	obeyed    atomic.Int64
	holding   atomic.Bool
	dismissed atomic.Bool
}

// hire starts a worker, which idles until its first order. If it exits without
// having been dismissed, that ends the drill.
func (d *drill) hire(job assignment) (*member, error) {
	cmd := exec.Command(job.binary, WorkerCommand)
	cmd.Stderr = d.workerLog
	// In a group of its own it misses the terminal's interrupt, and if it is
	// stopped when the drill dies, the system wakes it and hangs up on it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, fmt.Errorf("starting a reader/writer: %w", err)
	}
	m := &member{assignment: job, process: cmd.Process, gone: make(chan struct{}), ordered: make(chan struct{}, 1)}
	go m.send(in)
	go func() {
		defer close(m.gone)
		m.listen(out, d.ledger)
		if err := cmd.Wait(); !m.dismissed.Load() {
			d.abort(fmt.Errorf("%s ended by itself (%w); see %s", m.Name, err, d.workerLog.Name()))
		}
	}()
	return m, nil
}

// send runs apart from the drill, since a paused worker reads nothing.
func (m *member) send(in io.WriteCloser) {
	defer in.Close()
	orders := json.NewEncoder(in)
	for err := orders.Encode(m.assignment); err == nil && !m.dismissed.Load(); {
		select {
		case <-m.gone:
			return
		case <-m.ordered:
			m.mu.Lock()
			latest := m.order
			m.mu.Unlock()
			err = orders.Encode(latest)
		}
	}
}

// listen records the worker's calls. The writes that it began and never finished
// go into the ledger with their outcome unknown.
func (m *member) listen(out io.Reader, ledger *ledger) {
	unfinished := map[int]check.Call{}
	for lines := json.NewDecoder(bufio.NewReader(out)); ; {
		var n news
		err := lines.Decode(&n)
		if n.Call != nil {
			n.Call.StoreVersion = m.storeVersion
		}
		switch {
		case err != nil: // the end, or a line that a kill cut short
			for _, call := range unfinished {
				if !slices.ContainsFunc(call.Ops, func(op check.Op) bool { return op.Kind.Writes() }) {
					call.End, call.Err = ledger.clock.now(), memory.Unavailable // a dead worker's read renews nothing much later
				}
				ledger.addCall(call)
			}
			return
		case n.Call != nil && n.Call.End == check.Never:
			unfinished[n.Serial] = *n.Call
		case n.Call != nil:
			delete(unfinished, n.Serial)
			ledger.addCall(*n.Call)
		case n.Holding:
			m.holding.Store(true)
		default:
			m.obeyed.Store(int64(n.Obeyed))
		}
	}
}

// command changes the worker's order. The function it returns says whether the
// worker has yet to obey.
func (m *member) command(change func(*order)) (pending func() error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.order)
	m.order.Serial++
	serial := int64(m.order.Serial)
	select {
	case m.ordered <- struct{}{}:
	default:
	}
	return func() error {
		if m.obeyed.Load() < serial {
			return errors.New("it has not answered")
		}
		return nil
	}
}

func (m *member) ping() (pending func() error) { return m.command(func(*order) {}) }

// holdReply returns once the worker has a reply that it has not handed on.
func (m *member) holdReply(ctx context.Context) error {
	m.holding.Store(false)
	m.command(func(o *order) { o.Hold = true })
	return await(ctx, m.Name+" to hold a reply", func() error {
		if !m.holding.Load() {
			return errors.New("it has none")
		}
		return nil
	})
}

// pause freezes the worker, and makes sure that it has stopped answering.
func (m *member) pause(ctx context.Context) error {
	if err := cmp.Or(m.process.Signal(syscall.SIGSTOP), host.Sleep(ctx, silence)); err != nil {
		return err
	}
	pending := m.ping()
	if err := host.Sleep(ctx, silence); err != nil || pending() != nil {
		return err
	}
	return noEffect(m.Name + " answered while it was paused")
}

func (m *member) resume() error {
	m.command(func(o *order) { o.Hold = false })
	return m.process.Signal(syscall.SIGCONT)
}

// retire lets the worker finish its calls and release its lease.
func (m *member) retire(ctx context.Context) error {
	m.dismissed.Store(true)
	m.ping()
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("stalled: %s took over %s to stop", m.Name, patience))
	defer cancel()
	select {
	case <-m.gone:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (m *member) kill() {
	m.dismissed.Store(true)
	_ = m.process.Kill() // it may have exited
	<-m.gone
}
