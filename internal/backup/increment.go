package backup

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A bucket charges by the request, so a node sends the increments of all its shards as one parcel.
// A restore reads by range, so the node later sorts its parcels into bundles of one range each.
//
// An increment lies in the folder of the last backup that had begun when its changes were made. It is
// deleted with that backup, behind the same fence, so the date in a receipt holds for it too.

// A Span is the logged times of a range after one, and up to another.
type Span struct {
	Range    wire.Range
	From, To memory.Time
	Repairs  uint64 // that its shard had had
}

// An Increment is all the changes of a span. It may have some of places that a split has since given away.
type Increment struct {
	Span
	Changes []byte // from a Recorder
}

type increments []Increment

// Code is the binary form.
func (all *increments) Code(c *codec.Coder) {
	codec.Each(c, (*[]Increment)(all), func(in *Increment, c *codec.Coder) {
		codec.Uint(c, &in.Range.First)
		codec.Uint(c, &in.Range.Last)
		codec.Word(c, &in.From)
		codec.Word(c, &in.To)
		codec.Uint(c, &in.Repairs)
		codec.Bytes(c, &in.Changes)
	})
}

func (all increments) pack(name string) []byte {
	const spanBytes = 32
	return pack(name, codec.Append(make([]byte, 0, all.bytes()+spanBytes*(len(all)+1)), &all))
}

func (all increments) bytes() (sum int) {
	for _, in := range all {
		sum += len(in.Changes)
	}
	return sum
}

func unpackIncrements(name string, object []byte) (all increments, _ error) {
	body, err := unpack(name, object)
	if err == nil && codec.Decode(body, &all) != nil {
		return nil, fmt.Errorf("%s %w", name, ErrDamaged)
	}
	return all, err
}

// The names within incrementsPrefix.
const (
	trayFormat, parcelFormat    = "node-%d/", "%020d-%016x"            // the time, and a nonce
	bundlesFormat, bundleFormat = "range-%08x-%08x/", "%020d-%020d-%d" // the span
	patchFormat                 = "patch-%08x-%08x-%d-%d-%d"           // the range, shard, time and repairs of a part
)

func incrementsPrefix(backup memory.Time, stream uint64) string {
	return fmt.Sprintf("%sincrements-%016x/", backupPrefix(backup), stream)
}

// MayListEmptyFolders reports whether the listing of a folder may name others that hold nothing. That of the
// increments has one for each shard, and a restore lists it for each shard, so a look into each would cost the square.
func MayListEmptyFolders(folder string) bool {
	return HoldsRows(folder) && strings.HasPrefix(path.Base(folder), "increments-")
}

// A Tray is where one node puts the parcels of one backup.
type Tray struct {
	Stream uint64
	Backup memory.Time
	Node   wire.NodeID
}

func (t Tray) prefix() string {
	return incrementsPrefix(t.Backup, t.Stream) + fmt.Sprintf(trayFormat, t.Node)
}

// Dispatch describes the parcel that Send would put there, and whose oldest change is of the given time.
func (t Tray) Dispatch(present memory.Time, nonce uint64, oldest memory.Time) wire.Dispatch {
	return wire.Dispatch{Stream: t.Stream, Backup: t.Backup, Name: t.parcelName(present, nonce), Since: oldest}
}

func (t Tray) parcelName(present memory.Time, nonce uint64) string {
	return fmt.Sprintf(trayFormat+parcelFormat, t.Node, int64(present), nonce)
}

// Send puts a parcel there, unless the backup has been deleted: no later one needs its increments.
// The nonce is random.
func (t Tray) Send(b Bucket, parcel []Increment, present memory.Time, nonce uint64) error {
	name := incrementsPrefix(t.Backup, t.Stream) + t.parcelName(present, nonce)
	err := fence{t.Stream, t.Backup, nonce}.create(b, name, increments(parcel).pack(name))
	switch {
	case err == nil, errors.Is(err, errDeleted):
		return nil
	case !errors.Is(err, ErrSilent): // or each try on a full or claimed target would leave a placeholder
		if found, _ := b.Get(name); len(found) > 0 && isPlaceholder(found[0]) {
			_ = b.Delete(name) // it also goes with the next bundles
		}
	}
	return err
}

