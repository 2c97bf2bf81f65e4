package packed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The tails are durable as a log, with a record for each batch that changes rows. A record
// holds effects, not requests, and commits with the batch's keys. So a start evaluates
// nothing again, and what is written back can never be ahead of the Raft log or the keys.
type tailLog struct {
	first  uint64 // the index of the oldest record
	end    position
	needed atomic.Int64 // bytes that cannot be trimmed yet; it is read without the lock
}

// A position lies before a record.
type position struct {
	index uint64
	bytes int64 // of the records before it, since the start
}

// A record is changes, in their binary form.
type record []byte

type change struct {
	kind   changeKind
	place  memory.Hash
	row    Row
	before uint64
	places wire.Range
}

type changeKind uint8

const (
	rowChanged   changeKind = 1 + iota // place, row; a delete has lapsed at time zero
	tailWritten                        // place, before: the index up to which its changes are on disk
	rangeDropped                       // places
)

// Code is the binary form.
func (ch *change) Code(c *codec.Coder) {
	switch codec.Uint(c, &ch.kind); ch.kind {
	case rowChanged:
		codec.Fixed(c, ch.place[:])
		codec.Uint(c, &ch.row.Revision)
		codec.Word(c, &ch.row.Lapses)
		codec.Bytes(c, &ch.row.Bytes)
	case tailWritten:
		codec.Fixed(c, ch.place[:])
		codec.Uint(c, &ch.before)
	case rangeDropped:
		codec.Uint(c, &ch.places.First)
		codec.Uint(c, &ch.places.Last)
	default:
		c.Require(false)
	}
}

func (r *record) add(ch *change) {
	c := codec.Encoder(*r)
	ch.Code(&c)
	*r = c.Buffer()
}

var errCorruptLog = fmt.Errorf("%w: the log of tails: %w", kv.ErrCorrupt, codec.ErrMalformed)

func (r record) each(visit func(*change)) error {
	var ch change
	for c := codec.Decoder(r); len(c.Buffer()) > 0; visit(&ch) {
		if ch.Code(&c); c.Failed() {
			return errCorruptLog
		}
	}
	return nil
}

// append stores a record, followed by its index.
func (l *tailLog) append(b kv.LogWriter, r record) {
	b.AppendEntry(layout.TailLog, l.end.index, binary.BigEndian.AppendUint64(r, l.end.index))
	l.end = position{l.end.index + 1, l.end.bytes + int64(len(r))}
}

func (s *Store) eachLogged(lo, hi uint64, visit func(index uint64, r record) error) error {
	return s.keys.ReadEntries(layout.TailLog, lo, hi, func(entry []byte) error {
		if len(entry) < 8 {
			return errCorruptLog
		}
		return visit(binary.BigEndian.Uint64(entry[len(entry)-8:]), entry[:len(entry)-8])
	})
}

// replayStep is how many records are replayed between two looks at the memory that they take.
const replayStep = 64

// replay reads the log twice, so that what has been written back takes no memory again.
func (s *Store) replay() error {
	written, dropped := map[memory.Hash]writtenUpTo{}, []change(nil)
	s.log = tailLog{end: position{index: 1}}
	err := s.eachLogged(0, math.MaxUint64, func(index uint64, r record) error {
		s.log.first, s.log.end = cmp.Or(s.log.first, index), position{index + 1, s.log.end.bytes + int64(len(r))}
		withPatches := bytes.HasPrefix(r, knowsPatches)
		return r.each(func(ch *change) {
			switch ch.kind {
			case tailWritten:
				written[ch.place] = written[ch.place].after(ch.before, withPatches)
			case rangeDropped:
				dropped = append(dropped, change{places: ch.places, before: index + 1})
			case rowChanged:
			}
		})
	})
	s.log.first = cmp.Or(s.log.first, s.log.end.index)
	s.writeBack.round.begin(position{index: s.log.first})
	s.measureLog()

	for lo, end := s.log.first, s.log.end.index; err == nil && lo < end; lo += replayStep {
		hi := min(lo+replayStep, end)
		err = s.eachLogged(lo, hi, func(index uint64, r record) (unfit error) {
			malformed := r.each(func(ch *change) {
				gone := func(drop change) bool { return index < drop.before && drop.places.Contains(ch.place) }
				switch upTo := written[ch.place]; {
				case unfit != nil || ch.kind != rowChanged || slices.ContainsFunc(dropped, gone):
				case ch.isPatch() && index >= upTo.patches:
					unfit = s.replayPatch(ch, index >= upTo.rows)
				case index >= upTo.rows:
					s.replayRow(ch.place, ch.row)
				}
			})
			return cmp.Or(malformed, unfit)
		})
		if err == nil && s.tails.bytes.Load() > 2*s.sizes.tails {
			err = s.writeAllBack(hi) // the node had more memory when it wrote the log
		}
	}
	return err
}

// writeAllBack is for tails that have their changes before an index, and none after it.
func (s *Store) writeAllBack(before uint64) (err error) {
	w, never := &s.writeBack, func(memory.Hash) memory.Time { return 0 }
	if !s.passes.counted {
		err = s.NextJob(never).Commit() // which is a census
	}
	s.tails.each(wire.Everywhere, func(t tail) { w.hurry(t.place) })
	for err == nil && len(w.long) > 0 {
		job := s.newJob(never, before)
		job.takeLong()
		job.freeze()
		err = job.Commit()
	}
	return err
}
