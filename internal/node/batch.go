package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is the reads of a request that also writes. A repeat cannot run again
// those that the writes have changed. So the node sees to it that the first attempt
// is the one that answers, and that its reply leaves with a validity worth having.

// A batchID is a request's id at its place.
type batchID struct{ place, id memory.Hash }

var (
	errAnswering      = memory.Errorf(memory.Unavailable, "an earlier attempt at this batch is still being answered")
	errMayHaveExpired = memory.Errorf(memory.Unavailable, "the batch reads a record that has expired by one of the two clocks that the node hears, and not yet by the other")
)

// validityPerByte allows for passing a large reply on, through a gateway, at 50 MB/s.
const validityPerByte = 20 * time.Nanosecond

// evidenceValidity is for a batch whose answer waits for the backup target. It is granted
// beforehand, since no renewal can follow once a record that the batch read is erased or
// expires. It is the most that leaves room for a batch that reads and erases behind it.
const evidenceValidity = wire.MaxValidity - wire.BatchValidity

// leastValidity is short, so that the owner's next erase is quick, if a caller whose
// reply lapses can still show that its records live. It cannot for one that the batch
// itself has erased or replaced.
func leastValidity(batch *wire.Request) time.Duration {
	for i := range batch.Ops {
		op := &batch.Ops[i]
		getsIt := func(other wire.Op) bool {
			return other.Kind == wire.Get && other.Key == op.Key && other.Namespace == op.Namespace
		}
		if op.Kind.Erases() || op.Kind.Writes() && slices.ContainsFunc(batch.Ops, getsIt) {
			return wire.BatchValidity
		}
	}
	return wire.DefaultValidity
}

// showsReplaced reports whether a batch's reads hold a record that it has written over.
// Of a list or search, only the results can tell.
func showsReplaced(batch *wire.Request, resp *wire.Response) (shows bool) {
	written := map[memory.Name]bool{}
	for i := range batch.Ops {
		if op := &batch.Ops[i]; op.Kind.Writes() {
			written[memory.Name{Owner: batch.Owner, Namespace: op.Namespace, Key: op.Key}] = true
		}
	}
	for i := range resp.Results {
		_ = resp.Results[i].Records.Each(func(record memory.Record) { shows = shows || written[record.Name] }) // just encoded
	}
	return shows
}

// preview has a batch wait for a first run of its reads. While the node is unsure of the present, a reply
// cannot show a record that may have expired. That must be found out before the writes apply.
func (w *write) preview(now time.Duration) verdict {
	s, n, at := w.shard, w.shard.node, w.entry.Time
	if w.unshowable != nil {
		return refuse(w.unshowable)
	}
	if w.previewed || !w.Reads() || n.clock.Latest(now).Sub(at) <= commitAllowance {
		return next
	}
	w.previewed = true
	unwritten := &shard.Outcome{Response: &wire.Response{Place: w.place, Results: make([]wire.Result, len(w.Ops))}}
	n.reads.Complete(&w.Request, s.state.At(at), n.store.SnapshotOf(w.place), unwritten, func(resp *wire.Response, corrupt error) {
		if corrupt != nil {
			n.failRead(w.request, corrupt, errStopped)
			return
		}
		if first := resp.FirstDeadline; first != 0 && first < n.clock.Latest(now) {
			w.unshowable = errMayHaveExpired
		}
		n.loop.Post(w.run)
	})
	return wait
}

// runReads runs the reads of a batch that has been applied, and answers it.
func (w *write) runReads(confirmAt time.Duration, outcome *shard.Outcome) {
	n := w.shard.node
	n.reads.Complete(&w.Request, w.state, w.snapshot, outcome, func(resp *wire.Response, corrupt error) {
		if corrupt != nil {
			n.failRead(w.request, corrupt, errUnknown)
			return
		}
		w.endByDeadline(resp)
		if w.Validity < wire.BatchValidity && showsReplaced(w.wire(), resp) {
			w.Validity = wire.BatchValidity // answerFresh extends the reply's to this
		}
		n.loop.Post(func(now time.Duration) { w.renewReads(confirmAt, now, resp) })
	})
}

// answerFresh answers, after extending a validity that slow reads or a long wait
// have used up. That takes what a new read takes: a confirmed leader, and a grant
// before the snapshot. If it fails, the caller finds the reply lapsed, and repeats.
func (w *write) answerFresh(resp *wire.Response) {
	s, n := w.shard, w.shard.node
	if w.snapshot == nil || resp.Err != nil {
		w.answer(resp)
		return
	}
	now := n.host.Elapsed()
	wanted := w.Validity + time.Duration(resp.RecordBytes())*validityPerByte
	if left := w.Arrived + resp.Validity - now; left >= min(wanted, wire.MaxValidity)-min(w.Validity, wire.BatchValidity)/2 {
		w.answer(resp)
		return
	}
	s.confirm(now, func(confirmed bool) {
		confirmedAt := n.host.Elapsed()
		present, latest := n.clock.Present(confirmedAt), n.clock.Latest(confirmedAt)
		// In another term, another leader may have acknowledged a repeat.
		if !confirmed || s.term != w.term || present == 0 || s.state.AdmitKeys(w.Permit.Keys()) != nil {
			w.answer(resp)
			return
		}
		granted := n.reads.Horizon.Grant(resp.Place, now, wanted).Validity()
		state, snapshot := s.state, n.store.SnapshotOf(resp.Place)
		n.host.Go(func() {
			holds, corrupt := state.StillHolds(snapshot, w.state, w.wire(), resp, latest)
			if err := cmp.Or(snapshot.Close(), corrupt); err != nil {
				n.failRead(w.request, err, errUnknown)
				return
			}
			if taken := now - w.Arrived; holds {
				resp.Validity = taken - taken/1000 + granted // the caller's clock may run slower
			}
			n.loop.Post(func(time.Duration) { w.answer(resp) })
		})
	})
}
