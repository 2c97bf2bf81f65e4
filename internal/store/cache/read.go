package cache

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Reader reads one place from the cache alone. Once it has Missed, nothing that
// it returned may be used.
type Reader struct {
	owner  *owner
	Missed bool
}

// Reader returns nil if nothing is known of the place. The caller holds the read
// lock for as long as it reads.
func (c *Cache) Reader(place memory.Hash) *Reader {
	o := c.owners[place]
	if o == nil {
		return nil
	}
	if !o.used.Load() {
		o.used.Store(true)
	}
	return &Reader{owner: o}
}

// Get implements kv.Reader.
func (r *Reader) Get(key []byte) (value []byte) {
	known := false
	if place, ok := placeOf(key); ok && place == r.owner.place {
		value, known = r.owner.get(key)
	}
	r.Missed = r.Missed || !known
	return value
}

// Scan implements kv.Reader.
func (r *Reader) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		o := r.owner
		if !o.span.Contains(span.Start) {
			r.Missed = true
			return
		}
		first, _ := o.search(span.Start)
		for _, p := range o.run[first:] {
			if bytes.Compare(p.key, span.End) >= 0 || !yield(p.key, p.value) {
				return
			}
		}
		r.Missed = r.Missed || bytes.Compare(span.End, o.span.End) > 0
	}
}

const (
	// maxFillBytes bounds what one read adds, and maxValueBytes one value.
	maxFillBytes  = 192 << 10
	maxValueBytes = 64 << 10
	// Loading a small owner whole costs about as much as this many misses.
	missesBeforeLoad = 4
	// maxScanned is how many keys a read may step over and still be short.
	maxScanned = 1024
)

// A Recorder serves a short read from a snapshot, and notes what it finds in one
// place. Once it has Overrun, it has cut a scan short, and nothing that it
// returned may be used.
type Recorder struct {
	kv.Reader
	Overrun bool
	scanned int
	place   memory.Hash
	commits uint32
	loads   bool
	bytes   int64
	points  []pair
	span    kv.Span
	run     []pair
}

// Record needs the read lock, under which the snapshot must have been taken too.
func (c *Cache) Record(snapshot kv.Reader, place memory.Hash) *Recorder {
	o := c.owners[place]
	return &Recorder{Reader: snapshot, place: place, commits: *c.commitsTo(place), loads: o != nil && o.fills == missesBeforeLoad}
}

// Prefetch notes the span, or as much of it as one read may add, if the place
// has been missed often enough for that to pay.
func (r *Recorder) Prefetch(span kv.Span) {
	if !r.loads {
		return
	}
	for range r.Scan(span) {
		if r.scanned--; r.bytes > maxFillBytes {
			break
		}
	}
}

func (r *Recorder) within(key []byte) bool {
	place, ok := placeOf(key)
	return ok && place == r.place
}

// note reports whether there is room for a pair.
func (r *Recorder) note(key, value []byte) bool {
	r.bytes += pair{key, value}.bytes()
	return r.bytes <= maxFillBytes && len(value) <= maxValueBytes
}

// Get implements kv.Reader.
func (r *Recorder) Get(key []byte) []byte {
	value := r.Reader.Get(key)
	if r.within(key) && (isState(key) || r.note(key, value)) {
		r.points = append(r.points, pair{bytes.Clone(key), value})
	}
	return value
}

// Scan implements kv.Reader. Only the first scan is noted.
func (r *Recorder) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		noting := r.span.Start == nil && r.within(span.Start) && r.within(span.End)
		if noting {
			r.span = kv.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.Start)}
		}
		for key, value := range r.Reader.Scan(span) {
			if r.scanned++; r.scanned > maxScanned {
				r.Overrun = true
				return
			}
			if noting = noting && r.note(key, value); noting {
				r.run = append(r.run, newPair(key, value))
				r.span.End = append(append(r.span.End[:0], key...), 0)
			}
			if !yield(key, value) {
				return
			}
		}
		if noting {
			r.span.End = bytes.Clone(span.End)
		}
	}
}

// Fill keeps what a Recorder has noted, unless the place may have been written
// since. It needs the write lock, and a snapshot that closed without an error.
func (c *Cache) Fill(r *Recorder) {
	if r.commits != *c.commitsTo(r.place) {
		return
	}
	c.change(r.place, func(o *owner) {
		o.fills++
		// A later page must not push out the first, nor a short one a longer.
		if r.span.Start != nil && (o.span.Start == nil ||
			cmp.Or(bytes.Compare(o.span.Start, r.span.Start), bytes.Compare(r.span.End, o.span.End)) > 0) {
			if o.learnRun(r.span, r.run); r.loads {
				o.loaded, o.complete = r.span, true
			}
		}
		for _, p := range r.points {
			if _, known := o.get(p.key); !known {
				o.learn(p.key, p.value)
			}
		}
	})
}
