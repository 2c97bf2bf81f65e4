package bench

import (
	"math"
	"slices"
)

// A moment counts the erases of one owner that have been acknowledged.
type moment int

const never moment = math.MaxInt

// erasures is the part of a ledger that follows erases made while calls run.
// Once an erase that may cover a record is sent, a read may lack that record.
// Once one that surely covers it is acknowledged, no later read may show it.
type erasures struct {
	oneErase chan struct{} // full while an erase is under way

	now        moment
	goneAt     map[int]moment // by number, for every record that a read may lack
	erasingAll bool
}

// everything stands for all of an owner's records, in place of a number.
const everything = -1

// beginErase returns the records that an erase is sure to cover. One whose put is
// in doubt may be written after it.
func (l *ledger) beginErase(target int) (covered []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.erasingAll = target == everything
	for seq, revision := range l.revisions {
		if seq == target || l.erasingAll {
			if l.expose(seq); revision != inDoubt && revision != dead {
				covered = append(covered, seq)
			}
		}
	}
	return covered
}

// endErase notes an acknowledgement, and returns how many more records are now gone.
func (l *ledger) endErase(covered []int) (gone int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.now, l.erasingAll = l.now+1, false
	for _, seq := range covered {
		if l.goneAt[seq] == never {
			l.goneAt[seq], gone = l.now, gone+1
		}
	}
	return gone
}

// expose lets reads lack a record. The lock is held.
func (e *erasures) expose(seq int) {
	if e.goneAt == nil {
		e.goneAt = map[int]moment{}
	}
	if e.goneAt[seq] == 0 {
		e.goneAt[seq] = never
	}
}

// erasedBefore reports whether a read must lack a record. The lock is held.
func (e *erasures) erasedBefore(seq int, began moment) bool {
	at, exposed := e.goneAt[seq]
	return exposed && at <= began
}

func (l *ledger) mayLack(seq int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.goneAt[seq] != 0
}

// untouched returns the entries that no erase can have covered.
func (l *ledger) untouched(entries []entry) []entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.goneAt) == 0 {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return l.goneAt[e.seq] != 0 })
}
