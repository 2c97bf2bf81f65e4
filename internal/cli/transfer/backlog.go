package transfer

import "sync"

// A backlog is the lines that have been read, by owner. Owners take turns, and each is with one
// worker at a time. So the longer the queue, the larger the batches, and a trickle of input is not kept waiting.
type backlog struct {
	mu      sync.Mutex
	changed sync.Cond
	lines   map[string][]*input // has each owner that is in the queue, or with a worker
	queue   []string
	closed  bool
}

func newBacklog() *backlog {
	b := &backlog{lines: map[string][]*input{}}
	b.changed.L = &b.mu
	return b
}

func (b *backlog) add(line *input) {
	b.mu.Lock()
	defer b.mu.Unlock()
	lines, known := b.lines[line.owner]
	if b.lines[line.owner] = append(lines, line); !known {
		b.enqueue(line.owner)
	}
}

func (b *backlog) enqueue(owner string) {
	b.queue = append(b.queue, owner)
	b.changed.Signal()
}

func (b *backlog) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	b.changed.Broadcast()
}

// next waits for an owner's turn, and returns its lines, or nil at the end.
func (b *backlog) next() []*input {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.queue) == 0 {
		if b.closed {
			return nil
		}
		b.changed.Wait()
	}
	owner := b.queue[0]
	lines := b.lines[owner]
	b.queue, b.lines[owner] = b.queue[1:], nil
	return lines
}

// more returns what has come during an owner's turn, if that fills a batch.
func (b *backlog) more(owner string) (lines []*input) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if waiting := b.lines[owner]; len(waiting) > 0 && len(nextBatch(waiting, batchLines)) < len(waiting) {
		lines, b.lines[owner] = waiting, nil
	}
	return lines
}

// done ends an owner's turn.
func (b *backlog) done(owner string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.lines[owner]) > 0 {
		b.enqueue(owner)
	} else {
		delete(b.lines, owner)
	}
}
