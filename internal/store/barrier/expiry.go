package barrier

import (
	"iter"
	"math"
	"math/bits"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// The expiry index lists rows by bucket, then place. A bucket is the second at
// which its rows are due for sweeping. All shards of a node share the buckets,
// so each also keeps a calendar of those that it uses, and never has to step
// over another's entries.

// A bucket is about a thousandth of its rows' lifetime wide, within these
// bounds, which keeps a calendar short even if lifetimes are years long.
const (
	minBucketSeconds = 4
	maxBucketSeconds = 1024
)

const second = 1_000_000

// dueAt returns the first bucket at or after the deadline, or zero for none.
func dueAt(written, deadline memory.Time) uint64 {
	if deadline == memory.UntilErased {
		return 0
	}
	width := uint64(1) << bits.Len64(uint64(deadline-written)/second>>11)
	width = min(max(width, minBucketSeconds), maxBucketSeconds)
	return (uint64(deadline-1)/second/width + 1) * width
}

// calendar yields the shard's buckets from first to last.
func (r *Rules) calendar(reader kv.Reader, first, last uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if first > last {
			return
		}
		for key := range reader.Scan(kv.Span{Start: layout.Calendar(r.Shard, first), End: layout.Calendar(r.Shard, last+1)}) {
			if !yield(layout.DueIn(key)) {
				return
			}
		}
	}
}

// ExpirySpans returns the shard's part of the expiry index.
func (r *Rules) ExpirySpans(reader kv.Reader) (spans []kv.Span) {
	for due := range r.calendar(reader, 0, math.MaxInt64) {
		spans = append(spans, layout.Expiries(due, r.Range))
	}
	return spans
}

// bucket returns where a row with a deadline belongs in the index, or zero for nowhere.
func (o *Owner) bucket(row *Row, deadline memory.Time) uint64 {
	if !o.isKeyed(row.revision) && row.lapses() && deadline == row.deadline {
		return 0
	}
	return dueAt(row.refreshedAt(), deadline)
}

func (o *Owner) schedule(row *Row, deadline memory.Time) {
	if row.due = o.bucket(row, deadline); row.due != 0 {
		o.batch.Set(layout.Expiry(row.due, o.place, row.revision), nil)
		o.batch.Set(layout.Calendar(o.Shard, row.due), nil)
	}
}

func (o *Owner) unschedule(row *Row) {
	if row.due != 0 {
		o.batch.Delete(layout.Expiry(row.due, o.place, row.revision))
	}
}

// Review deletes a dead row, and files a live one under the deadline that the
// policies now leave it.
func (o *Owner) Review(row *Row) {
	if live, alive := o.Reap(row); alive && o.bucket(row, live.expiresAt) != row.due {
		o.reschedule(row, live.expiresAt)
	}
}

// reschedule stores a row again, filed under another deadline.
func (o *Owner) reschedule(row *Row, deadline memory.Time) {
	o.unschedule(row)
	o.schedule(row, deadline)
	o.store(row)
}

// An ExpiryCursor is where the sweep of the expiry index goes on. Nothing is
// ever filed behind it, and starting there skips the entries deleted before.
type ExpiryCursor struct {
	Due uint64 `json:"due"`
	Cursor
}

// NextExpiry returns when the first bucket comes due, or memory.LastTime.
func (r *Rules) NextExpiry(reader kv.Reader, at ExpiryCursor) memory.Time {
	for due := range r.calendar(reader, at.Due, uint64(memory.LastTime)/second) {
		return memory.Time(due * second)
	}
	return memory.LastTime
}

// SweepExpired runs one batch of reviewing the rows that have come due, and
// reports whether it is sure that none is left.
func (v *View) SweepExpired(at *ExpiryCursor) (done bool) {
	var o *Owner
	for due := range v.calendar(v.reader, at.Due, uint64(v.Now)/second) {
		for key, value := range v.entriesOf(due, at) {
			place, revision := layout.ExpiringRow(key)
			*at = ExpiryCursor{due, Cursor{place, revision}}
			if v.spent() {
				return false
			}
			if o == nil || o.place != at.Place {
				o = v.Owner(at.Place)
			}
			if revision&lifetimeBit != 0 {
				if !o.reviewLifetime(key, value) {
					return false
				}
			} else if row := o.indexed(at.Revision); row != nil {
				o.Review(row)
			}
			v.budget.rows++
		}
		v.batch.Delete(layout.Calendar(v.Shard, due))
		*at = ExpiryCursor{Due: due + 1}
		if v.budget.rows++; v.spent() {
			return false
		}
	}
	return true
}

// entriesOf yields those of a bucket, from a cursor on. It seeks anew after a shared
// lifetime's, whose review deletes that one and may delete those that follow.
func (v *View) entriesOf(due uint64, at *ExpiryCursor) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for again := true; again; {
			span := layout.Expiries(due, v.Range)
			if due == at.Due && at.Revision != 0 && at.Place.Point() >= v.Range.First { // a child inherits its cursor
				span.Start = layout.Expiry(due, at.Place, at.Revision)
			}
			again = false
			for key, value := range v.reader.Scan(span) {
				if !yield(key, value) {
					return
				}
				if again = at.Revision&lifetimeBit != 0; again {
					break
				}
			}
		}
	}
}
