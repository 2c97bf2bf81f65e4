package sim

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// In an outage of the backup target, a reply shows the owner's last epoch that is there. The checker orders
// calls by their exact epochs, so the nodes tell those aside.

type replyID struct {
	place    memory.Hash
	present  memory.Time
	results  int
	revision uint64 // of the last
}

func idOfReply(resp *wire.Response, present memory.Time) replyID {
	id := replyID{place: resp.Place, present: present, results: len(resp.Results)}
	if id.results > 0 {
		id.revision = resp.Results[id.results-1].Revision
	}
	return id
}

// exactEpochs has those of each result, and then the reply's own.
type exactEpochs map[replyID][]uint64

func (w *world) noteExactEpochs(resp *wire.Response, present memory.Time) {
	var epochs []uint64
	for i := range resp.Results {
		epochs = append(epochs, resp.Results[i].Epoch)
	}
	if w.exactEpochs == nil {
		w.exactEpochs = exactEpochs{}
	}
	w.exactEpochs[idOfReply(resp, present)] = append(epochs, resp.Epoch)
}

func (w *world) withExactEpochs(ops []wire.Op, shown *wire.Response) *wire.Response {
	epochs := w.exactEpochs[idOfReply(shown, shown.Now)]
	if epochs == nil {
		return shown
	}
	exact := *shown
	exact.Epoch, exact.Results = epochs[len(shown.Results)], slices.Clone(shown.Results)
	for i := range exact.Results {
		if !ops[i].Kind.Erases() { // which is never lowered, and may share its id with a read of the same instant
			exact.Results[i].Epoch = epochs[i]
		}
	}
	return &exact
}

// noteShownEpochs holds a restore to every epoch that a caller could base a guard on, as to an acknowledged erase.
func (w *world) noteShownEpochs(ops []wire.Op, shown *wire.Response) {
	epoch := shown.Epoch
	for i := range ops {
		if ops[i].Kind != wire.Get {
			epoch = max(epoch, shown.Results[i].Epoch)
		}
	}
	if w.epochs != nil && epoch > w.epochs[shown.Place] {
		w.epochs[shown.Place] = epoch
	}
}

// A keyedWrite is a put under an idempotency key. After a repair, a repeat may apply anew and get another revision.
type keyedWrite struct {
	place    memory.Hash
	key      string
	revision uint64
}

// checkRepeatsEpoch compares what the checker does not see: the epochs as they were shown.
func (w *world) checkRepeatsEpoch(key string, ops []wire.Op, shown *wire.Response) {
	i := slices.IndexFunc(ops, func(op wire.Op) bool { return op.Kind == wire.Put })
	if key == "" || i < 0 {
		return
	}
	id, epoch := keyedWrite{shown.Place, key, shown.Results[i].Revision}, shown.Results[i].Epoch
	if first, repeats := w.shownEpochs[id]; repeats && first != epoch {
		w.fail("repeat: a put at %s showed epoch %d, and its repeat shows %d", shown.Place, first, epoch)
	}
	if w.shownEpochs == nil {
		w.shownEpochs = map[keyedWrite]uint64{}
	}
	w.shownEpochs[id] = epoch
}
