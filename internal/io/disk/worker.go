package disk

import "sync"

// A worker does one job in the background, one run at a time.
type worker struct {
	work func()

	mu                       sync.Mutex
	running, wanted, stopped bool
	runs                     sync.WaitGroup
}

// wake makes sure that a run begins after this call.
func (w *worker) wake() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wanted = !w.stopped; w.wanted && !w.running {
		w.running = true
		w.runs.Go(func() {
			for w.again() {
				w.work()
			}
		})
	}
}

func (w *worker) again() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running, w.wanted = w.wanted, false
	return w.running
}

// stop waits for the run under way, and lets no other begin.
func (w *worker) stop() {
	w.mu.Lock()
	w.stopped, w.wanted = true, false
	w.mu.Unlock()
	w.runs.Wait()
}
