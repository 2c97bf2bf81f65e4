package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Latest is the time until which a restore takes all the increments that it can.
const Latest = memory.LastTime

// choose fills in what the caller has left open. A backup that is named gets no increments unasked.
func choose(b Bucket, kept []wire.Backup, backup, until memory.Time) (_, _ memory.Time, err error) {
	switch {
	case backup != 0:
	case until != 0:
		backup, err = newestUntil(b, kept, until)
	default:
		backup, err = newest(b, kept)
		until = Latest
	}
	return backup, until, err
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

// checkPassedOver refuses a time between the start of a restored cluster and the end of its first backup.
// The backup before is another cluster's, so a restore from it would lack all writes of this one, and for good.
func (s *source) checkPassedOver(kept []wire.Backup, chosen, until memory.Time) error {
	at := slices.IndexFunc(kept, func(k wire.Backup) bool { return k.Complete && k.Time > chosen })
	if at < 0 {
		return nil
	}
	next, err := getOne[manifest](s.bucket, backupPrefix(kept[at].Time)+manifestName)
	successor := slices.Index(s.successors, next.Stream)
	if err != nil || successor < 0 || until < s.began[successor] {
		return err
	}
	return fmt.Errorf("a restored cluster had begun by %s, and the earliest time that has its writes is %s; "+
		"restore until then or, to leave out all of its writes, add --backup %s", until, next.end(), chosen)
}

// end is the time of the backup's last snapshot.
func (m *manifest) end() (end memory.Time) {
	for _, part := range m.Parts {
		end = max(end, part.Time)
	}
	return end
}

// findIncrements returns nil for a time of zero. It comes before the evidence is read,
// since an increment is sent only once the target has the evidence up to its end.
func (s *source) findIncrements(backup, until memory.Time) (*proof, error) {
	if until == 0 {
		return nil, nil
	}
	if until < s.end() {
		return nil, fmt.Errorf("backup %s has writes up to %s; restore until a later time, or from an older backup", backup, s.end())
	}
	q := &search{until: until, places: wire.Everywhere, nodes: func(wire.NodeID) bool { return true }}
	p, err := newProof(s, q)
	if err != nil {
		return nil, err
	}
	err = q.run(s)
	s.own.arrivals.add(q.reaches()...)
	return p, err
}

// planReach takes each range as near to the search's time as its increments go, and says how far all are whole.
func (s *source) planReach(plan *wire.RestorePlan, p *proof) error {
	if p == nil {
		return nil
	}
	q, until := p.search, p.search.until
	q.forks = plan.Forks
	if plan.Fences.Store < memory.Increments && until == Latest { // older binaries may store this plan, and know no Extent
		return nil
	}
	if err := s.addLapse(plan, until); err != nil {
		return err
	}
	for _, damage := range q.damaged {
		plan.AddLack(fmt.Sprint("any writes that only this parcel holds: ", damage))
	}
	ends := s.endsOfRanges(q, p.watermarks)
	for _, part := range s.Parts {
		for _, places := range cutAt(part.Range, ends) {
			limit := max(min(until, s.limitOf(places)), part.Time)
			r, err := q.route(part, places, limit, byName{s})
			if err != nil {
				return err
			}
			lack := r.lack(limit)
			if r.Until == limit && limit < until && r.beyond {
				lack = describeLack(r.Reach, "an earlier restore went no further, so nothing shows which of them have ended in its cluster")
			}
			plan.AddLack(lack)
			if err := p.add(r, part, lack != ""); err != nil {
				return err
			}
			if len(q.links)+len(q.patches) > 0 {
				plan.Reach = append(plan.Reach, wire.PlannedReach{Reach: r.Reach, Nodes: nodesOf(q.linksOf(places))})
				plan.Time = max(plan.Time, r.Until)
			}
		}
	}
	p.report(&plan.Extent)
	return nil
}

// addFork is given that of a note, or nil.
func addFork(plan *wire.RestorePlan, fork *wire.Fork) {
	if fork != nil && !slices.Contains(plan.Forks, *fork) {
		plan.Forks = append(plan.Forks, *fork)
	}
}

func nodesOf(links []link) (nodes []wire.NodeID) {
	for _, l := range links {
		if l.node != 0 && !slices.Contains(nodes, l.node) {
			nodes = append(nodes, l.node)
		}
	}
	return nodes
}

// endsOfRanges returns, in order, the points after which some split or restore has cut the places.
func (s *source) endsOfRanges(q *search, marks []Watermark) []uint32 {
	ends := map[uint32]bool{}
	add := func(r wire.Range) { ends[r.First-1], ends[r.Last] = true, true }
	for r := range q.links {
		add(r)
	}
	for _, patch := range q.patches {
		add(patch.Range)
	}
	for _, mark := range marks {
		add(mark.Range)
	}
	for _, fork := range q.forks {
		add(fork.Range)
	}
	for i := range s.successors {
		for _, start := range s.starts[i] {
			add(start.Range)
		}
	}
	return slices.Sorted(maps.Keys(ends))
}

func cutAt(whole wire.Range, ends []uint32) (pieces []wire.Range) {
	first, _ := slices.BinarySearch(ends, whole.First)
	for _, end := range ends[first:] {
		if end >= whole.Last {
			break
		}
		pieces, whole.First = append(pieces, wire.Range{First: whole.First, Last: end}), end+1
	}
	return append(pieces, whole)
}

// limitOf is how far a range may be taken. A restored cluster's evidence speaks only for the rows
// that it had, and so for those before them. No restore through that cluster may go further than it did.
func (s *source) limitOf(places wire.Range) memory.Time {
	limit := Latest
	for i := range s.successors {
		limit = min(limit, s.startOf(i, places))
	}
	return limit
}

// byName is the checker of a plan, which one node makes for all shards. It leaves the content to them.
type byName struct{ *source }

func (c byName) checkPatch(patch wire.Part) error {
	idx, err := c.index(patch)
	if err != nil {
		return err
	}
	return c.checkChunks(patch, idx)
}

func (byName) checkBundle(string) error { return nil }

// byContent is the checker of a shard, which can take nothing back once it has begun to load.
type byContent struct{ *source }

func (c byContent) checkPatch(patch wire.Part) error {
	idx, err := c.index(patch)
	for i := 0; i < len(idx.Chunks) && err == nil; i++ {
		_, err = get(c.bucket, chunkName(patch, i))
	}
	return err
}

func (c byContent) checkBundle(name string) error {
	_, err := get(c.bucket, name)
	return err
}

var errRouteChanged = errors.New("the increments that this shard has begun to load are no longer whole")

// routeOf finds a planned route again. With fixed, the shard has begun to load it.
func (s *source) routeOf(planned wire.PlannedReach, forks []wire.Fork, fixed bool) (*route, error) {
	at := slices.IndexFunc(s.Parts, func(p wire.Part) bool { return includes(p.Range, planned.Range) })
	part := s.Parts[at]
	if planned.Until <= part.Time {
		return &route{Reach: planned.Reach, part: part}, nil
	}
	q := &search{until: planned.Until, places: planned.Range, keep: true, forks: forks, nodes: func(id wire.NodeID) bool { return slices.Contains(planned.Nodes, id) }}
	if err := q.run(s); err != nil {
		return nil, err
	}
	r, err := q.route(part, planned.Range, planned.Until, byContent{s})
	if err != nil {
		return nil, err
	}
	if r.beyond = true; fixed && r.Until < planned.Until {
		return nil, fmt.Errorf("%w; it would lack %s", errRouteChanged, r.lack(planned.Until))
	}
	return r, nil
}
