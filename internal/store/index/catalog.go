package index

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

// A catalog is the records that were selected at its stamp, and some that had been before, by revision.
type catalog struct {
	stamp     Stamp
	revisions []uint64
	firsts    []uint64
	times     []search.Times
	deadlines []memory.Time // a renewal may have put one off since
	dead      []uint64      // a bit for each; it may end early
	live      int
	due       memory.Time // no deadline is earlier
}

// entryBytes allows for the deadlines and the bits of earlier versions.
const entryBytes = 48

func (c *catalog) len() int   { return len(c.revisions) }
func (c *catalog) bytes() int { return entryBytes * cap(c.revisions) }

func (c *catalog) lives(record int) bool {
	word := uint(record) / 64
	return word >= uint(len(c.dead)) || c.dead[word]>>(uint(record)%64)&1 == 0
}

// find returns the number of a live record.
func (c *catalog) find(revision uint64) (record int, ok bool) {
	record, ok = slices.BinarySearch(c.revisions, revision)
	return record, ok && c.lives(record)
}

// newest is when the last of the live records was written. An import keeps its times, so that may be any of them.
func (c *catalog) newest() (newest memory.Time) {
	for record, times := range slices.Backward(c.times) {
		if times.Updated > newest && c.lives(record) {
			newest = times.Updated
		}
	}
	return newest
}

// span returns that of the records from one number up to before another.
func (c *catalog) span(from, to int) Span { return Span{c.revisions[from] - 1, c.revisions[to-1]} }

func (c *catalog) compacted() catalog {
	return catalog{
		stamp: c.stamp, live: c.live, due: c.due,
		revisions: ofLive(c, c.revisions), firsts: ofLive(c, c.firsts), times: ofLive(c, c.times), deadlines: ofLive(c, c.deadlines),
	}
}

func ofLive[T any](c *catalog, column []T) []T {
	kept := make([]T, 0, min(len(column), c.live))
	for record, value := range column {
		if c.lives(record) {
			kept = append(kept, value)
		}
	}
	return kept
}

// catchUp brings the catalog to the Source's state. Unless it is ok, the update must be dropped.
func (u *update) catchUp(now Stamp) (changed, ok bool) {
	was, live := u.stamp, u.live
	if (now.Rules != was.Rules || now.Epoch != was.Epoch || now.Shortened > was.Revision) && !u.review() {
		u.contents, u.replaced = contents{}, true
	}
	if u.len() == 0 {
		u.due = memory.UntilErased
	}
	if horizon := max(now.Logged, now.Present); u.due <= horizon {
		u.reviewDue(horizon)
	}
	if now.Revision > u.stamp.Revision && !u.add(Span{u.stamp.Revision, now.Revision}) || !u.source.Allows(0) {
		return false, false
	}
	if changed = u.live != live || u.replaced || now.Rules != was.Rules || now.Epoch != was.Epoch || now.Revision != was.Revision; changed {
		u.stamp = now
	}
	return changed, true
}

// review holds the catalog against all rows. It reports false if a re-key has brought it older ones, or other namespaces.
func (u *update) review() bool {
	if !u.source.Allows(u.len()) {
		return false
	}
	deadlines, record := make([]memory.Time, u.len(), cap(u.deadlines)), u.len()-1
	for row := range u.source.Rows(Span{UpTo: u.stamp.Revision}) {
		if row.Deadline == 0 {
			continue
		}
		for record >= 0 && u.revisions[record] > row.Revision {
			record--
		}
		if record < 0 || u.revisions[record] != row.Revision || !u.lives(record) ||
			u.wants.Namespaces && u.namespaces.names[u.namespaces.of[record]] != row.Namespace {
			return false
		}
		deadlines[record] = row.Deadline
	}
	u.deadlines = deadlines
	u.settle(0, func(int) memory.Time { return 0 })
	return true
}

// rowsPerLookup is how many rows a scan passes in the time that it takes to look one up.
const rowsPerLookup = 8

// reviewDue looks at the records whose deadlines have come.
func (u *update) reviewDue(horizon memory.Time) {
	if !u.source.Allows(u.len()) {
		return
	}
	due := 0
	for record, deadline := range u.deadlines {
		if deadline <= horizon && u.lives(record) {
			due++
		}
	}
	if due*rowsPerLookup <= u.live || !u.review() {
		u.settle(horizon, func(record int) memory.Time { return u.source.Deadline(u.revisions[record]) })
	}
}

// settle asks anew for the deadlines up to a time, and buries the records that have none.
func (u *update) settle(upTo memory.Time, deadlineOf func(record int) memory.Time) {
	var gone []int
	u.due = memory.UntilErased
	for record, deadline := range u.deadlines {
		if !u.lives(record) {
			continue
		}
		if deadline <= upTo {
			if deadline = deadlineOf(record); deadline == 0 {
				gone = append(gone, record)
				continue
			}
			u.deadlines[record] = deadline
		}
		u.due = min(u.due, deadline)
	}
	u.bury(gone)
}

func (u *update) bury(records []int) {
	if len(records) == 0 {
		return
	}
	dead := make([]uint64, (u.len()+63)/64)
	copy(dead, u.dead)
	u.dead = dead
	for _, record := range records {
		if u.lives(record) {
			dead[record/64] |= 1 << (record % 64)
			u.live--
			u.words.forget(record)
		}
	}
}

// add takes in the rows that have been written, and buries those that they replaced.
func (u *update) add(written Span) bool {
	old, lacks := u.catalog, &u.index.lacks.catalog
	var replaced []int
	rewritten := map[uint64]bool{} // the first revisions of those that have been replaced several times
	for row := range u.source.Rows(written) {
		if row.First <= written.Above && row.Previous > written.Above {
			rewritten[row.First] = true
		} else if record, ok := old.find(row.Previous); ok {
			replaced = append(replaced, record)
		}
		if row.Deadline == 0 {
			continue
		}
		if u.len() == cap(u.revisions) && !u.insist(lacks, entryBytes*(u.len()/4+256)) ||
			u.wants.Namespaces && u.namespaces.add(row.Namespace) && !u.claim(lacks, 0) {
			*lacks = max(*lacks, 2*(u.catalog.bytes()+u.namespaces.bytes()))
			return false
		}
		u.revisions, u.firsts, u.deadlines = append(u.revisions, row.Revision), append(u.firsts, row.First), append(u.deadlines, row.Deadline)
		u.times = append(u.times, row.Times)
		u.live, u.due = u.live+1, min(u.due, row.Deadline)
	}
	slices.Reverse(u.revisions[old.len():])
	if u.wants.Namespaces {
		slices.Reverse(u.namespaces.of[old.len():])
	}
	slices.Reverse(u.firsts[old.len():])
	slices.Reverse(u.times[old.len():])
	slices.Reverse(u.deadlines[old.len():])
	if len(rewritten) > 0 && !u.source.Allows(2*old.len()) {
		return false
	}
	for record := old.len() - 1; record >= 0 && len(rewritten) > 0; record-- {
		if first := old.firsts[record]; rewritten[first] {
			replaced = append(replaced, record)
			delete(rewritten, first)
		}
	}
	u.bury(replaced)
	return true
}
