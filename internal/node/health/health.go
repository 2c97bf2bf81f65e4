// Package health decides whether a node is too slow to lead its shards.
//
// Nodes tell each other a few waits: for syncs, for heartbeats, and for entries to apply. A node is sick while
// one of its waits is long, and also four times as long as at most of its peers. So where all are slow none is
// sick, and no shard moves in vain. A sick node gives up its shards. It takes them back one at a time, after a
// probation that grows with each relapse.
//
// A busy node may only have too much to do, and so would any peer that got all its shards. So it is
// judged sooner, and gives up a part at a time for as long as its waits stay long.
package health

import (
	"cmp"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// Unknown stands for a wait that has not been seen lately.
const Unknown time.Duration = -1

const (
	sickTimes = 4
	busyLasts = time.Second // a wait that is sickTimes as long as a long one

	firstProbation   = 10 * time.Second
	probationGrows   = 4
	longestProbation = 5 * time.Minute
	relapseWithin    = 10 * time.Minute // of a probation's end

	// No sample stands for more than the time between a calm node's ticks.
	longestStep = wire.TickPeriod
)

var signs = [wire.Signs]struct {
	long     time.Duration
	averaged time.Duration // over about so long
	lasts    time.Duration // before it counts
	of       wire.Resource
}{
	wire.SyncSign:   {100 * time.Millisecond, time.Second, 700 * time.Millisecond, wire.Disk},
	wire.TripSign:   {20 * time.Millisecond, 2 * time.Second, 3 * time.Second, wire.Network},
	wire.HiccupSign: {long: 3 * hiccup, of: wire.Network},
	wire.ApplySign:  {250 * time.Millisecond, time.Second, 5 * time.Second, wire.Disk}, // its reads, or write-back
	wire.LagSign:    {long: replica.NearTime},
}

// A Node is a Monitor's node.
type Node interface {
	// Neighbours returns the nodes that share a group with it.
	Neighbours() []wire.NodeID
	Contact(id wire.NodeID, now time.Duration) Contact
	// Replicas yields all by their groups' ids, and Awake those that do not sleep.
	Replicas() iter.Seq[*Replica]
	Awake() iter.Seq[*Replica]
}

// A Monitor is what a node knows of its own health, and of its peers'. It belongs to the loop.
type Monitor struct {
	node   Node
	logger *slog.Logger
	peers  map[wire.NodeID]*Peer

	waits     wire.Waits
	longSince [wire.Signs]time.Duration // or zero
	sickBy    [wire.Signs]bool
	judgedAt  time.Duration

	dueAt          time.Duration // of the tick whose mail has yet to leave, or zero
	late, lastLate time.Duration // such mail is: on average, and last time

	state           replica.Health
	slow            wire.Resource
	slowUntil       time.Duration
	catchingUpUntil time.Duration
	sickFor         time.Duration // in all, until a relapse would no longer count as one
	probation       time.Duration
	wellAt          time.Duration // when that ends
	backBy          time.Duration // when it leads all its shards again

	busy     bool // when it was last well
	waning   bool // only its averages are still long
	shedding shedding
}

// NewMonitor returns that of a node that is well.
func NewMonitor(node Node, logger *slog.Logger) *Monitor {
	return &Monitor{node: node, logger: logger, peers: map[wire.NodeID]*Peer{}}
}

// A Sample is what the node sees of itself at a tick.
type Sample struct {
	DueAt time.Duration // when the tick should have come
	Sync  time.Duration // how long syncs take, or Unknown
	Busy  bool
}

// Judge runs at each tick.
func (m *Monitor) Judge(s Sample, now time.Duration) {
	step := min(now-m.judgedAt, longestStep)
	m.judgedAt, m.dueAt = now, cmp.Or(m.dueAt, s.DueAt)
	link := m.watchPeers(step, now)
	latest := wire.Waits{
		wire.SyncSign: s.Sync, wire.TripSign: max(link.Latest, m.lastLate), wire.HiccupSign: link.Hiccups,
		wire.ApplySign: m.overdue(true, now), wire.LagSign: m.Lag(now),
	}
	for sign := range wire.Signs {
		m.waits[sign] = average(m.waits[sign], latest[sign], step, signs[sign].averaged)
	}
	// The links are averaged already. A node that leads nothing sends few heartbeats, but each of its ticks shows as much.
	m.waits[wire.TripSign] = max(link.Trip, m.late)

	wasSick := m.sick()
	if !wasSick {
		m.busy = s.Busy
	}
	lingers := m.compare(&latest, now)
	if lingers && m.state != replica.Well { // with its shards gone, what ails it shows less
		m.wellAt = now + m.probation
	}
	m.conclude(now)
	if m.sick() != wasSick {
		m.logger.Warn("the node has become slower than its peers, or has recovered", "sick", m.sick(), "slow", m.Slow(now),
			"sync", m.waits[wire.SyncSign], "heartbeat", m.waits[wire.TripSign], "hiccups", m.waits[wire.HiccupSign], "apply", m.waits[wire.ApplySign], "lag", m.waits[wire.LagSign])
	}
	if m.sick() {
		m.sickFor += step
	} else if now > m.wellAt+relapseWithin {
		m.sickFor = 0
	}
}

func (m *Monitor) sick() bool { return m.state > replica.Recovering }

func average(old, sample, step, over time.Duration) time.Duration {
	if old == Unknown || sample == Unknown || step >= over {
		return sample
	}
	return old + time.Duration(int64(sample-old)*step.Milliseconds()/over.Milliseconds())
}

// compare notes the signs by which the node is sick. It reports whether any wait is even half that long, and worse than the peers'.
func (m *Monitor) compare(latest *wire.Waits, now time.Duration) (lingers bool) {
	m.waning = true
	for sign := range wire.Signs {
		wait, long, usual := m.waits[sign], signs[sign].long, m.usualWait(sign, now)
		worse := usual != Unknown && wait >= sickTimes*usual
		lingers = lingers || worse && wait >= long/2
		if !worse || wait < long {
			m.longSince[sign], m.sickBy[sign] = 0, false
			continue
		}
		// An average stays high for a while after a stall that is over.
		m.longSince[sign] = cmp.Or(m.longSince[sign], now)
		lasted, still := now-m.longSince[sign], latest[sign] >= long
		choked := sign == wire.TripSign && latest[sign] >= LongestTrip/2 // its calls cannot wait
		swamped := (m.busy || choked) && lasted >= busyLasts && min(latest[sign], wait) >= sickTimes*long
		m.sickBy[sign] = m.sickBy[sign] || lasted >= signs[sign].lasts && still || swamped
		m.waning = m.waning && (!m.sickBy[sign] || !still)
	}
	return lingers
}

// usualWait returns what most of the peers that know do not exceed.
func (m *Monitor) usualWait(sign wire.Sign, now time.Duration) time.Duration {
	waits := make([]time.Duration, 0, 16)
	for _, id := range m.node.Neighbours() {
		if said, fresh := m.Peer(id).Said(now); fresh && said.Waits[sign] >= 0 {
			waits = append(waits, said.Waits[sign])
		}
	}
	if len(waits) == 0 {
		return Unknown
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

func (m *Monitor) conclude(now time.Duration) {
	cause, sick := m.worstSign()
	if !sick {
		m.state = replica.Recovering
		if now >= m.wellAt {
			m.state = replica.Well
		}
		return
	}
	switch {
	case m.probation == 0 || now > m.wellAt+relapseWithin:
		m.probation = firstProbation
	case m.state == replica.Well:
		m.probation = min(probationGrows*m.probation, longestProbation)
	}
	m.state, m.wellAt = replica.Overworked, now+m.probation
	if cause == wire.SyncSign {
		m.state = replica.SlowDisk
	}
	m.blame(cause, now)
}

func (m *Monitor) worstSign() (worst wire.Sign, found bool) {
	excess := 0.0
	for sign := range wire.Signs {
		by := float64(m.waits[sign]) / float64(signs[sign].long)
		// Whatever else is slow also makes a node lag.
		if m.sickBy[sign] && by > excess && (sign != wire.LagSign || !found) {
			worst, excess, found = sign, by, true
		}
	}
	return worst, found
}

// blame finds the part of the machine to name to the operator.
func (m *Monitor) blame(cause wire.Sign, now time.Duration) {
	if m.sickBy[wire.LagSign] { // heartbeats queue behind what it lacks, and their average takes time to fall
		m.catchingUpUntil = now + firstProbation
	}
	network := signs[cause].of == wire.Network
	switch {
	case network && sickTimes*m.late > m.waits[wire.TripSign]:
		m.slow, m.slowUntil = wire.Processor, now+firstProbation
	case cause == wire.LagSign || network && now < m.catchingUpUntil:
	default:
		m.slow, m.slowUntil = signs[cause].of, now+firstProbation
	}
}

// Well reports whether the node is neither sick nor on probation.
func (m *Monitor) Well() bool { return m.state == replica.Well }

// Slow returns the part that has lately made the node sick, if any.
func (m *Monitor) Slow(now time.Duration) wire.Resource {
	if now >= m.slowUntil {
		return ""
	}
	return m.slow
}

// Report is what the node tells a peer.
func (m *Monitor) Report(to wire.NodeID) *wire.Health {
	return &wire.Health{Waits: m.waits, Link: m.Peer(to).link, SickFor: m.sickFor}
}

// MailLeft tells a slow processor from a slow network, since both make for long round trips.
func (m *Monitor) MailLeft(now time.Duration) {
	if m.dueAt != 0 {
		m.lastLate, m.dueAt = min(now-m.dueAt, LongestTrip), 0
		m.late = average(m.late, m.lastLate, min(replica.BeatEvery+m.lastLate, longestStep), signs[wire.TripSign].averaged)
	}
}

// LastLate is how late the last tick's mail has left.
func (m *Monitor) LastLate() time.Duration { return m.lastLate }
