package shard

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/purge"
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
	next := st.rules.Holders.Confirm(st.batch, st.id, claim, st.time)
	if j := &st.work.Journal; j.On() && st.StoreFence() >= memory.NotedReceipts {
		entered := st.rules.Holders.Confirmed(claim, st.time)
		j.Append(st.batch, backup.Note{Time: st.time, Purged: &entered})
	}
	return st.amend(func(r *rules.Rules) { r.Holders = next })
}

// adoptPurges enters the confirmations that a repair's survivor has missed, and returns the ledger after them.
func (st *step) adoptPurges(begin *repairBeginning) purge.Ledger {
	holders := st.rules.Holders
	for _, note := range begin.Notes {
		if note.Purged == nil {
			continue
		}
		if !note.Purged.HoldsFor(begin.Survivor, st.work.Swept) {
			break
		}
		holders = note.Purged.Adopt(st.batch, st.id, note.Time)
	}
	return holders
}

// holdBackPurge keeps a receipt from saying what a repair could take back. A child's receipts wait for its first note anyway.
func (r *reading) holdBackPurge(report *wire.Purge) error {
	j := &r.work.Journal
	if report.At == 0 || r.StoreFence() < memory.NotedReceipts || j.AwaitsParent() {
		return nil
	}
	owed, err := j.MayOwe(r.reader, report.At)
	if owed {
		report.At = 0
	}
	return err
}
