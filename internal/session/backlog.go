package session

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// When shards get a leader again, a fleet has seconds' worth of calls for them. Sent at once, they would queue
// on links that no gate sees, so that their replies lapsed and were asked for again. No process has enough
// of them to fill a lane. So each has only as many under way as it makes in backlogSpan: however large the
// fleet, nodes that keep up with its calls then answer within that time. Quick answers widen the window.
const (
	backlogSpan        = 250 * time.Millisecond
	leastBacklogWindow = 2
	quickAnswer        = 40 * time.Millisecond
	// A call that is younger is part of too small a backlog to matter.
	backlogAfter = 2 * backlogSpan
	// A call that takes longer gives up its place in the window.
	backlogPlaceLasts = wire.MaxValidity
	// With so little time left, a call goes without one. Calls come to that no faster than they were made.
	lastChance = time.Second
)

// A backlog is the calls of a Session that have waited out their shard's lack of a leader.
type backlog struct {
	mu               sync.Mutex
	queue            []*Call // oldest first
	underWay, window int
	longest          time.Duration // that any has waited, since it was last empty
}

// arrears is a Call's part in that.
type arrears struct {
	delayed bool // ever, so that a wake-up may yet come
	due     bool // its next attempt at a leader needs a place
	joined  bool
	placed  atomic.Bool
	since   time.Duration // that it has known of its place, or zero
}

// mayCatchUp has the call wait for its place unless it reports true.
func (c *Call) mayCatchUp(g *group) bool {
	a := &c.arrears
	if !a.due || c.lacksLeader(g) {
		return true
	}
	if !a.joined && c.spent >= backlogAfter {
		c.session.backlog.join(c)
		c.timePlace()
	}
	if a.joined && !a.placed.Load() {
		if spare := c.timeLeft() - lastChance; spare > 0 {
			c.seat.leave()
			c.next = min(c.nextLook(), c.now+spare)
			return false
		}
		c.leaveBacklog()
	}
	a.due = false
	return true
}

func (a *arrears) hasItsTurn() bool { return a.due && a.placed.Load() }

func (b *backlog) join(c *Call) {
	b.mu.Lock()
	at, _ := slices.BinarySearchFunc(b.queue, c.started+1, func(e *Call, t time.Duration) int { return cmp.Compare(e.started, t) })
	b.queue, c.arrears.joined = slices.Insert(b.queue, at, c), true
	b.longest = max(b.longest, c.spent)
	perSecond := float64(len(b.queue)+b.underWay) / b.longest.Seconds()
	b.window = max(b.window, leastBacklogWindow, int(perSecond*backlogSpan.Seconds()))
	b.placeAndUnlock(c)
}

// leaveBacklog gives up the call's place, or its wait for one.
func (c *Call) leaveBacklog() {
	a, b := &c.arrears, &c.session.backlog
	if !a.joined {
		return
	}
	b.mu.Lock()
	if a.placed.Swap(false) {
		b.underWay--
	} else {
		i := slices.Index(b.queue, c)
		b.queue = slices.Delete(b.queue, i, i+1)
	}
	if c.reply.Response != nil && a.since != 0 && c.now-a.since < quickAnswer {
		b.window++
	}
	if a.joined, a.since = false, 0; len(b.queue)+b.underWay == 0 {
		b.queue, b.window, b.longest = nil, 0, 0
	}
	b.placeAndUnlock(c)
}

// timePlace notes when the call has got its place, and ends one that has lasted long enough.
func (c *Call) timePlace() {
	if a := &c.arrears; a.placed.Load() {
		if a.since = cmp.Or(a.since, c.now); c.now-a.since >= backlogPlaceLasts {
			c.leaveBacklog()
		}
	}
}

// placeAndUnlock fills the window, and wakes the calls but for the one that is running.
func (b *backlog) placeAndUnlock(running *Call) {
	room := min(b.window-b.underWay, len(b.queue))
	placed := slices.Clone(b.queue[:room])
	clear(b.queue[:room])
	b.queue, b.underWay = b.queue[room:], b.underWay+room
	for _, c := range placed {
		c.arrears.placed.Store(true)
	}
	b.mu.Unlock()
	for _, c := range placed {
		if c != running {
			c.session.deliver(c, arrival{})
		}
	}
}
