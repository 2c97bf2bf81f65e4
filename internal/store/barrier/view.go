package barrier

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A View is a shard's rows in one snapshot or batch, at one logged time.
//
// Like the store's, its errors are sticky: nothing read through it may be used
// until Err has returned nil.
type View struct {
	*Rules
	Now memory.Time // the logged time
	// OnOwner, if set, is told of each place that Owner opens.
	OnOwner  func(memory.Hash)
	Observer Observer // or nil

	reader    packed.Reader
	present   memory.Time
	needsTime bool
	err       error
	spare     *packedScan
	buffer    []byte // for what is about to be stored
	stateKey  [32]byte
	lifetimes map[lifetimeName]*sharedLifetime // as they are stored

	firstDeadline memory.Time

	batch     packed.Batch // nil in a View that only reads
	budget    budget
	leftOut   LeftOut
	leadBytes int
}

// Read returns a View for a read that arrives at the given present.
func Read(r packed.Reader, rules *Rules, logged, present memory.Time) *View {
	return &View{Rules: rules, Now: logged, reader: r, present: present}
}

// Edit returns a View for the entry that is applied at the given logged time.
func Edit(b packed.Batch, rules *Rules, logged memory.Time) *View {
	return &View{Rules: rules, Now: logged, reader: b, batch: b}
}

// NeedsTime reports whether the read has met a row that expired between the
// logged time and the present. It must then be run again, at a later logged time.
func (v *View) NeedsTime() bool { return v.needsTime }

// FirstDeadline is the earliest of the rows that were judged alive, or zero if none was.
func (v *View) FirstDeadline() memory.Time { return v.firstDeadline }

// NoteDeadline is for a read that shows rows without judging them. None of those ends before it.
func (v *View) NoteDeadline(deadline memory.Time) {
	v.firstDeadline = min(cmp.Or(v.firstDeadline, deadline), deadline)
}

// Err reports stored data that this package cannot have written.
func (v *View) Err() error { return v.err }

func (v *View) fail(err error) {
	if v.err == nil {
		v.err = err
	}
}

// An Owner is the part of a View that lies under one place. Its fields are private,
// so that no row is judged by anything but the erase state that is stored beside it.
type Owner struct {
	*view
	place memory.Hash
	state erase.State
}

type view = View

// View returns what the owner is a part of.
func (o *Owner) View() *View { return o.view }

// Place is where the owner's keys lie.
func (o *Owner) Place() memory.Hash { return o.place }

// Epoch counts the owner's erases.
func (o *Owner) Epoch() uint64 { return o.state.Epoch }

// LastRevision is that of the owner's latest write.
func (o *Owner) LastRevision() uint64 { return o.state.Revision }

// Unfinished reports whether erased rows are still to be deleted.
func (o *Owner) Unfinished() bool { return o.state.Unfinished() }

// Owner reads the erase state of a place.
func (v *View) Owner(place memory.Hash) *Owner {
	if v.OnOwner != nil {
		v.OnOwner(place)
	}
	o := new(Owner)
	o.open(v, place)
	return o
}

// A Reading is the memory for one read of one owner. Its zero value is ready.
type Reading struct {
	view  View
	owner Owner
}

// Begin is Read and View.Owner.
func (m *Reading) Begin(r packed.Reader, rules *Rules, logged, present memory.Time, place memory.Hash) *Owner {
	m.view = View{Rules: rules, Now: logged, reader: r, present: present, spare: m.view.spare, buffer: m.view.buffer}
	m.owner.open(&m.view, place)
	return &m.owner
}

// Edit is the function of that name and View.Owner, for a caller who has the owner's stored erase state.
func (m *Reading) Edit(b packed.Batch, rules *Rules, logged memory.Time, place memory.Hash, state []byte) *Owner {
	m.view = View{Rules: rules, Now: logged, reader: b, batch: b, spare: m.view.spare, buffer: m.view.buffer}
	m.owner.openAs(&m.view, place, state)
	return &m.owner
}

// End lets go of all that was read, so that the memory can be used again.
func (m *Reading) End() {
	spare := m.view.spare
	if *m = (Reading{view: View{spare: spare, buffer: m.view.buffer}}); spare != nil {
		*spare = packedScan{next: spare.next}
	}
}

func (o *Owner) open(v *View, place memory.Hash) {
	o.openAs(v, place, v.storedState(place))
}

func (v *View) storedState(place memory.Hash) []byte { return v.reader.Get(v.keyOfState(place)) }

func (v *View) keyOfState(place memory.Hash) []byte {
	return append(v.stateKey[:0], layout.EraseState(place)...)
}

// StoredState is the owner's erase state as Reading.Edit takes it.
func (o *Owner) StoredState() []byte { return o.storedState(o.place) }

func (o *Owner) openAs(v *View, place memory.Hash, stored []byte) {
	state, err := erase.Decode(place, stored)
	if slices.ContainsFunc(state.Pending, func(p erase.Pending) bool { return !v.Names.knows(p.At) }) ||
		slices.ContainsFunc(state.Cascades, func(s erase.Cascade) bool { return !v.Names.knows(s.At) }) {
		state, err = erase.State{}, fmt.Errorf("an erase at place %s follows an unknown migration", place)
	}
	v.fail(err)
	*o = Owner{view: v, place: place, state: state}
}

// Owners yields the shard's owners, from the given place on.
func (v *View) Owners(from memory.Hash) iter.Seq[*Owner] {
	return func(yield func(*Owner) bool) {
		span := layout.Owners(v.Range)
		if from.Point() >= v.Range.First {
			span.Start = layout.Owner(from).Start
		}
		for place := range packed.Places(v.reader, span) {
			if !yield(v.Owner(place)) {
				return
			}
		}
	}
}

// Evidence gathers the evidence of the erases since the open migration began.
func (o *Owner) Evidence(migration uint64) erase.Dossier {
	return o.state.Since(o.reader, o.place, migration)
}

// RecentErases gathers the evidence of the erases after an epoch, from a time on.
func (o *Owner) RecentErases(after uint64, from memory.Time) erase.Dossier {
	return o.state.Recent(o.reader, o.place, after, from)
}

func (o *Owner) load(part layout.RevisionPart, revision uint64) *Row {
	stored := o.reader.Get(o.key(part, revision))
	if stored == nil {
		return nil
	}
	if row := new(Row); o.decode(row, revision, stored) {
		return row
	}
	return nil
}

func (o *Owner) decode(row *Row, revision uint64, stored []byte) bool {
	o.budget.bytes += len(stored)
	row.revision = revision
	c := codec.Decoder(stored)
	if row.code(&c); c.Finish() != nil {
		o.Corrupt(revision, "cannot be decoded")
		return false
	}
	if row.sharing != nil {
		o.share(row)
	}
	return true
}

// Corrupt fails the View because of a row that cannot be as it is.
func (o *Owner) Corrupt(revision uint64, problem string) {
	o.fail(fmt.Errorf("revision %d of place %s %s", revision, o.place, problem))
}
