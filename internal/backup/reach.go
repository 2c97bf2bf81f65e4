package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A link is an increment that has been found: a parcel's section, or a bundle that has yet to be read.
type link struct {
	section
	node   wire.NodeID // of a parcel
	bundle string
}

// A search is for the increments that follow a backup.
type search struct {
	until  memory.Time
	places wire.Range
	nodes  func(wire.NodeID) bool // whose parcels are read
	keep   bool                   // what those hold

	found  map[wire.Range][]link
	damage error // the first that it has passed over
}

func (q *search) run(s *source) error {
	times, err := backupTimes(s.bucket)
	q.found = map[wire.Range][]link{}
	for _, backup := range times {
		if err == nil && backup >= s.Parts[0].Backup {
			err = q.in(s.bucket, Tray{Stream: s.Stream, Backup: backup})
		}
		if backup.Add(-wire.ClockSlack) > q.until { // this one could only show a gap
			break
		}
	}
	return err
}

// in lists the bundles after it has read the parcels, since a node that still runs may be making the one of the other.
func (q *search) in(b Bucket, t Tray) error {
	prefix := incrementsPrefix(t.Backup, t.Stream)
	err := eachNamed(b, prefix, parcelsFormat, []any{&t.Node}, func(string) error {
		if !q.nodes(t.Node) {
			return nil
		}
		damage, err := t.parcels(b, memory.LastTime, func(_ string, parcel sections) bool {
			for _, s := range parcel {
				q.add(link{section: s, node: t.Node})
			}
			return true
		})
		q.damage = cmp.Or(q.damage, damage)
		return err
	})
	if err != nil {
		return err
	}
	var l link
	return eachNamed(b, prefix, bundlesFormat, []any{&l.Range.First, &l.Range.Last}, func(folder string) error {
		if !l.Range.Overlaps(q.places) {
			return nil
		}
		return eachNamed(b, folder, bundleFormat, []any{(*int64)(&l.From), (*int64)(&l.To)}, func(name string) error {
			l.bundle = name
			q.add(l)
			return nil
		})
	})
}

func (q *search) add(l link) {
	if !l.Range.Overlaps(q.places) {
		return
	}
	if !q.keep {
		l.compressed = nil
	}
	l.compressed = slices.Clone(l.compressed) // to let go of the parcel
	q.found[l.Range] = append(q.found[l.Range], l)
}

// eachNamed visits what has a name of some format in a folder, with its numbers.
func eachNamed(b Bucket, folder, format string, numbers []any, visit func(name string) error) error {
	names, err := b.List(folder)
	for _, name := range names {
		if _, other := fmt.Sscanf(name[len(folder):], format, numbers...); err == nil && other == nil {
			err = visit(name)
		}
	}
	return err
}

// of returns the links of a range that no split has cut, by their beginnings.
func (q *search) of(places wire.Range) (links []link) {
	for r, some := range q.found {
		if r.First <= places.First && places.Last <= r.Last {
			links = append(links, some...)
		}
	}
	slices.SortStableFunc(links, func(a, b link) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Range.First, b.Range.First), cmp.Compare(a.Range.Last, b.Range.Last))
	})
	return links
}

// A restored cluster's evidence speaks only for the rows that it had, and so for those before them.
// No later restore through that cluster may go further than it did.

func reachName(stream uint64) string { return streamPrefix(stream) + "reach" }

// limits returns how far the restores of some streams went. One that has not said took no increment.
func limits(b Bucket, streams ...uint64) (all []wire.Reach, _ error) {
	for _, stream := range streams {
		reach, err := getOne[[]wire.Reach](b, reachName(stream))
		if errors.Is(err, ErrMissing) {
			reach = []wire.Reach{{Range: wire.Everywhere}}
		} else if err != nil {
			return nil, err
		}
		all = append(all, reach...)
	}
	return all, nil
}

func limitOf(limits []wire.Reach, places wire.Range) memory.Time {
	limit := memory.LastTime
	for _, l := range limits {
		if l.Range.Overlaps(places) {
			limit = min(limit, l.Until)
		}
	}
	return limit
}

// Latest is the time until which a restore takes all the increments that it can.
const Latest = memory.LastTime