// HasParcelSince reports whether the target has the parcel that the tray's node has sent last, or a later one of any backup.
// Only a later one lets that go into a bundle.
func (t Tray) HasParcelSince(b Bucket, last string) (bool, error) {
	times, err := backupTimes(b)
	if err != nil {
		return false, err
	}
	for _, t.Backup = range slices.Backward(times) {
		names, err := b.List(t.prefix())
		if err != nil {
			return false, err
		}
		if len(names) > 0 && slices.Max(names) >= incrementsPrefix(t.Backup, t.Stream)+last {
			return true, nil
		}
	}
	return false, nil
}

// fetchedParcels is how many are read at once.
const fetchedParcels = 8

// parcels visits those that were begun before a time, oldest first, until visit returns false. One that is unfinished has
// no increments, and nor has one that has just gone into bundles. It passes over those that are damaged, and returns them.
func (t Tray) parcels(b Bucket, before memory.Time, visit func(name string, parcel increments) bool) (damaged []error, _ error) {
	names, err := b.List(t.prefix())
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		var at int64
		_, err := fmt.Sscanf(name[len(t.prefix()):], parcelFormat, &at, new(uint64))
		return err != nil || memory.Time(at) >= before
	})
	for some := range slices.Chunk(names, fetchedParcels) {
		objects, err := b.Get(some...)
		if err != nil {
			return nil, err
		}
		for i, object := range objects {
			parcel, err := unpackIncrements(some[i], object)
			if err != nil && object != nil && !isPlaceholder(object) {
				damaged = append(damaged, err)
			} else if !visit(some[i], parcel) {
				return damaged, nil
			}
		}
	}
	return damaged, nil
}

// BundleBytes is about how much of its parcels a node sorts at once.
const BundleBytes = 16 << 20

// Bundle replaces the oldest parcels from before a time by bundles, and reports whether any may be left.
func (t Tray) Bundle(b Bucket, before memory.Time, nonce uint64) (more bool, err error) {
	var names []string
	var all increments
	size := 0
	_, err = t.parcels(b, before, func(name string, parcel increments) bool {
		names, all, size = append(names, name), append(all, parcel...), size+parcel.bytes()
		return size < BundleBytes
	})
	slices.SortFunc(all, func(a, b Increment) int {
		return cmp.Or(cmp.Compare(a.Range.First, b.Range.First), cmp.Compare(a.Range.Last, b.Range.Last), cmp.Compare(a.From, b.From))
	})
	for err == nil && len(all) > 0 {
		span, count := all[0].Span, 1
		for ; count < len(all) && all[count].Range == span.Range && all[count].From <= span.To; count++ {
			span.To = max(span.To, all[count].To)
		}
		name := incrementsPrefix(t.Backup, t.Stream) + fmt.Sprintf(bundlesFormat+bundleFormat, span.Range.First, span.Range.Last, int64(span.From), int64(span.To), span.Repairs)
		err = fence{t.Stream, t.Backup, nonce}.complete(b, name, all[:count].pack(name))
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

// Publish makes a finished part a patch: a new start for its range, whose increments have a gap before it.
// The target must have the evidence that the part reflects.
func (w *Writer) Publish(b Bucket) error {
	name := incrementsPrefix(w.Part.Backup, w.fence.stream) + w.Dispatch().Name
	return w.fence.create(b, name, pack(name, wire.JSON(w.Part)))
}

// Dispatch describes that patch.
func (w *Writer) Dispatch() wire.Dispatch {
	p := w.Part
	return wire.Dispatch{Stream: w.fence.stream, Backup: p.Backup, Name: fmt.Sprintf(patchFormat, p.Range.First, p.Range.Last, p.Shard, int64(p.Time), p.Repairs)}
}
