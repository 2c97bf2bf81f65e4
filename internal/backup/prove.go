package backup

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/migrate"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A restored row lives through all that it missed, one era at a time. Within an
// era names and policies stand still, so there the barrier judges its deadline,
// and the evidence is held against its names, as in a rollback. Between eras it
// is renamed as the migration would have renamed it.

// An era is an Era, compiled.
type era struct {
	Era
	began    memory.Time
	excess   time.Duration // as in a Note
	restores int           // as in its note
	rules    barrier.Rules
	mappings []*rekey.Mapping // one for each rename
}

func compile(e Era, began memory.Time, hasher memory.Hasher) (*era, error) {
	names, err := barrier.NewNames(e.Renames)
	if err != nil {
		return nil, err
	}
	compiled := &era{Era: e, began: began}
	compiled.rules = barrier.Rules{Range: e.Range, Hasher: hasher, Names: names}.WithPolicies(barrier.PoliciesOf(e.Policies), nil)
	for _, rename := range e.Renames {
		mapping, invalid := rekey.Compile(rename.Migration)
		if invalid != nil {
			return nil, invalid
		}
		compiled.mappings = append(compiled.mappings, mapping)
	}
	return compiled, nil
}

// stage counts the changes of names so far: each rename begins, and then ends.
func stage(renames []wire.Rename) int {
	if len(renames) > 0 && renames[len(renames)-1].State == wire.BothNames {
		return 2*len(renames) - 1
	}
	return 2 * len(renames)
}

func (e *era) precedes(note *Note) bool {
	return e.began < note.Time || e.began == note.Time && e.excess < note.excess
}

// A chapter is what happened to one owner in one era.
type chapter struct {
	*era
	ended     memory.Time
	erases    erase.Dossier
	deadlines map[memory.Hash][]int // the other notes of each scope, as the history counts them
	followed  map[stretch]tie
}

// A history is what happened to one owner after its backup.
type history struct {
	place    memory.Hash
	chapters []chapter
	notes    []Note   // by time
	erases   []erased // all of them, also those among the notes
	// The epochs before and after the erases, if there are any.
	firstEpoch, lastEpoch uint64

	firstErases map[int]nextErases // after each restore
	spares      spares
	escorted    bool // it has taken an escort
}

var errMovedOn = errors.New("the target has evidence that is newer than this restore, so its cluster is still running; restore again, into a new cluster")

// withinPlan ends an owner's evidence before the first change of names that is newer than the last era, the plan's.
func withinPlan(place memory.Hash, eras []*era, notes []Note, folded []erased) ([]*era, []Note, []erased) {
	final := eras[len(eras)-1]
	at := slices.IndexFunc(eras, func(e *era) bool { return e.Range.Contains(place) && stage(e.Renames) > stage(final.Renames) })
	if at < 0 {
		return eras, notes, folded
	}
	notes = slices.DeleteFunc(notes, func(note Note) bool { return eras[at].precedes(&note) })
	folded = slices.DeleteFunc(folded, func(e erased) bool { return eras[at].precedes(&Note{Time: e.time}) })
	return append(eras[:at:at], final), notes, folded
}

// newHistory takes the eras and the owner's notes, both by time, and its folded erases. The last era is
// the restore's own. It uses the notes and the erases up.
func newHistory(place memory.Hash, eras []*era, notes []Note, folded []erased) (*history, error) {
	h, final := &history{place: place, spares: spares{}}, eras[len(eras)-1]
	h.notes, h.firstErases = endWithSources(notes)
	for _, e := range eras {
		if !e.Range.Contains(place) {
			continue
		}
		if n := len(h.chapters); n > 0 {
			if stage(e.Renames) < stage(h.chapters[n-1].Renames) {
				return nil, errMovedOn
			}
			h.chapters[n-1].ended = e.began
		}
		h.chapters = append(h.chapters, chapter{era: e, ended: final.began})
	}
	counts := make([]int, len(h.chapters)) // of their erases
	for i := range h.notes {
		if note := &h.notes[i]; note.Epoch == 0 {
			h.chapters[h.chapterOf(note)].file(note.Scope, i)
		} else {
			counts[h.chapterOf(note)]++
		}
	}
	for _, e := range folded {
		counts[h.chapterOf(&Note{Time: e.time})]++
	}
	return h, h.fileErases(withErases(folded, h.notes), counts)
}

func (h *history) chapterOf(note *Note) int {
	return sort.Search(len(h.chapters)-1, func(i int) bool { return !h.chapters[i+1].precedes(note) })
}

