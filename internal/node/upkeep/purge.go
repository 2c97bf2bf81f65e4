package upkeep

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

// FollowersNeed is the pause before step 2, unless the deadline leaves less.
func (k *Keeper) FollowersNeed() time.Duration { return min(30*time.Second, k.purgeShare(waitsUpTo)) }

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
	of      *Replica
	applied uint64
}

func (k *Keeper) purgeShare(share time.Duration) time.Duration { return k.cfg.PurgeWithin / share }

// UrgencyOfFreeing is that of work which frees space when it ends.
func (k *Keeper) UrgencyOfFreeing(had, allowed time.Duration) admit.Urgency {
	if k.node.Space().Spare == 0 {
		return admit.Late
	}
	return admit.UrgencyOf(had, allowed)
}

func (k *Keeper) tickPurge(now time.Duration) {
	p, present := &k.purger, k.cfg.Clock.Present(now)
	switch {
	case present == 0:
	case p.dueAt == 0:
		k.node.Stop(k.resumePurges(present))
	case p.running == nil && (present >= p.dueAt || k.node.Space().Spare < scantBytes && now >= p.restsTil):
		if p.waited(now, k.purgeShare(waitsUpTo), k.allShards(func(r *Replica) bool {
			return present.Sub(r.shard.State().Swept()) < 2*k.purgeShare(sweepsEvery)
		})) {
			p.running = k.markShards(present, now)
		}
	case p.running != nil && !p.running.trimmed && now >= p.running.trimAt:
		// A snapshot that begins now needs none of these entries, so this waits for one round of copies at most.
		if !slices.ContainsFunc(p.running.trims, func(t trim) bool {
			return k.replica(t.of.id) == t.of && !t.of.mayTrim(t.applied) && k.waitsForCopy(t.of.id, now-p.running.trimAt)
		}) {
			k.finishPass(p.running, now)
		}
	case p.running != nil && p.running.trimmed:
		// The last two steps wait for the files that a copy is read from.
		k.node.KeepCopies(func(id wire.GroupID, openedAt time.Duration) bool {
			return k.waitsForCopy(id, now-max(openedAt, p.running.trimAt))
		})
	}
}

// waitsForCopy reports whether a pass goes on waiting for a copy of a group. Only the leader must, or a slow copy would never end.
// Another member just spares it a new start at a change of leader, which is not worth the deadline of all its node's shards.
func (k *Keeper) waitsForCopy(id wire.GroupID, waited time.Duration) bool {
	r := k.replica(id)
	return r != nil && r.group.Replica().Leading() || waited < k.purgeShare(waitsUpTo)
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

func (k *Keeper) allShards(holds func(*Replica) bool) bool {
	return !slices.ContainsFunc(k.replicas, func(r *Replica) bool { return r.shard != nil && !holds(r) })
}

// resumePurges keeps to the schedule across restarts. An empty store starts one.
func (k *Keeper) resumePurges(present memory.Time) error {
	last := present
	if err := k.node.Load(layout.NodeLastPurge.Key(), &last); err != nil {
		return err
	}
	return k.schedulePass(min(last, present))
}

func (k *Keeper) schedulePass(last memory.Time) error {
	every := k.purgeShare(passesEvery)
	k.purger.dueAt = last.Add(every + every*time.Duration(k.cfg.ID%8)/16)
	return k.node.Save(layout.NodeLastPurge.Key(), last)
}

func (k *Keeper) markShards(present memory.Time, now time.Duration) *pass {
	p := &pass{began: present, trimAt: now}
	for _, r := range k.replicas {
		// The control group's log too: an operator's call may have named an owner.
		p.trims = append(p.trims, trim{r, r.group.Replica().Log().Applied()})
		if r.shard == nil {
			continue
		}
		p.trimAt = now + k.FollowersNeed()
		if places, ok := r.shard.Claim(); ok {
			p.marks = append(p.marks, mark{places, r.shard.State().Swept(), r.group.Replica().Log().Applied()})
		} else {
			p.unknown = append(p.unknown, r.id)
		}
	}
	for _, places := range k.node.Staged() { // of unknown age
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

func (k *Keeper) finishPass(p *pass, now time.Duration) {
	for _, t := range p.trims {
		if k.replica(t.of.id) == t.of {
			k.node.Stop(t.of.group.Replica().Log().TrimThrough(t.applied))
		}
	}
	p.trims, p.trimmed = nil, true
	k.node.Scrub(now, k.purgeShare(spreadsOver), func() { k.rewriteFiles(p) })
}

func (k *Keeper) rewriteFiles(p *pass) {
	since, least := k.cfg.Loop.Now(), k.UrgencyOfFreeing(0, k.purgeShare(spreadsOver))
	k.cfg.Loop.Go(func() {
		err := k.cfg.Keys.Purge(func(worked time.Duration) time.Duration {
			now := k.cfg.Loop.Now()
			return k.cfg.Pacer.Worked(admit.Purge, max(least, admit.UrgencyOf(now-since, k.purgeShare(spreadsOver))), now-worked, now) - now
		})
		k.cfg.Loop.Post(func(now time.Duration) {
			if !k.node.Stop(err) {
				k.cfg.Logger.Info("purged", "through", p.through())
				k.node.Purged()
				k.purger.running, k.purger.done = nil, p
				k.purger.restsTil = now + max(fullPassRest, now-p.trimAt)
				k.node.Stop(k.schedulePass(p.began))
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
