package packed

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// An entry is a row, with what a Query needs to pass over it unread. One that has lapsed
// still hides its revision in older tiers, so a delete is an entry that lapsed at time zero.
type entry struct {
	Row
	name   term
	spaces spaceSet // all that its namespace lies under
}

func (e *entry) lapsed(now memory.Time) bool { return e.Lapses <= now }

func (e *entry) lasts() bool { return e.Lapses == memory.UntilErased }

func (e *entry) size() int { return slotBytes + len(e.Bytes) }

func deletion(revision uint64) entry { return entry{Row: Row{Revision: revision}} }

func entryOf(place memory.Hash, row Row) entry {
	if row.Lapses == 0 {
		return deletion(row.Revision)
	}
	if isBody(row.Revision) {
		return entry{Row: row}
	}
	name := nameIn(row.Bytes)
	return entry{row, termOf(place, name), spacesOf(place, name.Namespace)}
}

func spacesOf(place memory.Hash, ns memory.Namespace) (spaces spaceSet) {
	for prefix := range ns.Prefixes() {
		spaces |= spaceTerm(place, prefix).space()
	}
	return spaces
}

func nameIn(row []byte) (name memory.Name) {
	c := codec.Decoder(row)
	name.Code(&c)
	return name
}

// A term is the hash of a name or of a namespace. A match is only a lead, but a caller
// who could make many collide would slow the node, hence the strong hash.
type term uint32

func termOf(place memory.Hash, name memory.Name) term {
	input := append(make([]byte, 0, 192), place[:]...)
	input = append(name.Namespace.AppendTo(append(input, name.Owner...)), name.Key...)
	sum := sha256.Sum256(input)
	return term(binary.BigEndian.Uint32(sum[:]))
}

func spaceTerm(place memory.Hash, ns memory.Namespace) term {
	return termOf(place, memory.Name{Namespace: ns})
}

// A spaceSet is a Bloom filter of namespaces.
type spaceSet uint64

func (t term) space() spaceSet { return 1<<(t%64) | 1<<(t>>6%64) }

// A run is entries by rising revision. It has the same form in memory and on disk, so
// reading one parses nothing, and it has no pointer for each row. A run may be appended
// to, which its copies do not see.
type run struct {
	slots  []byte
	rows   []byte
	spaces spaceSet // of all its entries
}

const slotBytes = 32

var little = binary.LittleEndian

func runOf(entries []entry) run {
	r := run{slots: make([]byte, 0, slotBytes*len(entries)), rows: make([]byte, 0, sizeOf(entries)-slotBytes*len(entries))}
	for i := range entries {
		r.append(&entries[i])
	}
	return r
}

func sizeOf(entries []entry) (size int) {
	for i := range entries {
		size += entries[i].size()
	}
	return size
}

func (r *run) append(e *entry) {
	r.rows, r.spaces = append(roomy(r.rows, len(e.Bytes)), e.Bytes...), r.spaces|e.spaces
	r.slots = appendSlot(roomy(r.slots, slotBytes), e, len(r.rows))
}

func (r *run) grow(entries, bytes int) {
	r.slots, r.rows = roomy(r.slots, slotBytes*entries), roomy(r.rows, bytes)
}

// roomy grows by half, so that a tail's bytes are copied twice. Append would copy them four times.
func roomy(b []byte, more int) []byte {
	if cap(b)-len(b) >= more {
		return b
	}
	return append(slices.Grow([]byte(nil), len(b)+len(b)/2+more), b...)
}

func appendSlot(b []byte, e *entry, end int) []byte {
	b = little.AppendUint64(slices.Grow(b, slotBytes), e.Revision)
	b = little.AppendUint64(little.AppendUint64(b, uint64(e.Lapses)), uint64(e.spaces))
	return little.AppendUint32(little.AppendUint32(b, uint32(e.name)), uint32(end))
}

// A slot has an entry's numbers, and where its bytes end.
type slot [slotBytes]byte

func (s *slot) revision() uint64    { return little.Uint64(s[:]) }
func (s *slot) lapses() memory.Time { return memory.Time(little.Uint64(s[8:])) }
func (s *slot) spaces() spaceSet    { return spaceSet(little.Uint64(s[16:])) }
func (s *slot) name() term          { return term(little.Uint32(s[24:])) }

func (r *run) len() int              { return len(r.slots) / slotBytes }
func (r *run) slot(i int) *slot      { return (*slot)(r.slots[i*slotBytes:]) }
func (r *run) revision(i int) uint64 { return r.slot(i).revision() }

func (r *run) end(i int) uint32 {
	if i < 0 {
		return 0
	}
	return little.Uint32(r.slot(i)[28:])
}

func (r *run) row(i int) Row {
	end := r.end(i)
	return Row{r.revision(i), r.slot(i).lapses(), r.rows[r.end(i-1):end:end]}
}

// top is the highest revision, or zero.
func (r *run) top() uint64 {
	if r.len() == 0 {
		return 0
	}
	return r.revision(r.len() - 1)
}

// upTo counts the entries up to a revision.
func (r *run) upTo(revision uint64) int {
	switch {
	case r.top() <= revision:
		return r.len()
	case r.revision(0) > revision:
		return 0
	}
	return sort.Search(r.len(), func(i int) bool { return r.revision(i) > revision })
}

func (r *run) has(revision uint64) bool {
	n := r.upTo(revision)
	return n > 0 && r.revision(n-1) == revision
}

// endsWithAll reports whether its last entries are every revision from one down to just above another.
func (r *run) endsWithAll(from, above uint64) bool {
	n := from - above
	return from > above && n <= uint64(r.len()) && r.top() == from && r.revision(r.len()-int(n)) == above+1
}

// entries point into the run.
func (r *run) entries() []entry {
	entries := make([]entry, r.len())
	for i := range entries {
		entries[i] = entry{r.row(i), r.slot(i).name(), r.slot(i).spaces()}
	}
	return entries
}

// Code is the binary form.
func (r *run) Code(c *codec.Coder) {
	codec.Word(c, &r.spaces)
	codec.Bytes(c, &r.slots)
	codec.Bytes(c, &r.rows)
	c.Require(len(r.slots)%slotBytes == 0 && int(r.end(r.len()-1)) == len(r.rows))
}

// appendRun appends the binary form of a run without making it first.
func appendRun(b []byte, entries []entry) []byte {
	var spaces spaceSet
	for i := range entries {
		spaces |= entries[i].spaces
	}
	b, end := binary.AppendUvarint(little.AppendUint64(b, uint64(spaces)), uint64(slotBytes*len(entries))), 0
	for i := range entries {
		end += len(entries[i].Bytes)
		b = appendSlot(b, &entries[i], end)
	}
	b = binary.AppendUvarint(b, uint64(end))
	for i := range entries {
		b = append(b, entries[i].Bytes...)
	}
	return b
}

// overlay merges entries of two tiers. Of a revision that both have, it keeps the newer tier's.
func overlay(newer, older []entry) []entry {
	if len(older) == 0 {
		return newer
	}
	merged := make([]entry, 0, len(newer)+len(older))
	for _, e := range newer {
		for ; len(older) > 0 && older[0].Revision <= e.Revision; older = older[1:] {
			if older[0].Revision < e.Revision {
				merged = append(merged, older[0])
			}
		}
		merged = append(merged, e)
	}
	return append(merged, older...)
}
