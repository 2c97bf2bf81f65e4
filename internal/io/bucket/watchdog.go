package bucket

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/backup"
)

// callTimeout is how long a target may keep a call waiting. Callers try again
// themselves, and can say meanwhile what they wait for.
const callTimeout = 30 * time.Second

// maxAbandoned bounds the calls that are left behind, each of which holds a thread.
const maxAbandoned = 500

// A watchdog gives an end to calls that nothing can interrupt, such as those to a hard
// mount whose server is gone. It leaves them behind, so they may take effect later.
type watchdog struct {
	patience  time.Duration
	abandoned atomic.Int32
	hanging   atomic.Bool // the latest call to end was abandoned
	probe     sync.Mutex  // held by the one call that is let through then
}

// run fails once the call has made no progress for too long.
func (w *watchdog) run(call func(progress func()) error) error {
	if w.abandoned.Load() >= maxAbandoned {
		return fmt.Errorf("%d calls to the target have never returned; bring its server back, or restart this node", maxAbandoned)
	}
	if w.hanging.Load() {
		if !w.probe.TryLock() {
			return w.silence()
		}
		defer w.probe.Unlock()
	}
	var err error
	ended, timer := make(chan struct{}), time.NewTimer(w.patience)
	defer timer.Stop()
	go func() {
		defer close(ended)
		err = call(func() { timer.Reset(w.patience) })
	}()
	select {
	case <-ended:
		w.hanging.Store(false)
		return err
	case <-timer.C:
		w.hanging.Store(true)
		w.abandoned.Add(1)
		go func() {
			<-ended
			w.abandoned.Add(-1)
		}()
		return w.silence()
	}
}

func (w *watchdog) silence() error {
	return fmt.Errorf("%w for %v", backup.ErrSilent, w.patience)
}
