package read

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// lanes runs a bounded number of jobs at a time, and has the keys that wait take
// turns, and within each key its owners. It is safe for concurrent use.
type lanes struct {
	host  Host
	width int
	// A job is refused while its owner's first has waited this long, or any
	// owner of its key has for its turn, or several keys have.
	patience time.Duration

	mu      sync.Mutex
	running int
	lines   map[string]*line // by owner, while it has a job
	rotas   map[wire.KeyID]*rota
	turns   []*rota // the same, in their order
}

// A party is whom a job is for.
type party struct {
	key   wire.KeyID
	owner string
}

// A rota is one key's lines whose first job needs only a free lane. It is never empty.
type rota struct {
	key   wire.KeyID
	turns []*line
	since time.Duration // when it last went to the back
}

// A line is the jobs of one owner.
type line struct {
	party   // with the key of its latest job to start
	running int
	waiting []job
	hasTurn bool
	since   time.Duration // when it joined the turns
}

// A job must leave its line when it is done.
type job struct {
	key   wire.KeyID
	since time.Duration
	run   func(*line)
}

// maxLine keeps one owner's burst from taking up all that a node may hold.
const maxLine = 1024

func newLanes(host Host, width int, patience time.Duration) *lanes {
	return &lanes{host: host, width: max(width, 1), patience: patience, lines: map[string]*line{}, rotas: map[wire.KeyID]*rota{}}
}

// queue has a job run off the loop, unless it would wait too long.
func (l *lanes) queue(who party, now time.Duration, run func(*line)) (admitted bool) {
	if l.backedUp(who, now) {
		return false
	}
	l.add(who, now, run)
	return true
}

func (l *lanes) backedUp(who party, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	in, own := l.lines[who.owner], l.rotas[who.key]
	return len(l.turns) > 1 && now-l.turns[1].since > l.patience || own != nil && now-own.turns[0].since > l.patience ||
		in != nil && len(in.waiting) > 0 && (len(in.waiting) >= maxLine || now-in.waiting[0].since > l.patience)
}

func (l *lanes) add(who party, now time.Duration, run func(*line)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	in := l.lineOf(who.owner)
	in.waiting = append(in.waiting, job{who.key, now, run})
	l.advance(in, now)
}

// enter takes a lane for a job that is running already, or returns nil if it
// would have to wait.
func (l *lanes) enter(who party) *line {
	l.mu.Lock()
	defer l.mu.Unlock()
	if in := l.lines[who.owner]; l.running == l.width || in != nil && !l.mayRunMore(in) {
		return nil
	}
	in := l.lineOf(who.owner)
	in.key = who.key
	l.running++
	in.running++
	return in
}

// othersWait reports whether another owner needs only a free lane.
func (l *lanes) othersWait(in *line) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.turns) > 1 || len(l.turns) == 1 && (len(l.turns[0].turns) > 1 || l.turns[0].turns[0] != in)
}

func (l *lanes) leave(in *line, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running--
	if in.running--; in.running == 0 && len(in.waiting) == 0 {
		delete(l.lines, in.owner)
	}
	if r := l.rotas[in.key]; r != nil { // behind the keys that came while its job ran
		l.sendBack(r, now)
	}
	l.advance(in, now)
}

func (l *lanes) lineOf(owner string) *line {
	if l.lines[owner] == nil {
		l.lines[owner] = &line{party: party{owner: owner}}
	}
	return l.lines[owner]
}

// mayRunMore leaves half the lanes to other owners.
func (l *lanes) mayRunMore(in *line) bool { return 2*in.running < l.width }

// advance fills the free lanes after a line has changed.
func (l *lanes) advance(in *line, now time.Duration) {
	for l.offerTurn(in, now); l.running < l.width && len(l.turns) > 0; {
		r := l.turns[0]
		in := r.turns[0]
		r.turns[0], r.turns = nil, r.turns[1:]
		l.sendBack(r, now)
		run := in.waiting[0].run
		in.key = r.key
		in.waiting[0], in.waiting, in.hasTurn = job{}, in.waiting[1:], false
		l.running++
		in.running++
		l.host.Go(func() { run(in) })
		l.offerTurn(in, now)
	}
}

func (l *lanes) offerTurn(in *line, now time.Duration) {
	if in.hasTurn || len(in.waiting) == 0 || !l.mayRunMore(in) {
		return
	}
	key := in.waiting[0].key
	r := l.rotas[key]
	if r == nil {
		r = &rota{key: key, since: now}
		l.rotas[key], l.turns = r, append(l.turns, r)
	}
	in.hasTurn, in.since, r.turns = true, now, append(r.turns, in)
}

// sendBack puts a rota last, or drops it if it has run out.
func (l *lanes) sendBack(r *rota, now time.Duration) {
	i := slices.Index(l.turns, r)
	if l.turns = slices.Delete(l.turns, i, i+1); len(r.turns) > 0 {
		r.since, l.turns = now, append(l.turns, r)
	} else {
		delete(l.rotas, r.key)
	}
}
