package backup

import (
	"fmt"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// These keep a Load from holding up a node's loop for long.
const (
	loadBytes = 256 << 10
	loadNotes = maxShipment
)

// A Checkpoint is where a shard's restore goes on: every owner below the place
// is whole, and the tally is theirs.
type Checkpoint struct {
	Place memory.Hash `json:"place"`
	Tally wire.Tally  `json:"tally"`
	Done  bool        `json:"done"`
}

// A Load is proven items for one log entry.
type Load struct {
	Items []byte
	Next  Checkpoint
	// Parted are notes, as yet without a time, of the records that it has taken out of the lifetimes of their backup.
	// A restore of an older backup could not work that out, since it lacks this one's deadlines.
	Parted []Note
}

// A Loader reads a range of places from a backup, whatever shards they were in.
type Loader struct {
	// Version2 keeps out what a replica of that store version could not read: renewals, and the evidence of imports.
	Version2 bool
	// Version5 adds the evidence of shortened threads that imports read below store floor 6, and leaves out Parted.
	Version5 bool
	// Trial is for a verification or a rehearsal, beside which the target's cluster may go on.
	Trial bool
	// MaxNotes bounds the evidence that it holds at once.
	MaxNotes int

	plan   *wire.RestorePlan
	places wire.Range
	from   memory.Hash
	source *source
	parts  []wire.Part // still to be opened

	part  *partReader
	owner *history
	lost  erase.Imported // its evidence for erase.LostCopies, or zero
	// The owner's notes become items, of which there may be too many for one Load.
	unsent    []Note // whose erases come first
	queued    []item
	shortened map[memory.Hash]bool // by scope
	words     lostWords
	closing   closing

	tally wire.Tally
	load  Load
}

// A partReader is the part that a Loader is in.
type partReader struct {
	wire.Part
	index index
	chunk int    // the next to fetch
	items []byte // the rest of the last

	eras  []*era
	notes sheaf // of the owners that have yet to be loaded
}

// NewLoader returns a Loader that goes on from a checkpoint.
func NewLoader(plan *wire.RestorePlan, places wire.Range, from Checkpoint) *Loader {
	return &Loader{MaxNotes: maxSheaf, plan: plan, places: places, from: from.Place, tally: from.Tally, load: Load{Next: from}}
}

// Step returns the next Load. After an error the Loader is of no more use.
func (l *Loader) Step(b Bucket) (_ Load, err error) {
	if l.source == nil {
		if l.source, err = openSource(b, l.plan.Backup, l.plan.Claim, l.plan.Ceiling, l.MaxNotes); err != nil {
			return Load{}, err
		}
		l.parts = l.source.Parts
	}
	for l.load.Items, l.load.Parted = nil, nil; err == nil && len(l.load.Items) < loadBytes && len(l.load.Parted) < loadNotes && !l.load.Next.Done; {
		err = l.advance()
	}
	return l.load, err
}

func (l *Loader) advance() (err error) {
	switch p := l.part; {
	case len(l.unsent) > 0:
		if note := &l.unsent[0]; note.Epoch != 0 {
			l.add(item{kind: evidenceItem, place: note.Place, epoch: note.Epoch, evidence: erase.Evidence{Time: note.Time, Scope: note.Scope}})
		}
		l.unsent = l.unsent[1:]
	case len(l.queued) > 0:
		l.add(l.queued[0])
		l.queued = l.queued[1:]
	case p == nil && len(l.parts) == 0:
		l.load.Next = Checkpoint{Tally: l.tally, Done: true}
	case p == nil:
		part := l.parts[0]
		if l.parts = l.parts[1:]; part.Range.Last >= max(l.places.First, l.from.Point()) && part.Range.First <= l.places.Last {
			err = l.openPart(part)
		}
	case len(p.items) > 0:
		err = l.nextItem(p)
	case p.chunk < len(p.index.Chunks) && (p.chunk == 0 || p.index.Chunks[p.chunk-1].Point() <= l.places.Last):
		p.items, err = get(l.source.bucket, chunkName(p.Part, p.chunk))
		p.chunk++
	case len(p.notes.owned) > 0:
		err = l.beginOwner(item{kind: ownerItem, place: p.notes.owned[0].Place})
	case p.notes.end != nil:
		err = l.readNotes(*p.notes.end)
	default:
		l.part = nil
	}
	return err
}

func (l *Loader) before(place memory.Hash) bool {
	return place.Point() < l.places.First || place.Compare(l.from) < 0
}

func (l *Loader) wants(place memory.Hash) bool { return !l.before(place) && l.places.Contains(place) }

func (l *Loader) openPart(part wire.Part) error {
	idx, err := l.source.index(part)
	if err != nil {
		return err
	}
	l.part = &partReader{Part: part, index: idx}
	l.part.chunk = sort.Search(len(idx.Chunks), func(i int) bool { return !l.before(idx.Chunks[i]) })
	return l.readNotes(l.from)
}

// readNotes replaces the part's notes by those from a place on.
func (l *Loader) readNotes(from memory.Hash) error {
	p := l.part
	wants := func(place memory.Hash) bool {
		return place.Compare(from) >= 0 && l.wants(place) && p.Range.Contains(place)
	}
	p.eras, p.notes = nil, sheaf{wants: wants, limit: l.MaxNotes}
	if err := l.source.gather(p.index.After, &p.notes); err != nil {
		return err
	}
	last := Note{Time: l.plan.Time, Era: &Era{Range: wire.Everywhere, Rules: l.plan.Rules}}
	for _, note := range append(withFirstEra(p.Part, p.index.Rules, p.notes.general), last) {
		if note.Era != nil {
			e, err := compile(*note.Era, note.Time, l.plan.Places)
			if err != nil {
				return err
			}
			e.excess, e.restores, p.eras = note.excess, note.restores, append(p.eras, e)
		}
	}
	return nil
}

func (l *Loader) nextItem(p *partReader) error {
	var it item
	rest, err := it.next(p.items)
	switch {
	case err != nil:
		return fmt.Errorf("%s %w", chunkName(p.Part, p.chunk-1), ErrDamaged)
	case len(p.notes.owned) > 0 && p.notes.owned[0].Place.Compare(it.place) < 0:
		// This owner is newer than the backup. Its epoch must not fall either.
		return l.beginOwner(item{kind: ownerItem, place: p.notes.owned[0].Place})
	case !p.notes.covers(it.place):
		return l.readNotes(*p.notes.end)
	}
	switch p.items = rest; {
	case !l.wants(it.place):
	case it.kind == ownerItem:
		return l.beginOwner(it)
	case it.kind == importedItem && it.scope == erase.LostCopies: // of an earlier restore, which still counts
		it.imported.UpdatedAt, it.imported.Revision = max(it.imported.UpdatedAt, l.lost.UpdatedAt), max(it.imported.Revision, l.lost.Revision)
		l.add(it)
	case (it.kind == importedItem || it.kind == sequelItem) && l.shortened[it.scope]: // which is newer
	case it.kind == sequelItem && l.words.notes[it.scope] != nil:
		l.add(l.words.after(it.place, it.scope, it.imported.Words()))
	case it.kind == closedItem:
		if l.closing == asInBackup {
			l.add(it)
		}
	case it.kind == formerOwnersItem:
		if !l.owner.erasedWhole(l.plan.Places) {
			l.add(it)
		}
	case it.isEvidence():
		l.add(it)
	default:
		l.addIfAlive(it)
	}
	return nil
}

func (l *Loader) addIfAlive(it item) {
	record, thread, deadlines := &it.record, it.record.ExpiresWith, l.owner.spanOf(&it.record)
	if !l.owner.prove(record, &deadlines, &l.tally) {
		return
	}
	if thread != nil && !l.Version5 {
		if l.owner.placeInThread(record, *thread, &deadlines); record.ExpiresWith == nil || *record.ExpiresWith != *thread {
			l.load.Parted = append(l.load.Parted, l.owner.noteOfParting(record))
		}
	}
	if l.Version2 {
		record.Renewal = barrier.Renewal{}
	}
	it.kind = itemOf(*record).kind // it may have got a renewal's lifetime
	l.add(it)
}

func (l *Loader) beginOwner(owner item) (err error) {
	eras, notes := l.part.eras, l.part.notes.take(owner.place)
	if l.Trial {
		eras, notes = withinPlan(owner.place, eras, notes)
	}
	l.closing, notes = takeClosing(notes)
	l.words, notes = takeWords(notes)
	l.lost = lostCopies(notes)
	if l.owner, err = newHistory(owner.place, owner.epoch, eras, l.source.markBases(owner.place, notes)); err != nil {
		return err
	}
	if !l.source.knowsBases() {
		onlyShortening(l.owner.notes)
	}
	l.load.Next = Checkpoint{Place: owner.place, Tally: l.tally}
	owner.epoch, l.unsent = l.owner.epoch, l.owner.notes
	l.add(owner)
	if l.closing == closedSince {
		l.add(item{kind: closedItem, place: owner.place})
	}
	if l.Version2 {
		return nil
	}
	l.shortened = map[memory.Hash]bool{}
	if l.lost.UpdatedAt != 0 {
		l.queued = append(l.queued, item{kind: importsItem, place: owner.place}, // or no backup would look for it
			item{kind: importedItem, place: owner.place, scope: erase.LostCopies, imported: l.lost})
	}
	for i, scope := range l.words.scopes {
		if i == 0 {
			l.queued = append(l.queued, item{kind: importsItem, place: owner.place, imports: erase.Imports{First: l.words.notes[scope][0].heard}})
		}
		l.queued = append(l.queued, l.words.after(owner.place, scope, erase.Words{}))
	}
	l.queueShortened(l.owner.notes)
	return nil
}

func lostCopies(notes []Note) (lost erase.Imported) {
	imported, renames := false, uint64(0)
	for _, note := range notes {
		if imported, renames = imported || note.Rekeyed, max(renames, note.Renames); imported && note.Epoch != 0 {
			lost = erase.Imported{UpdatedAt: note.Time, Revision: renames}
		}
	}
	return lost
}

// queueShortened keeps out the lines that are older than a write which brought their
// record's deadline forward, or gave it a source or a thread that may have ended it. They may have
// been imported since the backup, and the evidence of that is lost.
func (l *Loader) queueShortened(notes []Note) {
	first, cut := true, map[memory.Hash]bool{}
	for _, note := range slices.Backward(notes) {
		if note.movesThread() {
			if cut[note.Scope] = true; !l.Version5 {
				continue
			}
		}
		if ends := note.Deadline != 0 || note.erasedByHeir || note.Joins() && note.Scope != note.Lifetime && cut[note.Lifetime]; !ends || l.shortened[note.Scope] {
			continue
		}
		if first {
			l.queued = append(l.queued, item{kind: importsItem, place: note.Place, imports: erase.Imports{First: note.Time}})
		}
		l.shortened[note.Scope], first = true, false
		l.queued = append(l.queued, item{kind: importedItem, place: note.Place, scope: note.Scope, imported: erase.Imported{UpdatedAt: note.Time - 1}})
	}
}

func (l *Loader) add(it item) { l.load.Items = codec.Append(l.load.Items, &it) }
