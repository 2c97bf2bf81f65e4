package server

import (
	"sync"

	"github.com/lanternway/lethe/internal/io/brake"
)

// A crew runs work on goroutines that have run some before. A new one would grow its
// stack several times, which costs as much as a read of the disk.
type crew struct {
	mu   sync.Mutex
	idle []chan func() // the last has rested least
}

const maxIdleCrew = 64

// Go never waits for other work to end.
func (c *crew) Go(work func()) {
	c.mu.Lock()
	last := len(c.idle) - 1
	if last < 0 {
		c.mu.Unlock()
		go c.employ(work)
		return
	}
	next := c.idle[last]
	c.idle = c.idle[:last]
	c.mu.Unlock()
	next <- work
}

func (c *crew) employ(work func()) {
	for next := make(chan func(), 1); ; work = <-next {
		brake.Wait()
		if work(); !c.rest(next) {
			return
		}
	}
}

func (c *crew) rest(next chan func()) (kept bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept = len(c.idle) < maxIdleCrew; kept {
		c.idle = append(c.idle, next)
	}
	return kept
}
