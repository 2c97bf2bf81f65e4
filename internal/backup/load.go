package backup

import (
	"encoding/binary"
	"fmt"
	"maps"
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
	loadBytes   = 256 << 10
	loadNotes   = maxShipment
	loadChanges = 1 << 16 // so that progress shows, however few of them last
)

// A Checkpoint is where a shard's restore goes on: every owner below the place
// is whole, and the tally is theirs.
type Checkpoint struct {
	Place memory.Hash `json:"place"`
	Tally wire.Tally  `json:"tally"`
	Done  bool        `json:"done"`

	// Reach is that of the last range whose increments it has begun to load. No later try may go by another.
	Reach    wire.Reach `json:"reach,omitzero"`
	Replayed uint64     `json:"replayed,omitzero"` // as in wire.BackupProgress
	Lack     string     `json:"lack,omitzero"`     // likewise
}

// A Load is proven items for one log entry.
type Load struct {
	Items []byte
	Next  Checkpoint
	// Parted are notes, as yet without a time, of how far it has taken a range, and of the records that it has taken out of the
	// lifetimes of their backup. A restore of an older backup could not work that out, since it lacks this one's deadlines.
	Parted []Note
}

// A Loader reads a range of places from a backup and its increments, whatever shards they were in.
type Loader struct {
	// Version2 keeps out what a replica of that store version could not read: renewals, and the evidence of imports.
	Version2 bool
	// Version5 adds the evidence of shortened threads that imports read below store floor 6, and leaves out Parted.
	Version5 bool
	// Version7 leaves out the times that wrong clocks have given to erases.
	Version7 bool
	// Trial is for a verification or a rehearsal, beside which the target's cluster may go on.
	Trial bool
	// MaxNotes bounds the evidence that it holds at once, and in proportion what it remembers of the changes.
	MaxNotes int

	plan    *wire.RestorePlan
	places  wire.Range
	from    memory.Hash
	source  *source
	reaches []wire.PlannedReach // still to be opened

	part  *partReader
	owner *owner // whose items of the snapshot are being read
	// An owner's notes become items, of which there may be too many for one Load.
	unsent   []erased               // of that owner
	misdated map[uint64]memory.Time // some of those, by epoch
	queued   []item
	sorter   sorter

	tally wire.Tally
	load  Load
}

// A partReader is the route that a Loader is on.
type partReader struct {
	*route
	places wire.Range // that are both the route's and the Loader's
	index  index
	chunk  int    // the next to fetch
	items  []byte // the rest of the last

	eras  []*era
	notes sheaf // of the owners that have yet to be loaded

	// The increments are read anew for each sheaf, and before the snapshot.
	rewind  rewind
	changed map[memory.Hash]*owner
	weight  int           // of those, until all changes are read
	ahead   []memory.Hash // the places of those, in order, once all changes are read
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
		if l.reaches = l.plan.Reach; l.reaches == nil {
			for _, part := range l.source.Parts {
				l.reaches = append(l.reaches, wire.PlannedReach{Reach: wire.Reach{Range: part.Range, Until: part.Time}})
			}
		}
		for _, planned := range l.reaches {
			l.source.own.arrivals.add(planned.Reach)
		}
	}
	replayed := l.load.Next.Replayed
	full := func() bool {
		return len(l.load.Items) >= loadBytes || len(l.load.Parted) >= loadNotes || l.load.Next.Replayed-replayed >= loadChanges
	}
	for l.load.Items, l.load.Parted = nil, nil; err == nil && !full() && !l.load.Next.Done; {
		err = l.advance()
	}
	return l.load, err
}

func (l *Loader) advance() (err error) {
	switch p := l.part; {
	case len(l.unsent) > 0:
		e := l.unsent[0]
		l.add(evidenceItemOf(l.owner.place, e.epoch, erase.Evidence{Time: e.time, Scope: e.scope, Misdated: l.misdated[e.epoch]}))
		if l.unsent = l.unsent[1:]; l.plan.Fences.Store >= memory.Increments {
			l.load.Next.Replayed++
		}
	case len(l.queued) > 0:
		l.add(l.queued[0])
		l.queued = l.queued[1:]
	case len(l.sorter.items) > 0 && (l.sorter.draining || l.sorter.full() || p.rewind.done()):
		l.load.Items = append(l.load.Items, l.sorter.next()...)
	case p == nil && len(l.reaches) == 0:
		l.load.Next.Place, l.load.Next.Tally, l.load.Next.Done = memory.Hash{}, l.tally, true
	case p == nil:
		reach := l.reaches[0]
		if l.reaches = l.reaches[1:]; reach.Range.Last >= max(l.places.First, l.from.Point()) && reach.Range.First <= l.places.Last {
			err = l.openRoute(reach)
		}
	case !p.rewind.done():
		err = l.nextChange(p)
	case len(p.items) > 0:
		err = l.nextItem(p)
	case p.chunk < len(p.index.Chunks) && (p.chunk == 0 || p.index.Chunks[p.chunk-1].Point() <= p.places.Last):
		p.items, err = get(l.source.bucket, chunkName(p.part, p.chunk))
		p.chunk++
	case p.nextOwner() != nil:
		err = l.beginOwner(item{kind: ownerItem, place: *p.nextOwner()})
	case p.notes.end != nil:
		err = l.readNotes(*p.notes.end)
	default:
		l.part = nil
	}
	return err
}