// planReach takes each range as near to a time as its increments go without a gap. It comes before the
// evidence is read, since an increment is sent only once the target has the evidence up to its end.
func (s *source) planReach(plan *wire.RestorePlan, until memory.Time) error {
	if until != 0 && until < s.end() {
		return fmt.Errorf("backup %s has writes up to %s; restore until a later time, or from an older backup", plan.Backup, s.end())
	}
	q := &search{until: until, places: wire.Everywhere, nodes: func(wire.NodeID) bool { return true }}
	earlier, err := limits(s.bucket, s.successors...)
	if err == nil && until != 0 {
		err = q.run(s)
	}
	if err != nil {
		return err
	}
	var all []wire.Reach
	for _, part := range s.Parts {
		for _, places := range q.pieces(part.Range) {
			reach, gap := follow(q.of(places), wire.Reach{Range: places, Until: part.Time})
			limit := max(limitOf(earlier, places), part.Time)
			switch short := reach.Until < min(until, limit); {
			case short && q.damage != nil:
				return fmt.Errorf("%w; repair it or, to restore without its writes and some later ones, delete it", q.damage)
			case short && gap && until != Latest:
				return fmt.Errorf("the target lacks writes from after %s; restore until then, or until a time after the next backup", reach.Until)
			case short && gap:
				plan.GapFrom = min(cmp.Or(plan.GapFrom, reach.Until), reach.Until)
			case limit < min(reach.Until, until) && until != Latest:
				return fmt.Errorf("a cluster was restored without the writes from after %s, so nothing shows which of those have expired there; "+
					"restore until then, or until a time after that cluster's first backup", limit)
			}
			reach.Until = max(min(reach.Until, until, limit), part.Time)
			if all = append(all, reach); reach.Until > part.Time {
				plan.Reach, plan.LastWrite = append(plan.Reach, reach), max(plan.LastWrite, reach.Until)
			}
		}
	}
	plan.Time = max(plan.Time, plan.LastWrite)
	return s.recordReach(plan, all)
}

// recordReach keeps the first attempt's, and holds the plan of any other to that.
func (s *source) recordReach(plan *wire.RestorePlan, all []wire.Reach) error {
	if plan.Claim == 0 {
		return nil
	}
	err := update(s.bucket, reachName(plan.Claim), func(recorded *[]wire.Reach) error {
		if *recorded == nil {
			*recorded = all
		}
		all = *recorded
		return nil
	})
	for i, reach := range plan.Reach {
		plan.Reach[i].Until = min(reach.Until, limitOf(all, reach.Range))
	}
	return err
}

// pieces cuts a range where splits have.
func (q *search) pieces(whole wire.Range) (pieces []wire.Range) {
	ends := map[uint32]bool{whole.Last: true}
	for r := range q.found {
		for _, end := range []uint32{r.First - 1, r.Last} {
			if whole.First <= end && end < whole.Last {
				ends[end] = true
			}
		}
	}
	for _, end := range slices.Sorted(maps.Keys(ends)) {
		pieces, whole.First = append(pieces, wire.Range{First: whole.First, Last: end}), end+1
	}
	return pieces
}

// follow goes on from a reach for as long as the links join up, and reports whether any lie beyond.
func follow(links []link, reach wire.Reach) (_ wire.Reach, gap bool) {
	for _, l := range links {
		if l.From > reach.Until {
			return reach, true
		}
		if l.node != 0 && !slices.Contains(reach.Nodes, l.node) {
			reach.Nodes = append(reach.Nodes, l.node)
		}
		reach.Until = max(reach.Until, l.To)
	}
	return reach, false
}

// newestUntil returns the newest backup that holds nothing from after a time.
func newestUntil(b Bucket, kept []wire.Backup, until memory.Time) (memory.Time, error) {
	var earliest memory.Time
	for _, candidate := range slices.Backward(kept) {
		if !candidate.Complete {
			continue
		}
		m, err := getOne[manifest](b, backupPrefix(candidate.Time)+manifestName)
		if earliest = m.end(); err != nil || earliest <= until {
			return candidate.Time, err
		}
	}
	if earliest == 0 {
		return newest(b, kept)
	}
	return 0, fmt.Errorf("the earliest time that the target can restore is %s", earliest)
}

// end is the time of the backup's last snapshot.
func (m *manifest) end() (end memory.Time) {
	for _, part := range m.Parts {
		end = max(end, part.Time)
	}
	return end
}
