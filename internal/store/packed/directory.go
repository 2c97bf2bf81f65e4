package packed

import (
	"encoding/binary"
	"iter"
	"math"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A directory caches one small key of each owner, and follows the commits that change it. Finding
// such a key in the store costs as much as reading a value from the disk, so it is made to hold
// them all: an owner takes about 40 bytes beside the value, and no pointer.
type directory struct {
	drawers []drawer
	changes [counters]atomic.Uint64
	limit   int // of one drawer
	taken   atomic.Int64
	lender  *cache // which has the room that it does not take
}

// A drawer is the cards of some places, oldest first. A change adds a card, and a drawer that is
// full is copied without those that are outdated. So a value that was handed out never changes.
type drawer struct {
	sync.Mutex
	cards []byte
	index map[uint32]uint32 // by tagOf, where the current card begins; places with one tag oust each other
	taken int
}

// A card is a place, one more than the length of its value or else zero, and the value.
type card []byte

const (
	placeBytes  = len(memory.Hash{})
	indexBytes  = 16      // about, for each card
	wasRead     = 1 << 31 // in the index: since it was last passed over
	drawerBytes = 256 << 10
)

func tagOf(place memory.Hash) uint32 { return binary.BigEndian.Uint32(place[4:]) }

func (c card) place() memory.Hash { return memory.Hash(c) }

// cut takes a card with any that follow it.
func (c card) cut() (value []byte, size int) {
	length, n := binary.Uvarint(c[placeBytes:])
	if size = placeBytes + n; length > 0 {
		size += int(length - 1)
		value = c[placeBytes+n : size : size]
	}
	return value, size
}

func (d *directory) init(limit int64, lender *cache) {
	d.drawers, d.lender = make([]drawer, max(min(limit/(32<<10), stripes), limit/drawerBytes, 1)), lender
	d.limit = int(limit) / len(d.drawers)
}

func (d *directory) hasRoom() bool { return d.taken.Load() < int64(d.limit*len(d.drawers))*7/8 }

func (d *directory) open(place memory.Hash) *drawer {
	dr := &d.drawers[uint64(binary.BigEndian.Uint32(place[8:]))*uint64(len(d.drawers))>>32]
	dr.Lock()
	return dr
}

// A version tells whether a place's key has changed since a reader's moment.
type version uint64

const (
	noVersion version = 0
	latest    version = math.MaxUint64 // of a reader that has no moment
)

// Places share so many counters of their changes.
const counters = 4096

func counterOf(place memory.Hash) int { return int(binary.BigEndian.Uint16(place[14:])) % counters }

func (d *directory) changesOf(place memory.Hash) *atomic.Uint64 { return &d.changes[counterOf(place)] }

// versions are those of all places at one moment.
type versions [counters]version

func (v *versions) of(place memory.Hash) version { return v[counterOf(place)] }

func (d *directory) versions() *versions {
	all := new(versions)
	for i := range all {
		all[i] = version(d.changes[i].Load() + 1)
	}
	return all
}

func (d *directory) version(place memory.Hash) version { return version(d.changesOf(place).Load() + 1) }

// outdate comes with a commit to a place's key, so that no older reader fills or trusts it.
func (d *directory) outdate(place memory.Hash) { d.changesOf(place).Add(1) }

func (d *directory) outdateAll() {
	for i := range d.changes {
		d.changes[i].Add(1)
	}
}

func (d *directory) current(place memory.Hash, as version) bool {
	return as == latest || as == d.version(place)
}

// get finds a nil value if the store has none.
func (d *directory) get(place memory.Hash, as version) (value []byte, found bool) {
	dr := d.open(place)
	defer dr.Unlock()
	at, found := dr.index[tagOf(place)]
	c := card(dr.cards[at&^wasRead:])
	if !found || c.place() != place || !d.current(place, as) {
		return nil, false
	}
	if at&wasRead == 0 {
		dr.index[tagOf(place)] = at | wasRead
	}
	value, _ = c.cut()
	return value, true
}

// fill keeps a copy of what a reader has found, unless that may have changed since.
func (d *directory) fill(place memory.Hash, value []byte, as version) {
	dr := d.open(place)
	defer dr.Unlock()
	if !d.current(place, as) {
		return
	}
	tag, length := tagOf(place), 0
	if value != nil {
		length = len(value) + 1
	}
	read := dr.index[tag] & wasRead
	if size := placeBytes + binary.MaxVarintLen32 + len(value); size > cap(dr.cards)-len(dr.cards) {
		if delete(dr.index, tag); size+indexBytes > d.limit {
			return
		}
		d.makeRoom(dr, size)
	}
	dr.index[tag] = uint32(len(dr.cards)) | read
	dr.cards = append(binary.AppendUvarint(append(dr.cards, place[:]...), uint64(length)), value...)
}

// set follows a commit.
func (d *directory) set(place memory.Hash, value []byte) { d.fill(place, value, latest) }

// forgetAll follows the deletion of many.
func (d *directory) forgetAll(deleted func(place memory.Hash) bool) {
	for i := range d.drawers {
		dr := &d.drawers[i]
		dr.Lock()
		for c := range dr.all() {
			if deleted(c.place()) {
				delete(dr.index, tagOf(c.place()))
			}
		}
		dr.Unlock()
	}
}

// all yields the current cards, each with what the index has for it.
func (dr *drawer) all() iter.Seq2[card, uint32] {
	return func(yield func(card, uint32) bool) {
		for at := 0; at < len(dr.cards); {
			c := card(dr.cards[at:])
			_, size := c.cut()
			if indexed, found := dr.index[tagOf(c.place())]; found && int(indexed&^wasRead) == at && !yield(c[:size], indexed) {
				return
			}
			at += size
		}
	}
}

// makeRoom leaves at least an eighth free, which bounds the copying for each card.
func (d *directory) makeRoom(dr *drawer, size int) {
	for c := range dr.all() {
		size += len(c)
	}
	crowded := func() bool { return len(dr.index) > 0 && size+indexBytes*len(dr.index) > d.limit*7/8 }
	for crowded() {
		for c, at := range dr.all() {
			if !crowded() {
				break
			}
			if at&wasRead != 0 {
				dr.index[tagOf(c.place())] = at &^ wasRead
			} else {
				delete(dr.index, tagOf(c.place()))
				size -= len(c)
			}
		}
	}
	// The index grows with the cards, so the two share the drawer's bytes as they do now.
	used := size + indexBytes*(len(dr.index)+1)
	taken := max(min(used*3/2+1<<10, d.limit), used)
	cards := make([]byte, 0, size*taken/used)
	for c, at := range dr.all() {
		dr.index[tagOf(c.place())], cards = uint32(len(cards))|at&wasRead, append(cards, c...)
	}
	if dr.index == nil {
		dr.index = map[uint32]uint32{}
	}
	d.taken.Add(int64(taken - dr.taken))
	d.lender.lend(int64(taken - dr.taken))
	dr.cards, dr.taken = cards, taken
}
