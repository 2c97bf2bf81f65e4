package loop

import (
	"sync"
	"sync/atomic"
)

// An inbox takes wakes without the loop's lock, for which busy workers queue. A node's turn
// wakes a connection for each reply, and would spend most of its time in that queue.
// It is open during turns in the line Own, whose workers are sure to empty it.
type inbox struct {
	mu     sync.Mutex
	turns  int
	tasks  []*Task
	filled atomic.Bool
}

func (b *inbox) count(turns int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turns += turns
}

func (b *inbox) add(t *Task) (open bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if open = b.turns > 0; open {
		b.tasks = append(b.tasks, t)
		b.filled.Store(true)
	}
	return open
}

// empty needs the loop's lock.
func (b *inbox) empty() {
	if !b.filled.Load() {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range b.tasks {
		t.wake()
	}
	clear(b.tasks)
	b.tasks = b.tasks[:0]
	b.filled.Store(false)
}
