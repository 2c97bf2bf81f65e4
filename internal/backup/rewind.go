package backup

import (
	"fmt"
	"path"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A restore reads the changes newest first, and the snapshot last. So when it meets a record, it knows
// what has become of it, and can prove and load it at once. It never stores what was replaced or erased.

// A rewind goes back along a route, down to its snapshot.
type rewind struct {
	escorts []placedEscort // beyond the route's end
	legs    []link
	changes [][]byte // that are left of the leg in hand
}

func (r *rewind) done() bool { return len(r.escorts)+len(r.legs)+len(r.changes) == 0 }

// openLeg takes the last leg, and keeps its changes to some places.
func (r *rewind) openLeg(b Bucket, wants func(memory.Hash) bool) error {
	leg := r.legs[len(r.legs)-1]
	r.legs[len(r.legs)-1], r.legs = link{}, r.legs[:len(r.legs)-1]
	if leg.bundle != "" {
		return r.openBundle(b, leg)
	}
	if leg.parcel != "" {
		return r.openParcel(b, leg)
	}
	c := codec.Decoder(leg.Changes)
	for !c.Failed() && len(c.Buffer()) > 0 {
		ch, rest := change{}, c.Buffer()
		if ch.Code(&c); leg.From < ch.time && ch.time <= leg.To && wants(ch.item.place) {
			r.changes = append(r.changes, rest[:len(rest)-len(c.Buffer())])
		}
	}
	if c.Failed() {
		return fmt.Errorf("the increment of places %v that ends at %s %w", leg.Range, leg.To, ErrDamaged)
	}
	return nil
}

// openParcel gives a leg its changes again. A node that still runs may have bundled them since the search.
func (r *rewind) openParcel(b Bucket, leg link) error {
	objects, err := b.Get(leg.parcel)
	if err != nil {
		return err
	}
	hasLeg := func(s Span) bool {
		return s.Range == leg.Range && s.Repairs == leg.Repairs && s.From <= leg.From && leg.To <= s.To
	}
	if parcel, err := unpackIncrements(leg.parcel, objects[0]); err == nil {
		if i := slices.IndexFunc(parcel, func(in Increment) bool { return hasLeg(in.Span) }); i >= 0 {
			r.legs = append(r.legs, link{Increment: Increment{leg.Span, parcel[i].Changes}})
			return nil
		}
	}
	folder := path.Dir(path.Dir(leg.parcel)) + "/" + fmt.Sprintf(bundlesFormat, leg.Range.First, leg.Range.Last)
	err = eachNamed(b, folder, func(name string) error {
		if span, ok := parseBundle(leg.Range, name); ok && hasLeg(span) {
			leg.bundle = folder + name
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case leg.bundle == "":
		return fmt.Errorf("%s %w", leg.parcel, ErrMissing)
	}
	return r.openBundle(b, leg)
}

// openBundle puts the bundle's increments in the place of its leg.
func (r *rewind) openBundle(b Bucket, leg link) error {
	objects, err := b.Get(leg.bundle)
	if err != nil {
		return err
	}
	bundle, err := unpackIncrements(leg.bundle, objects[0])
	if err != nil {
		return err
	}
	links := make([]link, len(bundle))
	for i, in := range bundle {
		links[i].Increment = in
	}
	var within route
	within.Until = leg.From
	if err := within.follow(links, leg.To, nil); err != nil || within.Until != leg.To {
		return fmt.Errorf("%s %w", leg.bundle, ErrDamaged)
	}
	r.legs = append(r.legs, within.legs...)
	return nil
}

// next returns the last change of the leg in hand.
func (r *rewind) next() (ch change) {
	encoded := r.changes[len(r.changes)-1]
	r.changes[len(r.changes)-1], r.changes = nil, r.changes[:len(r.changes)-1]
	c := codec.Decoder(encoded)
	if ch.Code(&c); ch.kind == revisionAmended { // which is kept, and must not hold on to the whole leg
		ch, c = change{}, codec.Decoder(slices.Clone(encoded))
		ch.Code(&c)
	}
	return ch
}

// sortedBytes is how much a sorter gathers.
const sortedBytes = 8 << 20

// A sorter brings each owner's items together, since a store takes them in far faster so than in the order of time.
type sorter struct {
	encoded  []byte
	items    []sortedItem
	draining bool
}

type sortedItem struct {
	place      memory.Hash
	start, end int
}

func (s *sorter) add(it *item) {
	start := len(s.encoded)
	s.encoded = codec.Append(s.encoded, it)
	s.items = append(s.items, sortedItem{it.place, start, len(s.encoded)})
}

func (s *sorter) full() bool { return len(s.encoded) >= sortedBytes }

// next returns the items one by one, and each owner's in the order in which they came. None may be added until it is empty.
func (s *sorter) next() []byte {
	if !s.draining {
		slices.SortStableFunc(s.items, func(a, b sortedItem) int { return a.place.Compare(b.place) })
	}
	it := s.items[0]
	encoded := s.encoded[it.start:it.end]
	s.items = s.items[1:]
	if s.draining = len(s.items) > 0; !s.draining {
		s.encoded = s.encoded[:0]
	}
	return encoded
}