// fileErases takes them by epoch, which is the order of time, and how many each chapter has.
func (h *history) fileErases(erases []erased, counts []int) error {
	if h.erases = erases; len(erases) == 0 {
		return nil
	}
	h.firstEpoch, h.lastEpoch = erases[0].epoch-1, erases[0].epoch-1
	for _, e := range erases {
		if h.lastEpoch++; e.epoch != h.lastEpoch {
			return h.errNoErase(h.lastEpoch)
		}
	}
	for i, count := range counts {
		h.chapters[i].erases, erases = dossierOf(h.place, erases[:count]), erases[count:]
	}
	return nil
}

func (h *history) errNoErase(epoch uint64) error {
	return fmt.Errorf("%w: nothing shows the erase that took the owner at %s to epoch %d", ErrGap, h.place, epoch)
}

// epochAfter is given the owner's epoch in the snapshot.
func (h *history) epochAfter(before uint64) (uint64, error) {
	if len(h.erases) > 0 && h.firstEpoch != before {
		return 0, h.errNoErase(before + 1)
	}
	return max(before, h.lastEpoch), nil
}

func (c *chapter) file(scope memory.Hash, note int) {
	if c.deadlines == nil {
		c.deadlines, c.followed = map[memory.Hash][]int{}, map[stretch]tie{}
	}
	c.deadlines[scope] = append(c.deadlines[scope], note)
}

// prove reports whether a record is still alive, and if so gives it the name, the
// layout and the deadline that it has by now. It takes the record's span along.
// One from an increment was written at a later time than zero, and its thread may have had pauses.
func (h *history) prove(record *barrier.Carried, written memory.Time, pauses []pause, deadlines *span, tally *wire.Tally) (alive bool) {
	first := h.chapterOf(&Note{Time: written})
	reached := stage(h.chapters[first].Renames)
	for i := first; i < len(h.chapters); i++ {
		c := &h.chapters[i]
		if i > first && c.restores > h.chapters[i-1].restores {
			*deadlines = h.restart(*deadlines, record, c.restores)
		}
		fits := true
		for ; reached < stage(c.Renames); reached++ {
			fits = fits && c.advance(record, reached)
		}
		if fits && c.deadlines != nil {
			h.live(deadlines, c, h.scopesOf(record, c))
			deadlines.give(record)
		}
		switch {
		case !fits || !c.names(record):
			tally.Unfit++
			return false
		case h.erased(record, c):
			tally.Erased++
			return false
		case c.rules.Expired(record, c.ended), c.hidInAPause(record, pauses):
			tally.Expired++
			return false
		}
	}
	// A migration that is still open is left with all its rows moved.
	if last := h.chapters[len(h.chapters)-1]; reached%2 == 1 && !turn(record, last.mappings[reached/2], rekey.Old) {
		tally.Unfit++
		return false
	}
	tally.Restored++
	return true
}

// erased holds the record against a chapter's evidence, under every name that it and its ancestors had then.
func (h *history) erased(record *barrier.Carried, c *chapter) bool {
	return c.rules.Erased(c.erases, record.Name, record.Lineage, record.Epoch)
}

func (h *history) scopesOf(record *barrier.Carried, c *chapter) (scopes []memory.Hash) {
	for _, name := range c.rules.Names.Aliases(record.Name) {
		scopes = append(scopes, erase.Scope(c.rules.Hasher, h.place, name.Namespace, name.Key))
	}
	return scopes
}

// erasedWhole reports whether the owner has been erased since the backup.
func (h *history) erasedWhole(hasher memory.Hasher) bool {
	whole := erase.Scope(hasher, h.place, memory.Namespace{}, "")
	return slices.ContainsFunc(h.erases, func(e erased) bool { return e.scope == whole })
}

// names reports whether an erase can still reach the record by each of its ancestors.
func (e *era) names(record *barrier.Carried) bool {
	_, whole := e.rules.Names.Ancestors(record.Owner, record.Lineage)
	return whole
}

// advance takes a record through the change of names that follows a stage. The
// migration's check never saw a row that had been overwritten, so it may not fit.
func (e *era) advance(record *barrier.Carried, stage int) (fits bool) {
	mapping := e.mappings[stage/2]
	switch {
	case stage%2 == 0:
		return mapping.Side(record.Name) != rekey.New
	case e.Renames[stage/2].State == wire.NewNames:
		return turn(record, mapping, rekey.Old)
	default:
		return turn(record, mapping, rekey.New)
	}
}

// turn gives a record that is on one side of a mapping its other layout.
func turn(record *barrier.Carried, mapping *rekey.Mapping, from rekey.Side) (fits bool) {
	if mapping.Side(record.Name) != from {
		return true
	}
	var problem string
	record.Name, record.Value, problem = migrate.Translate(mapping, record.Name, record.Value)
	return problem == ""
}
