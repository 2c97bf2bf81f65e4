package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A pass takes deleted bytes out of the node's files:
//
//  1. It notes how far each replica has swept, and where its log is.
//  2. It gives followers time to get that far, and trims the logs to there.
//  3. It writes all tails back, and packs anew the owners that have dead rows.
//  4. The store rewrites whatever could hide a deleted key.
//
// The node can then claim the noted times. Config.PurgeWithin is shared out so
// that a row which just misses one pass is gone in time after the next.
const (
	passesEvery = 3  // and up to half as much again by id, so that replicas drift apart
	sweepsEvery = 16 // a leader logs that nothing is left, if no sweep has said so
	waitsUpTo   = 16 // at each of the first two steps, for a replica that is catching up, and for another leader's copy
	spreadsOver = 16 // each of the last two steps, until it is late
)

// Only a pass frees all that is dead. So while the disk has less than scantBytes to spare, the next is
// due after fullPassRest, or as long as the last one took. On a full disk it does not spread its work.
const (
	scantBytes   = 64 << 20
	fullPassRest = 10 * time.Second
)

// followersNeed is the pause before step 2, unless the deadline leaves less.
func (n *Node) followersNeed() time.Duration { return min(30*time.Second, n.purgeShare(waitsUpTo)) }

type purger struct {
	dueAt    memory.Time
	waitsTil time.Duration // of the step that waits, or zero
	restsTil time.Duration // if the disk is full
	running  *pass
	done     *pass // the last since the process started
}

type pass struct {
	began   memory.Time
	marks   []mark
	unknown []wire.GroupID // the replicas that were empty then or came later, and so may hold anything now
	trims   []trim
	trimAt  time.Duration
	trimmed bool
}

type mark struct {
	places  wire.Range
	swept   memory.Time
	trimmed uint64
}

type trim struct {
	group   *group
	applied uint64
}

func (n *Node) purgeShare(share time.Duration) time.Duration { return n.cfg.PurgeWithin / share }

// urgencyOfFreeing is that of work which frees space when it ends.
func (n *Node) urgencyOfFreeing(had, allowed time.Duration) admit.Urgency {
	if n.space.full() {
		return admit.Late
	}
	return admit.UrgencyOf(had, allowed)
}

func (n *Node) tickPurge(now time.Duration) {
	p, present := &n.purger, n.clock.Present(now)
	switch {
	case present == 0:
	case p.dueAt == 0:
		n.stop(n.resumePurges(present))
	case p.running == nil && (present >= p.dueAt || n.space.spare < scantBytes && now >= p.restsTil):
		if p.waited(now, n.purgeShare(waitsUpTo), n.allShards(func(s *shardGroup) bool {
			return present.Sub(s.state.Swept()) < 2*n.purgeShare(sweepsEvery)
		})) {
			p.running = n.markShards(present, now)
		}
	case p.running != nil && !p.running.trimmed && now >= p.running.trimAt:
		// A snapshot that begins now needs none of these entries, so this waits for one round of copies at most.
		if !slices.ContainsFunc(p.running.trims, func(t trim) bool {
			return n.group(t.group.id) == t.group && !t.group.mayTrim(t.applied) && n.waitsForCopy(t.group.id, now-p.running.trimAt)
		}) {
			n.finishPass(p.running, now)
		}
	case p.running != nil && p.running.trimmed:
		// The last two steps wait for the files that a copy is read from.
		n.transfers.sender.Keep(func(id wire.GroupID, openedAt time.Duration) bool {
			return n.waitsForCopy(id, now-max(openedAt, p.running.trimAt))
		})
	}
}

// waitsForCopy reports whether a pass goes on waiting for a copy of a group. Only the leader must, or a slow copy would never end.
// Another member just spares it a new start at a change of leader, which is not worth the deadline of all its node's shards.
func (n *Node) waitsForCopy(id wire.GroupID, waited time.Duration) bool {
	g := n.group(id)
	return g != nil && g.replica.Leading() || waited < n.purgeShare(waitsUpTo)
}

// waited reports whether a step may go ahead: all is ready, or its patience has run out.
func (p *purger) waited(now, patience time.Duration, ready bool) bool {
	if p.waitsTil == 0 {
		p.waitsTil = now + patience
	}
	if !ready && now < p.waitsTil {
		return false
	}
	p.waitsTil = 0
	return true
}

