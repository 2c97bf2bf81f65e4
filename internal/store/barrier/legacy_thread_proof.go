package barrier

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// From store floor 7, one pass takes the place of Regroup. It brings a row into its thread only if it can prove
// which that is. It sets any other apart with its present deadline, and lists it among its owner's doubts.

// A ThreadProof is the terms of that pass.
type ThreadProof struct {
	Began memory.Time `json:"began,omitzero"`
	// Raised says that rows of store version 5 may be as it left them. Its lifetimes did not list their rows.
	Raised bool `json:"raised,omitzero"`
	// LeftFloor5 is when the store floor rose to 6, if it did. Version 6's pass may have guessed the threads of older rows.
	LeftFloor5 memory.Time `json:"left_floor_5,omitzero"`
	// Restored says that any restored row may be of store version 5.
	Restored bool `json:"restored,omitzero"`
}

// A standing is what the pass makes of a row with a shared lifetime.
type standing int

const (
	inPlace   standing = iota // in its thread, or in a part that moves with it
	astray                    // its thread is known, but does not move it
	unproven                  // its thread is not known
	ambiguous                 // it is in a thread however a re-key ends, but its put may have named another
	setApart                  // it was unproven or ambiguous
)

func (p ThreadProof) standingOf(l Live) standing {
	threads, name, origin := l.owner.Threads(), l.row.name, l.row.sharing.origin
	if rekey.IsDoubt(origin) {
		return setApart
	}
	_, in := threads.Of(name, origin)
	fromBelowFloor6 := p.LeftFloor5 != 0 && l.row.updatedAt <= p.LeftFloor5
	mayBeGuessed := fromBelowFloor6 && threads.Rekeyed() && threads.MayBeGuessed(name, origin)
	if in && !mayBeGuessed && (!threads.Rekeyed() || !p.isOfVersion5(l)) {
		return inPlace
	}
	switch proven := !mayBeGuessed && threads.Proves(name, origin); {
	case in && proven:
		return inPlace
	case in:
		return ambiguous
	case !proven:
		return unproven
	}
	if home, _ := l.home(); l.isInPartOf(home) {
		return inPlace
	}
	return astray
}

// Changes reports whether the pass has yet to move a record with a shared lifetime, or to set it apart.
func (p ThreadProof) Changes(l Live) bool {
	stands := p.standingOf(l)
	return stands != inPlace && stands != setApart
}

func (p ThreadProof) isOfVersion5(l Live) bool {
	o := l.owner
	if p.Restored && l.row.revision <= o.RevisionBase {
		return true
	}
	return p.Raised && o.reader.Get(o.listingOf(l.row)) == nil
}

func (o *Owner) listingOf(row *Row) []byte {
	return layout.Descendant(o.place, o.lifetime(row.sharing.origin).scope, row.revision)
}

// Findings are what a batch of the pass has met.
type Findings struct {
	Doubts  bool
	Waiting bool // a row has to wait for the end of a re-key
}

// ProveThreads is the pass, from a revision down. While a re-key is open it changes no row whose right change depends
// on how that ends, and marks the owner instead. An ambiguous row cannot wait, since a restore would list it.
// It tells of each row that it has changed, and returns what Visit does.
func (o *Owner) ProveThreads(from uint64, p ThreadProof, rekeying bool, found *Findings, changed func(before, after Live)) (next uint64) {
	if from == Newest && o.AwaitsRekey() {
		o.batch.Delete(o.waitingKey())
	}
	return o.visitShared(from, func(row *Row, live Live) {
		stands := p.standingOf(live)
		if rekeying && (stands == astray || stands == unproven) {
			o.batch.Set(o.waitingKey(), nil)
			found.Waiting = true
			return
		}
		after := *row
		mayMove := !rekeying || stands == ambiguous
		moved := mayMove && o.rehome(live, stands, p.Began, &after)
		found.Doubts = found.Doubts || (Live{row: &after}).InDoubt()
		switch {
		case moved:
			changed(live, Live{owner: o, row: &after})
			o.reschedule(&after, o.deadline(&after))
			o.observeAmended(after.revision, &after)
		case o.Threads().WentByKeys(): // so that takesIn finds it, should its lifetime end during the pass
			o.batch.Set(o.listingOf(row), nil)
		default:
			o.Skip()
		}
	})
}

// rehome gives a copy of a row the lifetime that it should have, and reports whether that is another.
func (o *Owner) rehome(live Live, stands standing, began memory.Time, row *Row) bool {
	if stands == inPlace || stands == astray {
		homes := live.homes()
		at := slices.IndexFunc(homes, func(home memory.Namespace) bool { return o.takesIn(o.lifetime(home), row, began) })
		if at >= 0 {
			o.moveTo(homes[at], row)
			return true
		}
	}
	switch {
	case stands == inPlace || stands == setApart:
		return false
	case o.Threads().Rekeyed():
		o.moveTo(rekey.DoubtOrigin(row.revision), row)
	default: // an edited import has named a thread outside its namespace, which it cannot be in
		o.unshare(row)
	}
	return true
}

// AwaitsRekey reports whether the pass has left a row of the owner until a re-key has ended.
func (o *Owner) AwaitsRekey() bool { return o.reader.Get(o.waitingKey()) != nil }

// The keys of these two scopes are not UTF-8, so no ancestor has them.
func (o *Owner) waitingKey() []byte {
	return layout.Descendant(o.place, erase.Scope(o.Hasher, o.place, memory.Namespace{}, "\xffwaiting"), 1)
}

func (o *Owner) doubtList() memory.Hash {
	return erase.Scope(o.Hasher, o.place, memory.Namespace{}, "\xffdoubts")
}

// MaxProofLooks bounds the rows that a write reads to learn whether its thread is proven.
const MaxProofLooks = 1000

// NeedsNoProof reports whether the pass is known to have nothing to do for the owner, so that no write need wait for it.
func (o *Owner) NeedsNoProof(p ThreadProof) bool {
	looks := 0
	for row := range o.All(Newest) {
		if looks++; looks > MaxProofLooks {
			return false
		}
		if row.sharing == nil {
			continue
		}
		live, fate := o.Judge(row)
		if fate == Alive && p.Changes(live) {
			return false
		}
	}
	return true
}

// InDoubt reports whether the pass has set the record apart.
func (l Live) InDoubt() bool { return l.row.sharing != nil && rekey.IsDoubt(l.row.sharing.origin) }

// DoubtIn returns the revision of a live record in doubt that a thread covers, or zero.
// If the owner has too many doubts to tell, it returns any of them.
func (o *Owner) DoubtIn(thread memory.Namespace) (revision uint64) {
	looks := 0
	for row := range o.listedRows([]memory.Hash{o.doubtList()}, Newest, 0) {
		looks++
		twin, hasTwin := o.Names.OtherName(row.name)
		covered := thread.Covers(row.name.Namespace) || hasTwin && thread.Covers(twin.Namespace)
		if !covered && looks <= MaxProofLooks {
			continue
		}
		if _, fate := o.Judge(row); fate == Alive {
			return row.revision
		}
	}
	return 0
}

// Thread returns the namespace whose records a touch or a renewal of this one moves, in the layout of its stored name.
func (l Live) Thread() (_ memory.Namespace, has bool) {
	origin := l.TouchedWith()
	if origin == nil {
		return memory.Namespace{}, false
	}
	return l.owner.Threads().Of(l.row.name, *origin)
}
