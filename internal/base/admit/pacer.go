package admit

import (
	"cmp"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A Chore is a kind of background work.
type Chore uint8

// The chores.
const (
	Sweep Chore = iota // conversions too
	Rekey              // with its checks and its rollback
	Purge
	Backup // restores too
	Digest
	Copy
	Chores // how many there are
)

// A Pacer shares out the time that a node's requests can spare. Each chore works in steps, and
// rests for as long as keeps it to its share. That is an equal part of what is spare, but never
// less than leastShare, or than its Urgency. A re-key has a foothold in their place. A Pacer is safe for concurrent use.
type Pacer struct {
	mu       sync.Mutex
	spare    float64
	judgedAt time.Duration
	chores   [Chores]chore
	laggards map[wire.NodeID]*laggard

	leisure     float64 // what is spare for a re-key
	foothold    foothold
	requestRate float64       // a second, between the last two Observes
	idleFrom    time.Duration // unless another request comes
	movedBehind bool
	voters      map[wire.NodeID]voter // that have told their Allowance
}

const (
	leastShare = 1.0 / 8
	// Strain halves what is spare, and calm brings all of it back in this time.
	recoversIn = 2 * time.Second
	// A chore has a part of what is spare until this long after its last rest.
	activeFor = 250 * time.Millisecond
	// LongestRest keeps a step that has met a stall from stopping its chore.
	LongestRest = time.Second
)

type chore struct {
	activeTil time.Duration
	nextAt    time.Duration // of its next batch or step

	// Of its batches:
	beganAt        time.Duration // the latest
	rows, usual    int           // likewise
	perRow         time.Duration
	leastPerRow    time.Duration // of the last few dozen, some of which had a core to themselves
	queued, queues time.Duration // the last one's time that was not its own work, and the lesser of the last two
}

// NewPacer returns the Pacer of a node that has all its time to spare.
func NewPacer() *Pacer {
	return &Pacer{spare: 1, leisure: 1, foothold: foothold{share: leastShare}, laggards: map[wire.NodeID]*laggard{}, voters: map[wire.NodeID]voter{}}
}

// Signs are what a node has seen since it last told its Pacer.
type Signs struct {
	Requests, Delayed uint64        // all, and those that waited for over ToleratedWait before their work began
	Sync              time.Duration // how long one takes
	DiskBehind        bool          // writes wait for write-back

	// Only a re-key gives way to these.
	Rekeying    bool          // some shard here has work left
	RekeyEnding bool          // but few have
	Noticed     uint64        // requests that waited for over NoticedWait
	Followed    uint64        // writes that it has applied for other leaders
	CoreWait    time.Duration // of a thread that is ready to run, on average
	MovedBehind bool          // many rows that it has moved wait for write-back
}

// ToleratedWait is half of what the slowest read in a hundred may take.
const ToleratedWait = 5 * time.Millisecond

const (
	delayedPart   = 50 // one request in so many may be delayed
	toleratedSync = 20 * time.Millisecond
)

// Observe must be called about ten times a second.
func (p *Pacer) Observe(s Signs, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	judge := func(part float64, strained bool) float64 {
		if strained {
			return part / 2
		}
		return min(part+float64(now-p.judgedAt)/float64(recoversIn), 1)
	}
	strained := s.DiskBehind || s.Delayed*delayedPart > s.Requests || s.Requests > 0 && s.Sync > toleratedSync
	p.foothold.observe(&s, now-p.judgedAt)
	p.spare, p.leisure = judge(p.spare, strained), judge(p.leisure, strained || p.foothold.feels(uneasy) || s.noticed())
	p.noteRequests(s.Requests, now)
	p.judgedAt, p.movedBehind = now, s.MovedBehind
}

// Urgency is how much of the time that some work may take has passed. At Late it rests no more.
type Urgency float64

// Work without a deadline is always Unhurried.
const (
	Unhurried Urgency = 0
	Late      Urgency = 1
)

// UrgencyOf returns that of work which has had some of the time allowed to it.
func UrgencyOf(had, allowed time.Duration) Urgency {
	return min(Urgency(had)/Urgency(max(allowed, 1)), Late)
}

// Share returns the part of the time for which a chore may work.
func (p *Pacer) Share(c Chore, u Urgency, now time.Duration) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.share(c, u, now)
}

