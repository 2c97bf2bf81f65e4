package packed

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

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
	first uint64 // the index of the oldest record
	end   position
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

var errCorruptLog = fmt.Errorf("the store is corrupt: the log of tails: %w", codec.ErrMalformed)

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

func (s *Store) eachLogged(visit func(index uint64, ch *change)) error {
	s.log = tailLog{end: position{index: 1}}
	return s.keys.ReadEntries(layout.TailLog, 0, math.MaxUint64, func(entry []byte) error {
		if len(entry) < 8 {
			return errCorruptLog
		}
		r, index := record(entry[:len(entry)-8]), binary.BigEndian.Uint64(entry[len(entry)-8:])
		s.log = tailLog{cmp.Or(s.log.first, index), position{index + 1, s.log.end.bytes + int64(len(r))}}
		return r.each(func(ch *change) { visit(index, ch) })
	})
}

// replay reads the log twice, so that what has been written back takes no memory again.
func (s *Store) replay() error {
	written, dropped := map[memory.Hash]uint64{}, []change(nil)
	if err := s.eachLogged(func(index uint64, ch *change) {
		switch ch.kind {
		case tailWritten:
			written[ch.place] = ch.before
		case rangeDropped:
			dropped = append(dropped, change{places: ch.places, before: index + 1})
		case rowChanged:
		}
	}); err != nil {
		return err
	}
	err := s.eachLogged(func(index uint64, ch *change) {
		gone := func(drop change) bool { return index < drop.before && drop.places.Contains(ch.place) }
		if ch.kind == rowChanged && index >= written[ch.place] && !slices.ContainsFunc(dropped, gone) {
			s.apply(ch)
		}
	})
	s.log.first = cmp.Or(s.log.first, s.log.end.index)
	s.writeBack.round.begin(position{index: s.log.first})
	return err
}