// nextOwner returns the lowest place that has notes or changes and has yet to be begun, or nil.
func (p *partReader) nextOwner() (place *memory.Hash) {
	if len(p.notes.owned) > 0 {
		place = &p.notes.owned[0].Place
	}
	if len(p.ahead) > 0 && (place == nil || p.ahead[0].Compare(*place) < 0) {
		place = &p.ahead[0]
	}
	return place
}

func (l *Loader) before(place memory.Hash) bool {
	return place.Point() < l.part.places.First || place.Compare(l.from) < 0
}

func (l *Loader) wants(place memory.Hash) bool {
	return !l.before(place) && l.part.places.Contains(place)
}

func (l *Loader) openRoute(planned wire.PlannedReach) error {
	next := &l.load.Next
	begun := next.Reach.Until != 0 && next.Reach.Range == planned.Range
	if begun {
		planned.Reach = next.Reach
	}
	r, err := l.source.routeOf(planned, l.plan.Forks, begun)
	if err != nil {
		return err
	}
	idx, err := l.source.index(r.part)
	if err != nil {
		return err
	}
	places := wire.Range{First: max(l.places.First, r.Range.First), Last: min(l.places.Last, r.Range.Last)}
	if (l.plan.Reach != nil || l.plan.Escorts) && !begun {
		// All owners of the routes before are whole, so no later try goes back to one of those.
		binary.BigEndian.PutUint32(next.Place[:], places.First)
		clear(next.Place[4:])
		next.Tally, next.Reach, next.Lack = l.tally, r.Reach, wire.WithLack(next.Lack, r.lack(planned.Until))
		l.load.Parted = append(l.load.Parted, Note{Reach: &wire.Reach{Range: places, Until: r.Until, Escorts: l.plan.Escorts}})
	}
	l.part = &partReader{route: r, places: places, index: idx}
	l.part.chunk = sort.Search(len(idx.Chunks), func(i int) bool { return !l.before(idx.Chunks[i]) })
	return l.readNotes(l.from)
}