func (n *Node) allShards(holds func(*shardGroup) bool) bool {
	return !slices.ContainsFunc(n.groups, func(g *group) bool {
		s, ok := g.machine.(*shardGroup)
		return ok && !holds(s)
	})
}

// resumePurges keeps to the schedule across restarts. An empty store starts one.
func (n *Node) resumePurges(present memory.Time) error {
	last := present
	if err := n.loadJSON(layout.NodeLastPurge.Key(), &last); err != nil {
		return err
	}
	return n.schedulePass(min(last, present))
}

func (n *Node) schedulePass(last memory.Time) error {
	every := n.purgeShare(passesEvery)
	n.purger.dueAt = last.Add(every + every*time.Duration(n.cfg.ID%8)/16)
	return n.save(layout.NodeLastPurge.Key(), wire.JSON(last))
}

func (n *Node) markShards(present memory.Time, now time.Duration) *pass {
	p := &pass{began: present, trimAt: now}
	for _, g := range n.groups {
		// The control group's log too: an operator's call may have named an owner.
		p.trims = append(p.trims, trim{g, g.replica.Log().Applied()})
		s, ok := g.machine.(*shardGroup)
		if !ok {
			continue
		}
		p.trimAt = now + n.followersNeed()
		if places, ok := s.claim(); ok {
			p.marks = append(p.marks, mark{places, s.state.Swept(), g.replica.Log().Applied()})
		} else {
			p.unknown = append(p.unknown, s.id)
		}
		if in := g.snapshots.incoming; in != nil {
			p.marks = append(p.marks, mark{places: in.places}) // staged, and of unknown age
		}
	}
	for _, places := range n.transfers.receiver.Holds() {
		p.marks = append(p.marks, mark{places: places})
	}
	return p
}

// noteNewReplica keeps the passes that began before it from speaking for a replica.
func (p *purger) noteNewReplica(id wire.GroupID) {
	for _, earlier := range []*pass{p.running, p.done} {
		if earlier != nil {
			earlier.unknown = append(earlier.unknown, id)
		}
	}
}

func (n *Node) finishPass(p *pass, now time.Duration) {
	for _, t := range p.trims {
		if n.group(t.group.id) == t.group {
			n.stop(t.group.replica.Log().TrimThrough(t.applied))
		}
	}
	p.trims, p.trimmed = nil, true
	n.scrub(now, func() { n.rewriteFiles(p) })
}

func (n *Node) rewriteFiles(p *pass) {
	since, least := n.loop.Now(), n.urgencyOfFreeing(0, n.purgeShare(spreadsOver))
	n.host.Go(func() {
		err := n.keys.Purge(func(worked time.Duration) time.Duration {
			now := n.loop.Now()
			return n.pacer.Worked(admit.Purge, max(least, admit.UrgencyOf(now-since, n.purgeShare(spreadsOver))), now-worked, now) - now
		})
		n.loop.Post(func(now time.Duration) {
			if n.stop(err); n.err == nil {
				n.cfg.Logger.Info("purged", "through", p.through())
				n.purger.running, n.purger.done = nil, p
				n.purger.restsTil = now + max(fullPassRest, now-p.trimAt)
				n.stop(n.schedulePass(p.began))
			}
		})
	})
}

// through returns the time by which all that was dead has left this node.
func (p *pass) through() memory.Time {
	through := p.began
	for _, m := range p.marks {
		through = min(through, m.swept)
	}
	return through
}

// claim returns what the pass, which may be nil, did for a range of places.
func (p *pass) claim(places wire.Range) *wire.PurgeClaim {
	if p == nil {
		return &wire.PurgeClaim{}
	}
	least, held, whole := mark{swept: memory.LastTime}, false, false
	for _, m := range p.marks {
		if m.places.Overlaps(places) {
			if held = true; m.swept < least.swept {
				least = m
			}
			whole = whole || m.places.First <= places.First && places.Last <= m.places.Last
		}
	}
	switch {
	case whole:
		return &wire.PurgeClaim{Through: least.swept, Trimmed: least.trimmed}
	case held:
		return &wire.PurgeClaim{}
	}
	return &wire.PurgeClaim{Absent: p.began}
}
