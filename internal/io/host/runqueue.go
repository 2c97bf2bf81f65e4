package host

import (
	"fmt"
	"os"
	"sync"
	"time"
)

// A RunQueue watches this process's threads wait for a core. A thread cannot see that for
// itself: a request that it was woken for seems to have only just come.
type RunQueue struct {
	mu     sync.Mutex
	waited time.Duration
	turns  int64
}

// Wait returns the average since the last call, or zero where the kernel does not tell.
func (q *RunQueue) Wait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	waitedBefore, turnsBefore := q.waited, q.turns
	q.waited, q.turns = 0, 0
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var ran, waited, turns int64
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		if _, err := fmt.Sscan(string(text), &ran, &waited, &turns); err == nil { // or it has ended
			q.waited, q.turns = q.waited+time.Duration(waited), q.turns+turns
		}
	}
	if q.turns <= turnsBefore {
		return 0
	}
	return max(q.waited-waitedBefore, 0) / time.Duration(q.turns-turnsBefore)
}
