package transport

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Another worker joins when a connection would wait longer than this for its turn.
	longestWait = 200 * time.Microsecond
	// A worker whose turn has lasted a whole stallAfter is replaced. Each look wakes two threads.
	stallAfter = 100 * time.Millisecond
	// A worker that never sleeps lets other goroutines run this often.
	yieldEvery = time.Millisecond
)

// A loop serves callers' connections on as few threads as keep up with them. Go's own
// poller wakes a thread for each connection that is ready, which costs more than its read.
//
// One worker waits for all sockets, and then takes their turns. A worker that must wait
// for anything else is dismissed: it stays with its connection, and a new one goes on.
type loop struct {
	poller *poller
	// A few goroutines await hire here. A new one would have to grow its stack.
	spare  chan *worker
	spares atomic.Int32
	width  int // the most workers; a core is left for peers' mail and the node

	mu       sync.Mutex
	ports    map[int32]*polledPort // by descriptor
	ready    []*polledPort         // from first on, they await a turn
	first    int
	again    []*polledPort // have had a turn, and get another after the next poll
	turnTime time.Duration // a moving average
	workers  []*worker
	polling  *worker
	stalled  int // workers that were replaced, and are still in their turn
	watch    *time.Timer
	watching bool
	closed   bool
}

// A worker is a goroutine that takes turns for a loop, whose lock guards it.
type worker struct {
	loop               *loop
	turns, seen        uint64 // taken so far, and by the watch's last look
	dismissed, stalled bool
	yieldedAt          time.Time
}

// newLoop returns nil if the system refuses it a poller.
func newLoop() *loop {
	p, err := newPoller()
	if err != nil {
		return nil
	}
	l := &loop{poller: p, spare: make(chan *worker), width: max(runtime.GOMAXPROCS(0)-1, 1), ports: map[int32]*polledPort{}}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watch, l.watching = time.AfterFunc(stallAfter, l.replaceStalled), true
	l.hire()
	return l
}

// adopt takes a connection over, if it can. The caller's goroutine takes the first turn.
func (l *loop) adopt(a *answerer) bool {
	if l == nil {
		return false
	}
	p := newPolledPort(l, a)
	if a.socket.moveTo(func(socket syscall.RawConn) (port, error) { return p, p.open(socket) }) != nil {
		return false
	}
	p.serveAlone(unfinished)
	return true
}

// close follows that of the last connection.
func (l *loop) close() {
	if l == nil {
		return
	}
	l.mu.Lock()
	closed := l.closed
	l.closed = true
	l.mu.Unlock()
	if !closed {
		l.poller.close()
		close(l.spare)
	}
}

func (l *loop) hire() {
	w := &worker{loop: l, yieldedAt: time.Now()}
	l.workers = append(l.workers, w)
	select {
	case l.spare <- w:
	default:
		go l.work(w)
	}
}

func (l *loop) work(w *worker) {
	for w != nil {
		w.run()
		if w = nil; int(l.spares.Add(1)) <= l.width {
			w = <-l.spare
		}
		l.spares.Add(-1)
	}
}

func (w *worker) run() {
	l := w.loop
	l.mu.Lock()
	for p := w.next(); p != nil; p = w.next() {
		l.mu.Unlock()
		began := time.Now()
		left := p.takeTurn(w)
		took := time.Since(began)
		l.mu.Lock()
		if w.dismissed {
			if w.stalled {
				l.stalled--
			}
			l.mu.Unlock()
			p.serveAlone(left)
			return
		}
		if l.turnTime += (min(took, 4*longestWait) - l.turnTime) / 16; left == broken {
			go p.answerer.close()
		} else if !p.rest(left) {
			l.again = append(l.again, p)
		}
	}
	l.remove(w)
	l.mu.Unlock()
}

// next returns the connection whose turn it is, or nil if the worker is not needed.
func (w *worker) next() *polledPort {
	l := w.loop
	for l.first == len(l.ready) {
		switch l.ready, l.first = l.ready[:0], 0; {
		case l.closed, l.polling != nil && len(l.again) == 0:
			return nil
		case l.polling == nil:
			w.poll()
		}
		l.ready = append(l.ready, l.again...)
		clear(l.again)
		l.again = l.again[:0]
	}
	p := l.ready[l.first]
	l.ready[l.first] = nil
	if l.first++; len(l.workers) < l.width && l.turnTime*time.Duration(l.backlog()) > longestWait*time.Duration(len(l.workers)) {
		l.hire()
	}
	if w.turns++; !l.watching {
		l.watching = true
		l.watch.Reset(stallAfter)
	}
	return p
}

func (l *loop) backlog() int { return len(l.ready) - l.first + len(l.again) }

// poll queues the connections that have something to read. It waits for one, without the lock,
// unless there is work already.
func (w *worker) poll() {
	l := w.loop
	wait := len(l.again) == 0
	l.polling = w
	l.mu.Unlock()
	events, slept := l.poller.poll(wait)
	if now := time.Now(); slept {
		w.yieldedAt = now
	} else if now.Sub(w.yieldedAt) > yieldEvery {
		w.yieldedAt = now
		runtime.Gosched()
	}
	l.mu.Lock()
	l.polling = nil
	for _, event := range events {
		if p := l.ports[event.Fd]; p != nil && p.note(event.Events) {
			l.ready = append(l.ready, p)
		}
	}
}

// dismiss comes before the worker waits for anything in a turn.
func (w *worker) dismiss() {
	w.loop.mu.Lock()
	defer w.loop.mu.Unlock()
	w.loop.replace(w)
}

func (l *loop) replace(w *worker) {
	if !w.dismissed {
		if l.remove(w); l.polling == nil || l.backlog() > 0 {
			l.hire()
		}
	}
}

func (l *loop) remove(w *worker) {
	w.dismissed = true
	l.workers = slices.DeleteFunc(l.workers, func(other *worker) bool { return other == w })
}

// replaceStalled keeps a handler that waits without saying so, as for a lock, from
// holding up all connections. It runs only while the loop has work.
func (l *loop) replaceStalled() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watching = false
	for _, w := range slices.Clone(l.workers) {
		moved := w.turns != w.seen
		w.seen, l.watching = w.turns, l.watching || moved || w != l.polling
		if !moved && w != l.polling && w.turns > 0 && l.stalled < turnsPerCore*l.width {
			w.stalled = true
			l.stalled++
			l.replace(w)
		}
	}
	if l.watching {
		l.watch.Reset(stallAfter)
	}
}