func (p *Pacer) share(c Chore, u Urgency, now time.Duration) float64 {
	active := 1.0
	for other := range Chores {
		if other != c && now < p.chores[other].activeTil {
			active++
		}
	}
	if c == Rekey {
		return max(p.leisure/active, p.foothold.share)
	}
	return max(p.spare/active, leastShare, float64(u))
}

// Spare returns the part of the time that requests leave to all chores.
func (p *Pacer) Spare() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.spare
}

// Worked takes note of a step that has just ended, and returns when its next may begin.
// Steps of one chore that run side by side have one share between them.
func (p *Pacer) Worked(c Chore, u Urgency, began, now time.Duration) (next time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ch := &p.chores[c]
	share := max(p.share(c, u, now), leastShare) // a re-key's check is one node's work, and writes nothing back
	rest := min(scale(now-began, 1/share-1), LongestRest)
	if next = now; rest > 0 {
		next = max(ch.nextAt, now) + rest
		ch.nextAt = next
	}
	ch.activeTil = max(ch.activeTil, next+activeFor)
	return next
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// A batch is a step that goes through a shard's log, where it also queues. On a saturated cluster
// that is most of its time, and a chore would all but stop. So its batches grow until they have its share.
const (
	// A batch that queues for less does not grow, and one that queues for longer holds up no other shard's.
	shortQueue = 25 * time.Millisecond
	// MaxGrowth is the most that one entry may have, in batches of the usual size.
	MaxGrowth = 8
	// Batches grow slowly, so that a follower can say that it lags before it gets one that stops it for long.
	growthSteps = 4
	// Late work takes more of the log than all else, up to as much at once as a write can wait behind.
	lateWeight         = 2
	lateRows, lateWork = 16 << 10, 100 * time.Millisecond
)

// NextAt returns when a chore may begin its next batch or step.
func (p *Pacer) NextAt(c Chore) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.chores[c].nextAt
}

// Rows returns the size of a chore's next batch.
func (p *Pacer) Rows(c Chore, u Urgency, usual int, now time.Duration) (rows int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ch := &p.chores[c]
	switch ch.begin(usual); {
	case ch.perRow == 0:
	case u == Late:
		rows = min(int(min(lateWeight*ch.queues, lateWork)/ch.perRow), lateRows)
	case ch.queues > shortQueue:
		rows = min(int(scale(ch.queues, p.share(c, u, now))/ch.perRow), ch.rows+usual/growthSteps, MaxGrowth*usual)
	}
	return max(rows, usual)
}

// begin forgets the size of the last batch, if that was of another kind.
func (ch *chore) begin(usual int) {
	if ch.usual != usual {
		ch.usual, ch.rows = usual, 0
	}
}

// Logged takes note of a batch that has begun.
func (p *Pacer) Logged(c Chore, u Urgency, rows int, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ch := &p.chores[c]
	if ch.rows = rows; c == Rekey { // which rests by its voters' allowances, and may have a batch in each shard
		return
	}
	ch.beganAt = now
	ch.nextAt = now + shortQueue + min(scale(ch.perRow, float64(rows)/p.share(c, u, now)), LongestRest)
}

// Applied takes note of a batch that has ended, and of how much work it was for how many rows.
func (p *Pacer) Applied(c Chore, u Urgency, rows int, work, began, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ch, queued := &p.chores[c], now-began-work
	ch.queued, ch.queues = queued, min(queued, ch.queued) // one slow sync is no saturation
	if rows > 0 {
		// A thread that waits for a core seems slow too, so the estimate at most doubles.
		cost := max(work/time.Duration(rows), time.Microsecond)
		ch.perRow, ch.activeTil = min(cost, 2*cmp.Or(ch.perRow, cost)), now+activeFor
		ch.leastPerRow = min(cost, cmp.Or(ch.leastPerRow, cost)*33/32)
	}
	if began == ch.beganAt {
		ch.nextAt = min(began+scale(ch.perRow, float64(rows)/p.share(c, u, now)), now+LongestRest)
	}
}
