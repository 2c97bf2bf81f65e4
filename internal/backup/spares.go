package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// A record that was brought into its thread since the backup may end apart from the lifetime that it has there, and from the
// thread's other records. So it is loaded into a spare of that thread, where it keeps its deadline until the thread is written.

// spares are those that an owner's loaded records have taken, each with its deadline and its last renewal.
type spares map[memory.Namespace]ending

// placeInThread sets the lifetime of a proven record, given that of its backup and the ties that it has at last.
func (h *history) placeInThread(record *barrier.Carried, backedUp memory.Namespace, last *span) {
	rules := &h.chapters[len(h.chapters)-1].rules
	threads := rules.Names.Threads(true)
	if doubt := rekey.DoubtOrigin(record.Revision); h.isInDoubt(record, backedUp, last.hasOnly(rules.LifetimeScope(h.place, doubt))) {
		record.ExpiresWith = &doubt
		return
	}
	var choices []memory.Namespace
	if record.ExpiresWith != nil {
		if !rekey.IsSpare(backedUp) {
			return
		}
		choices = append(choices, backedUp)
	}
	if home, has := threads.Home(record.Name, backedUp); has {
		isTied := func(origin memory.Namespace) bool { return last.hasOnly(rules.LifetimeScope(h.place, origin)) }
		if all := threads.Spares(home); record.ExpiresWith != nil || isTied(home) || slices.ContainsFunc(all, isTied) {
			choices = append(choices, all...)
		}
	}
	record.ExpiresWith = h.spares.take(choices, ending{record.ExpiresAt, max(record.UpdatedAt, record.Renewal.At)})
}

// isInDoubt reports whether the lost cluster's pass had set a record apart, or would have.
func (h *history) isInDoubt(record *barrier.Carried, backedUp memory.Namespace, noted bool) bool {
	first, last := &h.chapters[0], &h.chapters[len(h.chapters)-1]
	if last.Fences.Store < memory.ProvenThreads {
		return false
	}
	threads := last.rules.Names.Threads(true)
	asVersion5LeftIt := first.Fences.Store < memory.WholeVersion && record.ExpiresWith != nil
	judgeable := asVersion5LeftIt && threads.Rekeyed() && !threads.UnderWay()
	return noted || judgeable && !threads.Proves(record.Name, backedUp)
}

func (s *span) hasOnly(lifetime memory.Hash) bool {
	return s.own.at == 0 && len(s.ties) == 1 && s.ties[0].lifetime == lifetime
}

// take returns the first that is free or has the same ending, or nil.
func (taken spares) take(choices []memory.Namespace, e ending) *memory.Namespace {
	for _, spare := range choices {
		if has, used := taken[spare]; !used || has == e {
			taken[spare.Clone()] = e
			return &spare
		}
	}
	return nil
}

// noteOfParting is the one that a put would leave, without its time.
func (h *history) noteOfParting(record *barrier.Carried) Note {
	rules := &h.chapters[0].rules
	note := Note{Place: h.place, Scope: erase.Scope(rules.Hasher, h.place, record.Namespace, record.Key), Until: int64(record.ExpiresAt)}
	if record.ExpiresWith != nil {
		note.Lifetime = rules.LifetimeScope(h.place, *record.ExpiresWith)
	}
	return note
}
