package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// Swept returns the logged time at which the shard last had no erased row, and
// none in an expiry bucket that was due.
func (s *State) Swept() memory.Time { return s.work.Swept }

// unpurged returns a time that no erase which awaits its purge is older than, or zero.
func (s *State) unpurged() memory.Time {
	if through := s.rules.Holders.Through(); through < s.work.LastErase {
		return max(through, s.work.FirstErase)
	}
	return 0
}

func (st *step) noteErase() {
	if st.work.LastErase <= st.rules.Holders.Through() {
		st.work.FirstErase = st.time
	}
	st.work.LastErase = st.time
}

// OwedPurges returns the nodes whose confirmation the shard waits for.
func (s *State) OwedPurges() (nodes []wire.NodeID) {
	for _, holder := range s.rules.Holders {
		if holder.Owes(s.work.LastErase) {
			nodes = append(nodes, holder.Node)
		}
	}
	return nodes
}

// NextPurge returns the entry that logs a claim, or nil if that is no news.
func (s *State) NextPurge(claim *wire.PurgeClaim) *wire.Entry {
	if !s.Founded() || !s.rules.Holders.IsNews(claim, s.work.LastErase) {
		return nil
	}
	return wire.JSONEntry(wire.PurgeEntry, claim)
}

// noteHolders comes before a newcomer is sent anything.
func (st *step) noteHolders(change *wire.RosterChange) error {
	return st.amend(func(r *rules.Rules) {
		r.Holders = r.Holders.With(change.From.Members(), st.time).With(change.To.Members(), st.time)
	})
}

func (st *step) confirmPurge(claim *wire.PurgeClaim, outcome *Outcome) error {
	if !st.rules.Holders.IsNews(claim, st.work.LastErase) {
		return nil
	}
	outcome.Trim = min(claim.Trimmed, st.index)
	return st.amend(func(r *rules.Rules) { r.Holders = r.Holders.Confirm(st.batch, st.id, claim, st.time) })
}
