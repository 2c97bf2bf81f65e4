package query

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// StillHolds reports whether every record in a batch's response, which was read under the same rules, still stands.
func (s Shard) StillHolds(r packed.Reader, req *wire.Request, resp *wire.Response, present memory.Time) (bool, error) {
	v := barrier.Read(r, s.Rules.Barrier(), s.Time, present)
	o, ownEpoch, latest := v.Owner(resp.Place), resp.Epoch, max(s.Time, present)
	for i := range resp.Results {
		ownEpoch = max(ownEpoch, resp.Results[i].Epoch)
	}
	since := o.RecentErases(ownEpoch, 0)
	stands := func(op *wire.Op, record *memory.Record) bool {
		// Only a get shows the ancestors that a row had.
		maybeErased := o.Epoch() != ownEpoch &&
			(op.Kind != wire.Get || len(record.Ancestors) > 0 || since.Missing != 0 || o.Erased(since, record.Name, barrier.Lineage{}, ownEpoch))
		if resp.Taken[record.Revision] {
			return !maybeErased
		}
		return record.Sighting(resp.Place).Stands(sight(o, record.Name), maybeErased, latest)
	}
	holds := true
	for i := range resp.Results {
		op := &req.Ops[i]
		_ = resp.Results[i].Records.Each(func(record memory.Record) { // just encoded
			holds = holds && !record.Sighting(resp.Place).Outdated(latest) && stands(op, &record)
		})
	}
	// The barrier calls a row alive until the log has passed its deadline, which an idle shard may not have.
	return holds && !v.NeedsTime(), v.Err()
}

// ReplacedOrErased reports whether that is the fate of each of a response's records that have one of some
// revisions. Any other that has gone has expired, perhaps by an earlier deadline than the response shows.
func (s Shard) ReplacedOrErased(r packed.Reader, resp *wire.Response, revisions []uint64) (bool, error) {
	v := barrier.Read(r, s.Rules.Barrier(), s.Time, 0)
	o, all := v.Owner(resp.Place), true
	since := o.RecentErases(resp.Epoch, 0)
	for i := range resp.Results {
		_ = resp.Results[i].Records.Each(func(record memory.Record) { // just encoded
			if !all || !slices.Contains(revisions, record.Revision) {
				return
			}
			was, now := record.Sighting(resp.Place), sight(o, record.Name)
			all = !was.SameWrite(now) && was.Stands(now, false, s.Time) || o.Erased(since, record.Name, barrier.Lineage{}, resp.Epoch)
		})
	}
	return all, v.Err()
}

// sight returns nil unless a live record has the name.
func sight(o *barrier.Owner, name memory.Name) *memory.Sighting {
	row := o.Find(name)
	if row == nil {
		return nil
	}
	live, fate := o.Judge(row)
	if fate != barrier.Alive {
		return nil
	}
	return &memory.Sighting{OwnerID: o.Place(), Revision: live.Revision(), FirstRevision: live.First(), CreatedAt: live.Header().CreatedAt}
}

// taken returns the revisions that a batch shows and itself erases, by their names or with their sources.
func (r *reading) taken(results []wire.Result) map[uint64]bool {
	if !r.req.Erases() {
		return nil
	}
	erased, taken := map[memory.Source]bool{}, map[uint64]bool{}
	for i := range r.req.Ops {
		if op := &r.req.Ops[i]; op.Kind == wire.EraseKey {
			name, _ := r.view.Names.Resolve(r.req.NameOf(op))
			if other, ok := r.view.Names.OtherName(name); ok {
				erased[other.Source()] = true
			}
			erased[name.Source()] = true
		}
	}
	isErased := func(name memory.Name) bool { return erased[name.Source()] }
	for i := range results {
		_ = results[i].Records.Each(func(record memory.Record) { // just encoded
			if row := r.owner.Row(record.Revision); row != nil {
				live, fate := r.owner.Judge(row)
				taken[record.Revision] = fate == barrier.Alive && (isErased(record.Name) || slices.ContainsFunc(live.Ancestors(), isErased))
			}
		})
	}
	return taken
}
