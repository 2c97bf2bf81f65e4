package read

import (
	"sync"
	"time"
)

// lanes runs a bounded number of jobs at a time, and has the owners that wait
// take turns. It is safe for concurrent use.
type lanes struct {
	host  Host
	width int
	// A job is refused while its owner's first has waited this long, or any
	// owner has for its turn.
	patience time.Duration

	mu      sync.Mutex
	running int
	lines   map[string]*line // by owner, while it has a job
	turns   []*line          // those whose first job needs only a free lane
}

// A line is the jobs of one owner.
type line struct {
	owner   string
	running int
	waiting []job
	hasTurn bool
	since   time.Duration // when it joined the turns
}

// A job must leave its line when it is done.
type job struct {
	since time.Duration
	run   func(*line)
}

// maxLine keeps one owner's burst from taking up all that a node may hold.
const maxLine = 1024

func newLanes(host Host, width int, patience time.Duration) *lanes {
	return &lanes{host: host, width: max(width, 1), patience: patience, lines: map[string]*line{}}
}

// queue has a job run off the loop, unless it would wait too long.
func (l *lanes) queue(owner string, now time.Duration, run func(*line)) (admitted bool) {
	if l.backedUp(owner, now) {
		return false
	}
	l.add(owner, now, run)
	return true
}

func (l *lanes) backedUp(owner string, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	in := l.lines[owner]
	return len(l.turns) > 0 && now-l.turns[0].since > l.patience ||
		in != nil && len(in.waiting) > 0 && (len(in.waiting) >= maxLine || now-in.waiting[0].since > l.patience)
}

func (l *lanes) add(owner string, now time.Duration, run func(*line)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	in := l.lineOf(owner)
	in.waiting = append(in.waiting, job{now, run})
	l.advance(in, now)
}

// enter takes a lane for a job that is running already, or returns nil if it
// would have to wait.
func (l *lanes) enter(owner string) *line {
	l.mu.Lock()
	defer l.mu.Unlock()
	if in := l.lines[owner]; l.running == l.width || in != nil && !l.mayRunMore(in) {
		return nil
	}
	in := l.lineOf(owner)
	l.running++
	in.running++
	return in
}

// othersWait reports whether another owner needs only a free lane.
func (l *lanes) othersWait(in *line) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.turns) > 1 || len(l.turns) == 1 && l.turns[0] != in
}

func (l *lanes) leave(in *line, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running--
	if in.running--; in.running == 0 && len(in.waiting) == 0 {
		delete(l.lines, in.owner)
	}
	l.advance(in, now)
}

func (l *lanes) lineOf(owner string) *line {
	if l.lines[owner] == nil {
		l.lines[owner] = &line{owner: owner}
	}
	return l.lines[owner]
}

// mayRunMore leaves half the lanes to other owners.
func (l *lanes) mayRunMore(in *line) bool { return 2*in.running < l.width }

// advance fills the free lanes after a line has changed.
func (l *lanes) advance(in *line, now time.Duration) {
	for l.offerTurn(in, now); l.running < l.width && len(l.turns) > 0; {
		in := l.turns[0]
		l.turns[0], l.turns = nil, l.turns[1:]
		run := in.waiting[0].run
		in.waiting[0], in.waiting, in.hasTurn = job{}, in.waiting[1:], false
		l.running++
		in.running++
		l.host.Go(func() { run(in) })
		l.offerTurn(in, now)
	}
}

func (l *lanes) offerTurn(in *line, now time.Duration) {
	if !in.hasTurn && len(in.waiting) > 0 && l.mayRunMore(in) {
		in.hasTurn, in.since, l.turns = true, now, append(l.turns, in)
	}
}
