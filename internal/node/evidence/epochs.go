package evidence

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A repair or a restore goes on from an owner's last epoch at the target. It gives any later one out again,
// and a guard that held that one would miss the new erase. So no reply shows an epoch whose evidence the
// target may lack. It waits for the shipment. Once the target has been away for as long as an erase waits,
// it shows the last epoch that is there. An epoch that is too low only makes a guard refuse.
// But a write with an idempotency key must show the same result at each repeat. So its entry says which epochs it leaves
// out, and that is kept with its outcome. If it was logged before the target seemed to be away, its result is withheld.

// ErrEpochOverdue replaces that result.
var ErrEpochOverdue = memory.Errorf(wire.Unconfirmed, "this has taken effect, but its acknowledgement waits for the backup target, "+
	"which lacks an earlier erase of this owner. Repeat it once the target is back; `lethe backup status` shows when")

// lastEpoch returns the highest that a response shows.
func lastEpoch(resp *wire.Response) uint64 {
	if resp.Err != nil {
		return 0
	}
	epoch := resp.Epoch
	for i := range resp.Results {
		epoch = max(epoch, resp.Results[i].Epoch)
	}
	return epoch
}

// HasShippedEpochs reports, on any goroutine and without waiting, that a response needs neither AwaitEpochs nor LowerEpochs.
func (s *Shipper) HasShippedEpochs(resp *wire.Response) bool {
	epoch := lastEpoch(resp)
	if epoch == 0 {
		return true
	}
	state, o := s.shard.Shown(), &s.overdue
	if !state.Founded() {
		return false
	}
	j := state.Journaled().Journal
	if j.Shipped >= j.Last.Note {
		return true
	}
	if j.AwaitsParent() || !o.mu.TryRLock() {
		return false
	}
	defer o.mu.RUnlock()
	return o.index.ShippedEpoch(state.Journaled(), resp.Place, epoch) == epoch
}

// AwaitEpochs calls done once the target has the evidence of a response's epochs, or is late with it.
func (s *Shipper) AwaitEpochs(resp *wire.Response, done func(shipped bool)) {
	if s.indexOverdue() {
		s.loop.Post(func(time.Duration) { s.AwaitEpochs(resp, done) })
		return
	}
	now, state, epoch := s.loop.Now(), s.shard.Shown(), lastEpoch(resp)
	switch left := patience - s.Lag(now); {
	case s.shippedEpoch(state, resp.Place, epoch) == epoch:
		done(true)
	case left <= 0 || !state.Founded():
		done(false)
	default:
		j, release := state.Journal(), s.holdReply(resp.Place)
		s.awaitUntil(Note{j.Stream, j.Last.Note}, now+left, func(unconfirmed *memory.Error) {
			shipped := unconfirmed == nil || unconfirmed == errUnlogged
			release(shipped)
			done(shipped)
		})
	}
}

// Unshipped returns an owner's first epoch that the target lacks, or zero if there is none or the target does not seem to be away.
// It also reports whether replies no longer wait for that.
func (s *Shipper) Unshipped(place memory.Hash, now time.Duration) (epoch uint64, late bool) {
	lag := s.Lag(now)
	if lag == 0 || lag < Retry && s.failure == nil {
		return 0, false
	}
	if s.indexOverdue() {
		return 1, false // AwaitEpochs goes on with the index
	}
	if shipped := s.shippedEpoch(s.shard.Shown(), place, math.MaxUint64); shipped < math.MaxUint64 {
		return shipped + 1, lag >= patience
	}
	return 0, false
}

// LastShipped returns the highest of a response's epochs that the target has.
func (s *Shipper) LastShipped(resp *wire.Response) uint64 {
	return s.shippedEpoch(s.shard.Shown(), resp.Place, lastEpoch(resp))
}

// LowerEpochs has a response show no epoch beyond one. It leaves those that name an erase: the request's
// own are confirmed by now, and the one that a get has found is nothing to base a put on.
func LowerEpochs(req *wire.Request, resp *wire.Response, shipped uint64) {
	readAt := resp.Epoch
	resp.Epoch = min(readAt, shipped)
	for i := range resp.Results {
		switch result, kind := &resp.Results[i], req.Ops[i].Kind; {
		case kind == wire.Get && readAt > shipped:
			result.MarkEpochLowered()
		case kind != wire.Get && !kind.Erases():
			result.Epoch = min(result.Epoch, shipped)
		}
	}
}

// shippedEpoch looks at this shard's journal, for itself or for a child.
func (s *Shipper) shippedEpoch(own *shard.State, place memory.Hash, epoch uint64) uint64 {
	if !own.Founded() {
		return 0
	}
	o := &s.overdue
	o.mu.Lock()
	j, _ := o.catchUp(s.shard, own)
	epoch = o.index.ShippedEpoch(own.Journaled(), place, epoch)
	o.mu.Unlock()
	if !j.AwaitsParent() {
		return epoch
	}
	parent := s.shard.ShipperOf(j.Parent.Shard)
	if parent == nil {
		return 0
	}
	theirs := parent.shard.Shown()
	if !holdsSplit(theirs, j) {
		return 0
	}
	return parent.shippedEpoch(theirs, place, epoch)
}
