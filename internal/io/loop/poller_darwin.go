package loop

import (
	"errors"
	"time"
)

// A poller watches no descriptors here, so each connection keeps its goroutine.
type poller struct{ roused chan struct{} }

func newPoller() (*poller, error) { return &poller{make(chan struct{}, 1)}, nil }

func (*poller) add(int, int32, bool) error         { return errors.ErrUnsupported }
func (*poller) remove(int)                         {}
func (*poller) deliver(func(int32, int32, Events)) {}
func (*poller) close() error                       { return nil }

func (*poller) look()                 {}
func (*poller) veryBusy() bool        { return false }
func (*poller) nap(time.Duration)     {}
func (p *poller) sleep(time.Duration) { <-p.roused }

func (p *poller) rouse() {
	select {
	case p.roused <- struct{}{}:
	default:
	}
}

// threadID is the same for all, so BeforeWait replaces any worker that may wait.
func threadID() int { return 1 }