// readNotes replaces the part's notes by those from a place on.
func (l *Loader) readNotes(from memory.Hash) error {
	p := l.part
	wants := func(place memory.Hash) bool { return place.Compare(from) >= 0 && l.wants(place) }
	p.eras, p.notes = nil, sheaf{wants: wants, limit: l.MaxNotes}
	p.rewind, p.changed, p.weight = rewind{legs: slices.Clone(p.legs)}, map[memory.Hash]*owner{}, 0
	if err := l.source.gather(p.index.After, &p.notes); err != nil {
		return err
	}
	p.rewind.escorts = slices.DeleteFunc(p.notes.escorts, func(e placedEscort) bool { return l.useOf(p.route, &e) == noEscort })
	last := Note{Time: l.plan.Time, Era: &Era{Range: wire.Everywhere, Rules: l.plan.Rules}}
	for _, note := range append(withFirstEra(p.part, p.index.Rules, p.notes.general), last) {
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

func (l *Loader) nextChange(p *partReader) (err error) {
	if len(p.rewind.escorts) > 0 {
		err = l.nextEscort(p)
	} else if len(p.rewind.changes) == 0 {
		err = p.rewind.openLeg(l.source.bucket, func(place memory.Hash) bool { return p.notes.wants(place) && p.notes.covers(place) })
	} else if ch := p.rewind.next(); p.notes.covers(ch.item.place) {
		err = l.takeChange(p, &ch)
	}
	if p.weight > weightPerNote*l.MaxNotes && len(p.changed) > 1 {
		p.putOffOwners()
	}
	if p.rewind.done() {
		p.ahead = slices.SortedFunc(maps.Keys(p.changed), memory.Hash.Compare)
	}
	return err
}

// weightPerNote keeps a shard's changed owners to about 50 MB.
const weightPerNote = 4

// putOffOwners leaves the highest quarter of the changed owners to the next sheaf. That loads some of their items again, which does no harm.
func (p *partReader) putOffOwners() {
	places := slices.SortedFunc(maps.Keys(p.changed), memory.Hash.Compare)
	later := places[len(places)*3/4:]
	p.notes.cut(later[0])
	for _, place := range later {
		p.weight -= p.changed[place].weight()
		delete(p.changed, place)
	}
}

func (l *Loader) takeChange(p *partReader, ch *change) (err error) {
	l.load.Next.Replayed++
	it := &ch.item
	o := p.changed[it.place]
	if o == nil {
		if o, err = l.openOwner(it.place); err != nil {
			return err
		}
		p.changed[it.place], p.weight = o, p.weight+o.weight()
		for _, derived := range o.evidenceOfImports(l.Version5) { // what the changes have takes the place of some
			l.sorter.add(&derived)
		}
	}
	if it.record.Revision > o.revision {
		o.revision = it.record.Revision
		l.sorter.add(&item{kind: ownerItem, place: it.place, epoch: o.lastEpoch, revision: o.revision})
	}
	before := o.weight()
	if ch.kind != itemAdded {
		o.later.take(ch, o.history)
	} else if l.admit(o, it, ch.time, &o.tally) {
		o.keepWords(it)
		l.sorter.add(it)
		if word, needed := o.evidenceBeside(it, ch.time); needed {
			l.sorter.add(&word)
		}
	}
	p.weight += o.weight() - before
	return nil
}

func (l *Loader) nextItem(p *partReader) error {
	var it item
	rest, err := it.next(p.items)
	switch next := p.nextOwner(); {
	case err != nil:
		return fmt.Errorf("%s %w", chunkName(p.part, p.chunk-1), ErrDamaged)
	case next != nil && next.Compare(it.place) < 0:
		// This owner is newer than the backup. Its epoch must not fall either.
		return l.beginOwner(item{kind: ownerItem, place: *next})
	case !p.notes.covers(it.place):
		return l.readNotes(*p.notes.end)
	}
	switch p.items = rest; {
	case !l.wants(it.place):
	case it.kind == ownerItem:
		return l.beginOwner(it)
	case l.admit(l.owner, &it, 0, &l.tally):
		l.add(it)
	}
	return nil
}

// admit reports whether an item is to be loaded, and makes it what it is by now. It was written at a logged time, or is of the snapshot.
func (l *Loader) admit(o *owner, it *item, written memory.Time, tally *wire.Tally) bool {
	switch {
	case it.isEvidence():
		return !o.later.supersedes(it, written != 0) && o.updateEvidence(it, written)
	case it.kind == closedItem:
		return o.closing == asInBackup
	case it.kind == openNameItem:
		return true
	case it.kind == formerOwnersItem:
		return !o.erasedWhole(l.plan.Places)
	}
	record := &it.record
	pauses, alive := o.later.update(record, o.history)
	if !alive {
		return false
	}
	thread, deadlines := record.ExpiresWith, o.spanOf(record)
	if !o.proveEscorted(it, written, pauses, &deadlines, tally) {
		return false
	}
	if thread != nil && !l.Version5 {
		if o.placeInThread(record, *thread, &deadlines); record.ExpiresWith == nil || *record.ExpiresWith != *thread {
			l.load.Parted = append(l.load.Parted, o.noteOfParting(record))
		}
	}
	if l.Version2 {
		record.Renewal = barrier.Renewal{}
	}
	it.kind = itemOf(*record).kind // it may have got a renewal's lifetime
	return true
}

func (l *Loader) openOwner(place memory.Hash) (o *owner, err error) {
	p, o := l.part, new(owner)
	eras := p.eras
	notes, folded := p.notes.of(place)
	if l.Trial {
		eras, notes, folded = withinPlan(place, eras, notes, folded)
	}
	o.closing, o.openNames, notes = takeClosing(notes)
	if len(p.legs) > 0 {
		o.reached = p.Until
	}
	var all []Note // if the rows need only some
	if slices.ContainsFunc(notes, o.hasWriteOf) {
		all, notes = slices.Clone(notes), slices.DeleteFunc(notes, o.hasWriteOf)
	}
	o.words, notes = takeWords(notes)
	o.lost = lostCopies(notes)
	if o.history, err = newHistory(place, eras, l.source.markBases(place, p.Until, notes), folded); err != nil {
		return nil, err
	}
	if o.allWords, o.allNotes = o.words, o.notes; all != nil {
		o.allWords, all = takeWords(all)
		o.allNotes, _ = endWithSources(l.source.markBases(place, p.Until, all))
	}
	if !l.source.knowsBases() {
		onlyShortening(o.notes)
	}
	return o, nil
}

// beginOwner is given the owner's counters in the snapshot.
func (l *Loader) beginOwner(counters item) (err error) {
	p, place := l.part, counters.place
	if l.owner = p.changed[place]; l.owner != nil {
		delete(p.changed, place)
		p.ahead, l.queued = p.ahead[1:], l.owner.evidenceOfEnds()
	} else if l.owner, err = l.openOwner(place); err != nil {
		return err
	} else if !l.Version2 {
		l.queued = l.owner.evidenceOfImports(l.Version5)
	}
	p.notes.take(place)
	if counters.epoch, err = l.owner.epochAfter(counters.epoch); err != nil {
		return err
	}
	counters.revision, l.unsent = max(counters.revision, l.owner.revision), l.owner.erases
	if !l.Version7 {
		l.misdated = misdatedErases(l.owner.notes)
	}
	l.load.Next.Place, l.load.Next.Tally = place, l.tally
	l.tally.Add(l.owner.tally)
	l.add(counters)
	if l.owner.closing == closedSince {
		l.add(item{kind: closedItem, place: place})
	}
	for _, givenBy := range l.owner.openNames {
		l.add(item{kind: openNameItem, place: place, givenBy: givenBy})
	}
	return nil
}

func (l *Loader) add(it item) { l.load.Items = codec.Append(l.load.Items, &it) }
