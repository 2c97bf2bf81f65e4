package shard

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A record that goes with a source leaves no evidence under its own name. A stale
// copy of it, from a slow run or a late retry, would bring its content back with no
// ancestors. From store floor 4 those are refused.

// wouldRevive reports whether the record that had a name at an epoch may have gone with
// a source since: it is absent, or the one in its place began after the next erase.
func (w *writing) wouldRevive(name memory.Name, epoch uint64) bool {
	if !w.owner.CascadeSince(epoch) {
		return false
	}
	live, alive := w.owner.Alive(name)
	return !alive || w.mayHaveBegunAfter(epoch, live)
}

// maxOtherNames bounds a refusal, which is remembered. The caller's next attempt learns of the rest.
const maxOtherNames = 100

// checkOtherNames refuses the puts that ask for it if a basis is their record under another name,
// and says which. Their caller cannot tell that the two are one, and so what a put may be a copy of.
func (w *writing) checkOtherNames() *memory.Error {
	if w.StoreFence() < memory.MendedVersion || !w.mayHaveOtherNames(w.req) {
		return nil
	}
	var bases []wire.Basis
	byOrigin := map[memory.Source][]int{} // only those of the puts, since an origin may be far longer than its name
	for i := range w.req.Ops {
		op := &w.req.Ops[i]
		if bases = append(bases, op.BasedOn...); op.AsksOtherNames() {
			byOrigin[w.names().Origin(w.req.NameOf(op))] = nil
		}
	}
	for i, basis := range bases {
		if name, status := w.names().Resolve(basis.Of(w.req.Owner)); status != rekey.Gone {
			origin := w.names().Origin(name)
			if earlier, isPut := byOrigin[origin]; isPut {
				byOrigin[origin] = append(earlier, i)
			}
		}
	}
	var pairs []string
	unpaired := map[memory.Source]bool{} // or each put of one name would pass all its bases again
	for i := range w.req.Ops {
		if op := &w.req.Ops[i]; op.AsksOtherNames() && len(pairs) < maxOtherNames && !unpaired[w.req.NameOf(op).Source()] {
			name, before := w.req.NameOf(op), len(pairs)
			for _, j := range byOrigin[w.names().Origin(name)] {
				if bases[j].Source != name.Source() && len(pairs) < 2*maxOtherNames {
					pairs = append(pairs, fmt.Sprintf("%d=%d", i+1, j+1))
				}
			}
			unpaired[name.Source()] = len(pairs) == before
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	return memory.Errorf(memory.Conflict, "based_on has memories under other names than they are put by, as operation=memory: %s", strings.Join(pairs, " "))
}

func (s *State) mayHaveOtherNames(req *wire.Request) bool {
	return len(s.rules.Renames) > 0 && slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return op.AsksOtherNames() })
}

// mayHaveBegunAfter reports whether a record may be newer than the erase that ended an epoch.
// An imported one has the created_at of its line, so the owner's last import stands in for that.
func (w *writing) mayHaveBegunAfter(epoch uint64, live barrier.Live) bool {
	began := live.Header().CreatedAt
	if live.Epoch() > epoch {
		began = max(began, w.evidence().LatestArrival(live.Name()))
	}
	return began >= erase.TimeOf(w.batch, w.owner.Place(), epoch+1, 0)
}
