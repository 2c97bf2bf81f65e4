package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
)

// A ledger knows what one owner's reads must return. Its records are numbered
// as their puts begin, and that number is their key.
//
// A record is confirmed once its put is acknowledged or any read has shown it.
// A read must show what was confirmed before it was sent, and may show puts that
// are still in doubt. So calls on one owner overlap freely, and none waits for a
// check.
type ledger struct {
	data  *data
	index int
	owner string

	mu        sync.Mutex
	revisions []uint64 // by number; or inDoubt, or dead
	newest    []entry  // the confirmed records that a list could show, newest first; never changed in place
	erasures
}

const (
	inDoubt = 0
	dead    = math.MaxUint64 // erased, or refused
)

type entry struct {
	seq      int
	revision uint64
}

func newLedger(d *data, index int) *ledger {
	return &ledger{data: d, index: index, owner: d.ownerName(index), erasures: erasures{oneErase: make(chan struct{}, 1)}}
}

func (l *ledger) name(seq int) Name { return Name{l.owner, l.data.Namespace, strconv.Itoa(seq)} }

func (l *ledger) record(seq int) Record {
	return Record{Name: l.name(seq), Value: l.data.value(l.index, seq)}
}

func (l *ledger) wrong(format string, args ...any) error {
	return fmt.Errorf("owner %s: %w", l.owner, fmt.Errorf(format, args...))
}

// confirm holds a record's revision to all that is known of it. The lock is held.
func (l *ledger) confirm(seq int, revision uint64) error {
	switch {
	case seq >= len(l.revisions):
		return l.wrong("key %d %w", seq, errForeign)
	case l.revisions[seq] == dead:
		return l.wrong("key %d is dead, but was returned", seq)
	case revision == inDoubt || revision == dead || l.revisions[seq] != inDoubt && l.revisions[seq] != revision:
		return l.wrong("key %d has revision %d, and had %d", seq, revision, l.revisions[seq])
	case l.revisions[seq] == revision:
		return nil
	}
	l.revisions[seq] = revision
	at, taken := slices.BinarySearchFunc(l.newest, revision, func(e entry, revision uint64) int { return cmp.Compare(revision, e.revision) })
	if taken {
		return l.wrong("keys %d and %d share revision %d", seq, l.newest[at].seq, revision)
	}
	newest := slices.Concat(l.newest[:at], []entry{{seq, revision}}, l.newest[at:])
	l.newest = newest[:min(len(newest), l.data.ListLimit+1)] // one more, for the load's erase to take
	return nil
}

// A write is a put under way.
type write struct {
	seq   int
	after uint64 // the highest revision confirmed when it began
}

func (l *ledger) beginWrite() write {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := write{seq: len(l.revisions)}
	if len(l.newest) > 0 {
		w.after = l.newest[0].revision
	}
	l.revisions = append(l.revisions, inDoubt)
	if l.erasingAll {
		l.expose(w.seq)
	}
	return w
}

func (l *ledger) checkWrite(w write, revision uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if revision <= w.after {
		return l.wrong("key %d got revision %d after another had %d", w.seq, revision, w.after)
	}
	return l.confirm(w.seq, revision)
}

// markDead notes that no read may show a record, and reports whether it was confirmed.
func (l *ledger) markDead(seq int) (confirmed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	confirmed, l.revisions[seq] = l.revisions[seq] != inDoubt, dead
	l.newest = slices.DeleteFunc(slices.Clone(l.newest), func(e entry) bool { return e.seq == seq })
	return confirmed
}

func (l *ledger) checkRefusal(w write) error {
	if l.markDead(w.seq) {
		return l.wrong("the put of key %d was refused, but a read has shown it", w.seq)
	}
	return nil
}

// beginGet picks a record: one time in three the newest, which a stale store
// lacks, and otherwise any. It reports whether the store must have it.
func (l *ledger) beginGet(random uint64) (seq int, due bool, began moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if random%3 == 0 && len(l.newest) > 0 {
		return l.newest[0].seq, true, l.now
	}
	seq = int(random / 3 % uint64(len(l.revisions)))
	return seq, l.revisions[seq] != inDoubt && l.revisions[seq] != dead, l.now
}

func (l *ledger) checkGet(seq int, due bool, began moment, got *Record, found bool) error {
	if !found {
		if due && !l.mayLack(seq) {
			return l.wrong("a get misses key %d", seq)
		}
		return nil
	}
	gotSeq, err := l.checkContent(got)
	if err != nil {
		return err
	}
	if gotSeq != seq {
		return l.wrong("a get of key %d returned key %d", seq, gotSeq)
	}
	return l.checkShown(seq, got.Revision, began)
}

// checkShown judges a record that a read has returned.
func (l *ledger) checkShown(seq int, revision uint64, began moment) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.erasedBefore(seq, began) {
		return l.wrong("key %d was erased, but was returned", seq)
	}
	return l.confirm(seq, revision)
}

// beginList returns the records that a list must show, unless newer ones fill it.
func (l *ledger) beginList() (due []entry, began moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.newest, l.now
}

func (l *ledger) checkList(due []entry, began moment, page []Record) error {
	if len(page) > l.data.ListLimit {
		return l.wrong("a list of %d returned %d records", l.data.ListLimit, len(page))
	}
	return l.checkPage(due, began, page, len(page) == l.data.ListLimit)
}

// beginReadBack returns every confirmed record, newest first.
func (l *ledger) beginReadBack() (due []entry, began moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for seq, revision := range l.revisions {
		if revision != inDoubt && revision != dead {
			due = append(due, entry{seq, revision})
		}
	}
	slices.SortFunc(due, func(a, b entry) int { return cmp.Compare(b.revision, a.revision) })
	return due, l.now
}

// checkPage judges records, newest first. Only a full page may end before what is due.
func (l *ledger) checkPage(due []entry, began moment, page []Record, full bool) error {
	due = l.untouched(due)
	for i := range page {
		got := &page[i]
		seq, err := l.checkContent(got)
		switch {
		case err != nil:
		case i > 0 && got.Revision >= page[i-1].Revision:
			err = l.wrong("a list is out of order at key %d", seq)
		case len(due) > 0 && due[0] == entry{seq, got.Revision}:
			due = due[1:]
		case len(due) > 0 && due[0].revision > got.Revision:
			err = l.wrong("a list misses key %d", due[0].seq)
		default:
			err = l.checkShown(seq, got.Revision, began)
		}
		if err != nil {
			return err
		}
	}
	if !full && len(due) > 0 {
		return l.wrong("a list misses key %d", due[0].seq)
	}
	return nil
}

var errForeign = errors.New("was never written")

// checkContent returns the number of a record whose name and value belong together.
func (l *ledger) checkContent(got *Record) (seq int, err error) {
	seq, err = strconv.Atoi(got.Key)
	if err != nil || got.Key[0] < '1' && got.Key != "0" || got.Owner != l.owner || !slices.Equal(got.Namespace, l.data.Namespace) {
		return 0, l.wrong("the name %q %w", got.Name, errForeign)
	}
	if !l.data.isValue(got.Value, l.index, seq) {
		return 0, l.wrong("the value shown for key %d %w", seq, errForeign)
	}
	return seq, nil
}
