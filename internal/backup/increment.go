package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A bucket charges by the request, so a node sends the increments of all its shards as one parcel.
// A restore reads by range, so the node later sorts its parcels into bundles of one range each.
//
// An increment lies in the folder of the last backup that had begun when it was written. It is
// deleted with that backup, behind the same fence, so a receipt need not know of it.

// A Span is the logged times of a range after one, and up to another.
type Span struct {
	Range    wire.Range
	From, To memory.Time
}

// An Increment is all the changes of a span, and perhaps some before it.
type Increment struct {
	Span
	Changes [][]byte // from a Recorder
}

// A section is an Increment as it is stored.
type section struct {
	Span
	compressed []byte
}

type sections []section

// Code is the binary form.
func (all *sections) Code(c *codec.Coder) {
	codec.Each(c, (*[]section)(all), func(s *section, c *codec.Coder) {
		codec.Uint(c, &s.Range.First)
		codec.Uint(c, &s.Range.Last)
		codec.Word(c, &s.From)
		codec.Word(c, &s.To)
		codec.Bytes(c, &s.compressed)
	})
}

func unpackSections(name string, object []byte) (all sections, _ error) {
	body, err := unpack(name, object)
	if err == nil && codec.Decode(body, &all) != nil {
		return nil, fmt.Errorf("%s %w", name, ErrDamaged)
	}
	return all, err
}

// The names within incrementsPrefix.
const (
	parcelsFormat, parcelFormat = "node-%d/", "%020d-%016x"         // the time, and a nonce
	bundlesFormat, bundleFormat = "range-%08x-%08x/", "%020d-%020d" // the span
)

func incrementsPrefix(backup memory.Time, stream uint64) string {
	return fmt.Sprintf("%sincrements-%016x/", backupPrefix(backup), stream)
}

// A Tray is where one node puts the parcels of one backup.
type Tray struct {
	Stream uint64
	Backup memory.Time
	Node   wire.NodeID
}

func (t Tray) prefix() string {
	return incrementsPrefix(t.Backup, t.Stream) + fmt.Sprintf(parcelsFormat, t.Node)
}

// Send puts a parcel there, unless the backup has been deleted: no later one needs its increments.
// The nonce is random.
func (t Tray) Send(b Bucket, increments []Increment, present memory.Time, nonce uint64) error {
	parcel := make(sections, len(increments))
	for i, increment := range increments {
		parcel[i] = section{increment.Span, s2.Encode(nil, slices.Concat(increment.Changes...))}
	}
	name := t.prefix() + fmt.Sprintf(parcelFormat, int64(present), nonce)
	err := fence{t.Stream, t.Backup, nonce}.create(b, name, pack(name, codec.Append(nil, &parcel)))
	switch {
	case err == nil, errors.Is(err, errDeleted):
		return nil
	case !errors.Is(err, ErrSilent): // or each try on a full target would leave a placeholder
		if found, _ := b.Get(name); len(found) > 0 && isPlaceholder(found[0]) {
			_ = b.Delete(name) // it also goes with the next bundles
		}
	}
	return err
}

// fetchedParcels is how many are read at once.
const fetchedParcels = 16

// parcels visits those that were begun before a time, oldest first, until visit returns false. One that is unfinished has
// no sections. One that has gone meanwhile is in a bundle by now. It passes over damage, and returns the first.
func (t Tray) parcels(b Bucket, before memory.Time, visit func(name string, parcel sections) bool) (damage, _ error) {
	names, err := b.List(t.prefix())
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		var at int64
		_, err := fmt.Sscanf(name[len(t.prefix()):], parcelFormat, &at, new(uint64))
		return err != nil || memory.Time(at) >= before
	})
	for size := fetchedParcels; len(names) > 0; {
		some := names[:min(size, len(names))]
		objects, err := b.Get(some...)
		switch {
		case unusable(err) && size > 1: // the Bucket has found damage in one of them
			size = 1
			continue
		case err != nil && !unusable(err):
			return nil, err
		}
		damage, names = cmp.Or(damage, err), names[len(some):]
		for i, object := range objects {
			parcel, err := unpackSections(some[i], object)
			if err != nil && object != nil && !isPlaceholder(object) {
				damage = cmp.Or(damage, err)
			} else if !visit(some[i], parcel) {
				return damage, nil
			}
		}
	}
	return damage, nil
}

// BundleBytes is about how much of its parcels a node sorts at once.
const BundleBytes = 32 << 20

// Bundle replaces the oldest parcels from before a time by bundles, and reports whether any may be left.
func (t Tray) Bundle(b Bucket, before memory.Time, nonce uint64) (more bool, err error) {
	var names []string
	var all sections
	size := 0
	_, err = t.parcels(b, before, func(name string, parcel sections) bool {
		names, all = append(names, name), append(all, parcel...)
		for _, s := range parcel {
			size += len(s.compressed)
		}
		return size < BundleBytes
	})
	slices.SortFunc(all, func(a, b section) int {
		return cmp.Or(cmp.Compare(a.Range.First, b.Range.First), cmp.Compare(a.Range.Last, b.Range.Last), cmp.Compare(a.From, b.From))
	})
	for err == nil && len(all) > 0 {
		span, count := all[0].Span, 1
		for ; count < len(all) && all[count].Range == span.Range && all[count].From <= span.To; count++ {
			span.To = max(span.To, all[count].To)
		}
		name := incrementsPrefix(t.Backup, t.Stream) + fmt.Sprintf(bundlesFormat+bundleFormat, span.Range.First, span.Range.Last, int64(span.From), int64(span.To))
		err = fence{t.Stream, t.Backup, nonce}.complete(b, name, pack(name, codec.Append(nil, new(all[:count]))))
		all = all[count:]
	}
	switch {
	case errors.Is(err, errDeleted):
		return false, nil
	case err != nil:
		return true, err
	}
	return size >= BundleBytes, b.Delete(names...)
}
