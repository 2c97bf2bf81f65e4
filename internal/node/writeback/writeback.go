// Package writeback runs the store's jobs off the loop, one at a time. They move rows from memory to
// their pages, and make passes that free the space of dead ones.
package writeback

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A pass that reclaims the space of lapsed rows rests for at least this long, and for many times as long as it took.
	reclaimEvery = 10 * time.Minute
	reclaimRest  = 200
	// lookForRoomEvery is for a store of keys that is behind, since nothing tells when that ends.
	lookForRoomEvery = 2 * time.Millisecond
)

// A Node is a Writer's node.
type Node interface {
	// Shards returns a new list of those that are founded.
	Shards() []Shard
	// Ample reports whether the disk has much room to spare.
	Ample() bool
	// RestAfter returns when a pass may go on after a job. The pass has lasted so long, of the time that it may take.
	RestAfter(jobBegan, jobEnded, lasted, mayTake time.Duration) time.Duration
	// RestAfterRewrite returns how long a re-key's rows wait, after a job that has taken so long to write some back.
	RestAfterRewrite(took time.Duration) time.Duration
	// Stop ends the node if err is not nil.
	Stop(err error)
	Stopped() bool
}

// A Shard is one that the node has a replica of.
type Shard struct {
	Places wire.Range
	Time   memory.Time // logged
	Led    bool        // by this node, now or soon
}

// A Waiter has entries to apply, for which the store has no room in memory yet.
type Waiter interface{ LookForRoom() }

// A Writer belongs to the loop.
type Writer struct {
	loop  sched.Loop
	store *packed.Store
	node  Node

	job     *packed.Job
	waiting []Waiter
	looking bool // a timer will wake them

	reclaimAt         time.Duration
	passBegan         time.Duration
	afterPass         func() // nil unless a pass is under way
	passMayTake       time.Duration
	resumeAt          time.Duration // the end of its rest
	rewriteAt         time.Duration // likewise, of a re-key's rows
	removing, sealing bool
}

// New returns a Writer that does nothing until its first Turn.
func New(loop sched.Loop, store *packed.Store, node Node) *Writer {
	return &Writer{loop: loop, store: store, node: node}
}

// Turn starts the next job, if there is one.
func (w *Writer) Turn(now time.Duration) {
	w.followPass(now)
	if !w.removing && w.store.HasLitter() {
		w.tidy(&w.removing, w.store.RemoveLitter)
	}
	if outcomes := w.store.Outcomes(); !w.sealing && outcomes.HasFullTable() {
		w.tidy(&w.sealing, outcomes.Seal)
	}
	w.store.Pause(now < w.resumeAt)
	w.store.PauseRewrites(now < w.rewriteAt)
	if w.job == nil && w.store.HasJob() {
		w.startJob(now)
	}
}

// followPass notes the end of a pass, and begins one that reclaims when it is due.
func (w *Writer) followPass(now time.Duration) {
	if w.afterPass != nil && !w.store.Passing() {
		done := w.afterPass
		w.afterPass, w.reclaimAt = nil, now+max(reclaimEvery, reclaimRest*(now-w.passBegan))
		done()
	}
	if w.reclaimAt == 0 {
		w.reclaimAt = now + reclaimEvery
	} else if w.afterPass == nil && now >= w.reclaimAt {
		w.store.Reclaim()
		w.passBegan, w.passMayTake, w.afterPass = now, reclaimEvery, func() {}
	}
}

// Scrub calls done once no key, log or segment of the store has a row that is deleted or lapsed now.
func (w *Writer) Scrub(now, mayTake time.Duration, done func()) {
	w.store.Scrub()
	w.passBegan, w.passMayTake, w.afterPass = now, mayTake, done
}

func (w *Writer) tidy(busy *bool, work func() error) {
	*busy = true
	w.loop.Go(func() {
		err := work()
		w.loop.Post(func(time.Duration) {
			*busy = false
			w.node.Stop(err)
		})
	})
}

func (w *Writer) startJob(now time.Duration) {
	w.store.SetAmple(w.node.Ample())
	job := w.nextJob()
	w.job = job
	for range job.Helpers() {
		w.loop.Go(job.Help)
	}
	w.loop.Go(func() {
		job.Run()
		w.loop.Post(func(ended time.Duration) {
			if w.job == job {
				w.finishJob()
			}
			if job.OfPass() {
				w.resumeAt = w.node.RestAfter(now, ended, ended-w.passBegan, w.passMayTake)
				sched.Wake(w.loop, w.resumeAt)
			}
			if job.OfRekey() {
				w.rewriteAt = ended + w.node.RestAfterRewrite(ended-now)
				sched.Wake(w.loop, w.rewriteAt)
			}
		})
	})
}

func (w *Writer) nextJob() *packed.Job {
	shards := w.node.Shards()
	var led []wire.Range
	for _, s := range shards {
		if s.Led {
			led = append(led, s.Places)
		}
	}
	w.store.SetLed(led)
	return w.store.NextJob(loggedTimes(shards))
}

// loggedTimes returns each place's logged time, or zero where no shard is. It sorts the shards.
func loggedTimes(shards []Shard) func(place memory.Hash) memory.Time {
	slices.SortFunc(shards, func(a, b Shard) int { return cmp.Compare(a.Places.Last, b.Places.Last) })
	return func(place memory.Hash) memory.Time {
		i, _ := slices.BinarySearchFunc(shards, place.Point(), func(s Shard, point uint32) int { return cmp.Compare(s.Places.Last, point) })
		if i < len(shards) && shards[i].Places.Contains(place) {
			return shards[i].Time
		}
		return 0
	}
}

func (w *Writer) finishJob() {
	w.node.Stop(w.job.Commit())
	w.job = nil
	w.wake()
}

// NotifyOfRoom has a waiter look again, once a job has ended or in a moment.
func (w *Writer) NotifyOfRoom(waiter Waiter) {
	if !slices.Contains(w.waiting, waiter) {
		w.waiting = append(w.waiting, waiter)
	}
	if !w.looking {
		w.looking = true
		w.loop.At(w.loop.Now()+lookForRoomEvery, func(time.Duration) {
			w.looking = false
			w.wake()
		})
	}
}

func (w *Writer) wake() {
	for _, waiter := range w.waiting {
		waiter.LookForRoom()
	}
	w.waiting = nil
}

// AwaitRoom holds the loop while commits are far ahead of the disk, which bounds their memory.
// Writes wait off the loop before that.
func (w *Writer) AwaitRoom() {
	for !w.node.Stopped() && w.store.Full() {
		if w.job == nil {
			w.job = w.nextJob()
		}
		w.finishJob()
	}
}
