package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A mark goes into Pebble with every batch, and says how Pebble's state and the
// commit log fit together.
//
// It also shows that nothing is missing. Pebble takes a damaged manifest record
// for the manifest's end, and opens without a word, less its later tables. The
// mark is then an old one, and the log must reach back to it.
type mark struct {
	drained position // Pebble has every write before this, except Raft entries
	first   position // and before this, the live entries too
}

var markKey = []byte{0}

func (m mark) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(m.drained)), uint64(m.first))
}

// flushedMark returns the mark that a crash would leave.
func (s *Store) flushedMark() (m mark, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return m, err
	}
	if it.SeekPrefixGE(markKey) && len(it.Value()) == 16 {
		m = mark{position(binary.BigEndian.Uint64(it.Value())), position(binary.BigEndian.Uint64(it.Value()[8:]))}
	}
	return m, it.Close()
}

var errMissing = errors.New("some writes are missing: the manifest is damaged, or a file is gone or cut short")

// recover replays the commit log over Pebble's tables, and begins a new file.
func (s *Store) recover() error {
	m, err := s.flushedMark()
	if err = cmp.Or(err, s.log.find(m.first)); err != nil {
		return err
	}
	s.pending.mark, s.pending.end = m, m.drained
	files, end := s.log.listed(), m.first
	for i, f := range files {
		until := unknown
		if i+1 < len(files) {
			until = files[i+1].start
		}
		if end, err = f.replay(until, func(ws *writes, at position) {
			if s.absorb(ws, at) > maxPendingBytes {
				s.drain()
			}
		}); err != nil {
			return err
		}
	}
	if end < m.drained {
		return errMissing
	}
	if s.drain(); s.hasLostIngest() || s.Err() != nil {
		return cmp.Or(s.Err(), errMissing)
	}
	// With a flush, a node that keeps crashing does not replay the same each time.
	return cmp.Or(s.log.resume(end), s.db.Flush())
}

// find lists the files from a position on, and makes them durable. Earlier ones
// are deleted, once it is certain that they are not needed.
func (l *commitLog) find(first position) error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	var starts []position
	for _, name := range names {
		var start position
		if _, err := fmt.Sscanf(name, logName, &start); err == nil && name == fmt.Sprintf(logName, start) {
			starts = append(starts, start)
		}
	}
	if len(starts) == 0 && first == 0 {
		return nil
	}
	if slices.Sort(starts); !slices.Contains(starts, first) {
		return errMissing
	}
	for _, start := range starts {
		if err := l.list(start); err != nil {
			return err
		}
	}
	return cmp.Or(l.files[len(l.files)-1].reader.Sync(), syncDir(l.fs, l.dir), l.removeBefore(first))
}

// resume goes on in a new file, whose name says where the one before ends.
func (l *commitLog) resume(end position) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if last := len(l.files) - 1; last >= 0 && l.files[last].start == end {
		// It holds no whole frame.
		if err := l.files[last].reader.Close(); err != nil {
			return err
		}
		l.files = l.files[:last]
	}
	l.next = end
	return l.begin(end)
}
