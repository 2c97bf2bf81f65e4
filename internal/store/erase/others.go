package erase

import "github.com/lanternway/lethe/internal/base/memory"

// Others tells an owner's erases from the deletes that a run has made itself. The index has
// only the last erase of each scope, so it reads the evidence, from the newest epoch down.
type Others struct {
	times  *Times
	own    map[uint64]bool        // the epochs that the run has made
	unread uint64                 // the newest epoch that it has yet to read
	latest map[memory.Hash]uint64 // the last epoch at which another erased each scope
	lost   uint64                 // the last epoch whose evidence cannot be read
}

// Others returns the erases up to an epoch, but for a run's own. Its work counts among the looks.
func (e *Times) Others(epoch uint64, own map[uint64]bool) *Others {
	return &Others{times: e, own: own, unread: epoch, latest: map[memory.Hash]uint64{}}
}

// Erased reports whether another has erased just this scope after an epoch. It means nothing
// once the Times has looked too long.
func (o *Others) Erased(scope memory.Source, after uint64) bool {
	for ; o.unread > after && !o.times.LookedTooLong(); o.unread-- {
		if !o.own[o.unread] {
			o.read(o.unread)
		}
	}
	hash := o.times.Scope(scope.Namespace, scope.Key)
	return max(o.latest[hash], o.lost) > after
}

func (o *Others) read(epoch uint64) {
	o.times.looks++
	evidence, ok := evidenceOf(o.times.index.Batch, o.times.index.Place, epoch)
	if !ok {
		o.lost = max(o.lost, epoch)
		return
	}
	o.latest[evidence.Scope] = max(o.latest[evidence.Scope], epoch)
}

// Made reports whether another made the erase of an epoch. It counts as a look, and says yes once there were too many.
func (o *Others) Made(epoch uint64) bool {
	o.times.looks++
	return !o.own[epoch] || o.times.LookedTooLong()
}
