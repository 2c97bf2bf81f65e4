package packed

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A model is what a Store must seem to be. A change makes a copy, so old ones can be kept.
type model struct {
	now    memory.Time
	owners map[memory.Hash]modelOwner
}

type modelOwner struct {
	state []byte // what lies under its erase state's key
	rows  map[uint64]Row
}

// editing returns a copy in which the given owners may be changed.
func (m model) editing(places ...memory.Hash) model {
	owners := map[memory.Hash]modelOwner{}
	maps.Copy(owners, m.owners)
	for _, place := range places {
		rows := map[uint64]Row{}
		maps.Copy(rows, m.owners[place].rows)
		owners[place] = modelOwner{m.owners[place].state, rows}
	}
	return model{m.now, owners}
}

func (m model) without(places wire.Range) model {
	m = m.editing()
	maps.DeleteFunc(m.owners, func(place memory.Hash, _ modelOwner) bool { return places.Contains(place) })
	return m
}

func (m model) rows(q Query) (found []Row) {
	for _, row := range m.owners[q.Place].rows {
		name := nameOf(row)
		covers := func(ns memory.Namespace) bool { return ns.Covers(name.Namespace) }
		if q.Above < row.Revision && row.Revision <= q.From && row.Lapses > q.Now &&
			(!q.Named || name == q.Name) && (len(q.Under) == 0 || slices.ContainsFunc(q.Under, covers)) {
			found = append(found, row)
		}
	}
	slices.SortFunc(found, func(a, b Row) int { return cmp.Compare(b.Revision, a.Revision) })
	return found
}

func (m model) all(place memory.Hash) Query {
	return Query{Place: place, Now: m.now, From: math.MaxUint64}
}

// differs holds a reader's answers to a Query against the model's.
func (m model) differs(r Reader, q Query) error {
	var got []Row
	r.Rows(q, func(row Row) bool {
		got = append(got, row)
		return true
	})
	want := m.rows(q)
	if !slices.EqualFunc(got, want, sameRow) {
		return fmt.Errorf("%+v\n finds %s\n and not %s", q, describe(got), describe(want))
	}
	if newest, found := r.Newest(q); found != (len(want) > 0) || found && !sameRow(newest, want[0]) {
		return fmt.Errorf("the newest of %+v is %s (%t), of %s", q, describe([]Row{newest}), found, describe(want))
	}
	return nil
}

func sameRow(a, b Row) bool {
	return a.Revision == b.Revision && a.Lapses == b.Lapses && bytes.Equal(a.Bytes, b.Bytes)
}

func describe(rows []Row) (text []string) {
	for _, row := range rows {
		text = append(text, fmt.Sprint(row.Revision, markerIn(row)))
	}
	return text
}

// A row of these tests has a marker that no other has, by which its bytes can be searched for.
func rowOf(revision uint64, lapses memory.Time, name memory.Name, marker, padding int) Row {
	c := codec.Encoder(nil)
	name.Code(&c)
	return Row{revision, lapses, fmt.Appendf(c.Buffer(), "%*s<row %d>", padding, "", marker)}
}

func nameOf(row Row) (name memory.Name) {
	c := codec.Decoder(row.Bytes)
	name.Code(&c)
	return name
}

func markerIn(row Row) string {
	return string(row.Bytes[max(bytes.LastIndex(row.Bytes, []byte("<row ")), 0):])
}

// Owners 0 and 1 are neighbours in a stripe, and the last has the highest place there is.
var places = []memory.Hash{{0x10, 1, 15: 1}, {0x10, 1, 15: 2}, {0, 15: 3}, {0x11, 15: 4}, {0x80, 15: 5}, {0xff, 0xff, 0xff, 0xff, 15: 6}}

var namespaces = []memory.Namespace{
	memory.NewNamespace("a"), memory.NewNamespace("a", "b"), memory.NewNamespace("a", "b", "c"), memory.NewNamespace("a", "c"),
	memory.NewNamespace("b"), memory.NewNamespace("rare"), {},
}

// skewed draws the first few far more often than the rest.
func skewed[T any](random *rand.Rand, from []T) T {
	return from[min(random.IntN(len(from)), random.IntN(len(from)), random.IntN(len(from)+3))]
}

func drawName(random *rand.Rand) memory.Name {
	return memory.Name{Owner: "o", Namespace: skewed(random, namespaces), Key: fmt.Sprint(random.IntN(200))}
}

func (m model) drawQuery(random *rand.Rand, place memory.Hash) Query {
	q, revisions := m.all(place), slices.Sorted(maps.Keys(m.owners[place].rows))
	near := func() uint64 {
		if len(revisions) == 0 {
			return 1
		}
		return revisions[random.IntN(len(revisions))] + uint64(random.IntN(5)/4)
	}
	switch random.IntN(5) {
	case 0:
		q.From = near()
		q.Above = q.From - 1
	case 1:
		q.Named, q.Name = true, drawName(random)
		if row, ok := m.owners[place].rows[near()]; ok {
			q.Name = nameOf(row)
		}
	case 2:
		q.From, q.Above = near(), near()/2
		fallthrough
	default:
		for range random.IntN(3) * (1 + random.IntN(3)) {
			q.Under = append(q.Under, namespaces[random.IntN(len(namespaces))])
		}
	}
	return q
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
