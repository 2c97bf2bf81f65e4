package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A pass that reclaims the space of lapsed rows rests for at least this long, and for many
// times as long as it took.
const (
	reclaimEvery = 10 * time.Minute
	reclaimRest  = 200
)

// A writer runs the store's write-back, one job at a time, off the loop.
type writer struct {
	job     *packed.Job
	waiting []*group // for room
	looking bool     // a timer will wake them

	reclaimAt         time.Duration
	passBegan         time.Duration
	afterPass         func() // nil unless a pass is under way
	passMayTake       time.Duration
	resumeAt          time.Duration // the end of its rest
	removing, sealing bool
}

// writeBack starts the next job, if there is one.
func (n *Node) writeBack(now time.Duration) {
	w := &n.writer
	if w.afterPass != nil && !n.store.Passing() {
		done := w.afterPass
		w.afterPass, w.reclaimAt = nil, now+max(reclaimEvery, reclaimRest*(now-w.passBegan))
		done()
	}
	if w.reclaimAt == 0 {
		w.reclaimAt = now + reclaimEvery
	} else if w.afterPass == nil && now >= w.reclaimAt {
		n.store.Reclaim()
		w.passBegan, w.passMayTake, w.afterPass = now, reclaimEvery, func() {}
	}
	if !w.removing && n.store.HasLitter() {
		n.tidyStore(&w.removing, n.store.RemoveLitter)
	}
	if outcomes := n.store.Outcomes(); !w.sealing && outcomes.HasFullTable() {
		n.tidyStore(&w.sealing, outcomes.Seal)
	}
	if n.store.Pause(now < w.resumeAt); w.job != nil || !n.store.HasJob() {
		return
	}
	n.store.SetAmple(n.space.Ample())
	job := n.nextJob()
	w.job = job
	for range job.Helpers() {
		n.host.Go(job.Help)
	}
	n.host.Go(func() {
		job.Run()
		n.loop.Post(func(ended time.Duration) {
			if w.job == job {
				n.finishJob()
			}
			if job.OfPass() {
				w.resumeAt = n.pacer.Worked(admit.Purge, n.keeper.UrgencyOfFreeing(ended-w.passBegan, w.passMayTake), now, ended)
				sched.Wake(n.loop, w.resumeAt)
			}
		})
	})
}

func (n *Node) nextJob() *packed.Job {
	var led []wire.Range
	for _, g := range n.groups {
		if s, ok := g.machine.(*shardGroup); ok && s.state.Founded() && g.mayWellLead() {
			led = append(led, s.state.Range())
		}
	}
	n.store.SetLed(led)
	return n.store.NextJob(n.loggedTimes())
}

func (n *Node) tidyStore(busy *bool, work func() error) {
	*busy = true
	n.host.Go(func() {
		err := work()
		n.loop.Post(func(time.Duration) {
			*busy = false
			n.stop(err)
		})
	})
}

func (n *Node) finishJob() {
	n.stop(n.writer.job.Commit())
	n.writer.job = nil
	n.writer.wake()
}

func (w *writer) wake() {
	for _, g := range w.waiting {
		g.touch()
	}
	w.waiting = nil
}

// lookForRoomEvery is for a store of keys that is behind, since nothing tells when that ends.
const lookForRoomEvery = 2 * time.Millisecond

func (w *writer) awaitedBy(g *group) {
	if !slices.Contains(w.waiting, g) {
		w.waiting = append(w.waiting, g)
	}
	if !w.looking {
		w.looking = true
		g.node.loop.At(g.node.host.Elapsed()+lookForRoomEvery, func(time.Duration) {
			w.looking = false
			w.wake()
		})
	}
}

// awaitRoom holds the loop while commits are far ahead of the disk, which bounds their memory.
// Writes wait off the loop before that.
func (n *Node) awaitRoom() {
	for n.err == nil && n.store.Full() {
		if n.writer.job == nil {
			n.writer.job = n.nextJob()
		}
		n.finishJob()
	}
}

// scrub calls done once no key, log or segment of the store has a row that is deleted or lapsed now.
func (n *Node) scrub(now, mayTake time.Duration, done func()) {
	n.store.Scrub()
	n.writer.passBegan, n.writer.passMayTake, n.writer.afterPass = now, mayTake, done
}

// loggedTimes returns each place's logged time as of now, or zero where no shard is.
func (n *Node) loggedTimes() func(place memory.Hash) memory.Time {
	type logged struct {
		places wire.Range
		time   memory.Time
	}
	var shards []logged
	for _, g := range n.groups {
		if s, ok := g.machine.(*shardGroup); ok && s.state.Founded() {
			shards = append(shards, logged{s.state.Range(), s.state.Time()})
		}
	}
	slices.SortFunc(shards, func(a, b logged) int { return cmp.Compare(a.places.Last, b.places.Last) })
	return func(place memory.Hash) memory.Time {
		i, _ := slices.BinarySearchFunc(shards, place.Point(), func(s logged, point uint32) int { return cmp.Compare(s.places.Last, point) })
		if i < len(shards) && shards[i].places.Contains(place) {
			return shards[i].time
		}
		return 0
	}
}
