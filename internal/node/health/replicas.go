package health

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	takesBackEvery = 500 * time.Millisecond
	shedsEvery     = time.Second
	shedsParts     = 4
)

// A Replica is one of the node's, which gives up or takes back its group by the health that it is told.
type Replica struct {
	*replica.Replica
	// Until then it asks not to be handed the group, which is not its own and may have made the node sick.
	shunnedUntil time.Duration
}

func (r *Replica) ofShard() bool { return r.Group != wire.ControlGroup }

func (r *Replica) leadsItsOwn() bool { return r.ofShard() && r.Leading() && r.Preferred == r.Self }

// shedding is how a busy node gives up its shards.
type shedding struct {
	part  int // that goes at a time; zero unless it sheds
	keeps int // until the next part goes
	at    time.Duration
}

// Advise follows Judge, and tells each replica how fit it is to lead. Those that sleep are left out while they may.
func (m *Monitor) Advise(maySleep bool, syncing, now time.Duration) {
	var sturdier func(wire.NodeID) bool
	if m.sickFor > 0 {
		sturdier = func(id wire.NodeID) bool { return 2*m.Peer(id).said.SickFor < m.sickFor }
	}
	keeps, backAt := m.shardsToKeep(now), m.wellAt
	replicas := m.node.Replicas() // in the order in which it takes them back
	if maySleep {
		replicas = m.node.Awake()
	}
	for r := range replicas {
		if r.ofShard() { // to lead the control group is no share of the load, and each new leader must hear from all nodes anew
			r.Sturdier = sturdier
		}
		r.Health, r.Syncing = m.state, syncing
		if m.probation == 0 {
			continue
		}
		if keeps > 0 && r.leadsItsOwn() {
			r.Health, keeps = replica.Recovering, keeps-1
		}
		until := r.shunnedUntil
		if r.Preferred == r.Self {
			until, backAt = backAt, backAt+takesBackEvery
		} else if m.state == replica.Overworked && r.Leading() {
			r.shunnedUntil = now + longestProbation
		}
		if now < until {
			r.Health = max(r.Health, replica.Recovering)
		}
	}
	if m.probation != 0 && !maySleep {
		m.backBy = backAt + replica.SettleFor
	}
}

// shardsToKeep returns how many of its own shards an overworked node leads on. Those of others go at once.
func (m *Monitor) shardsToKeep(now time.Duration) int {
	s := &m.shedding
	if m.state != replica.Overworked || !m.busy {
		s.part = 0
		return 0
	}
	if s.part == 0 {
		s.keeps = 0
		for r := range m.node.Replicas() {
			if r.ofShard() && r.Leading() {
				s.keeps++
			}
		}
		s.part = max((s.keeps+shedsParts-1)/shedsParts, 1)
	} else if m.waning || now < s.at+shedsEvery {
		return s.keeps
	}
	s.keeps, s.at = s.keeps-s.part, now
	return s.keeps
}

// Recovering reports whether the node has been sick, and may not yet lead all its shards again.
func (m *Monitor) Recovering(now time.Duration) bool { return now < m.backBy }

// Lag returns the longest wait to apply among the shards that the node does not serve.
func (m *Monitor) Lag(now time.Duration) time.Duration { return m.overdue(false, now) }

func (m *Monitor) overdue(serving bool, now time.Duration) (worst time.Duration) {
	for r := range m.node.Awake() {
		if r.ofShard() && r.Ready() == serving {
			worst = max(worst, r.Overdue(now))
		}
	}
	return worst
}

// ShardsBehind returns those whose leader could not do without another voter.
func (m *Monitor) ShardsBehind(now time.Duration) (behind []wire.GroupID) {
	for r := range m.node.Awake() {
		if r.ofShard() && !r.Ready() && r.Overdue(now) >= replica.NearTime {
			behind = append(behind, r.Group)
		}
	}
	slices.Sort(behind)
	return behind
}
