// Package shard is the state machine of one range of owners: it applies log
// entries, answers reads, and says which entries its leader should log next.
//
// An entry's effect depends on the log alone, so the replicas of a shard hold
// the same bytes. Rows are reached only through package barrier.
package shard

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erasures"
	"github.com/lanternway/lethe/internal/store/migrate"
	"github.com/lanternway/lethe/internal/store/shard/changes"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// State is what a shard knows apart from its rows. It is immutable, and goes
// with the snapshot of the store that was taken after the same entry.
//
// It is stored in three keys, by how often they change: the time with every
// entry, the work with batches, and the rules with orders.
type State struct {
	id     wire.GroupID
	binary memory.Version
	time   memory.Time
	// latestNotAfter is the latest of any remembered request whose id is random, and which is not dated.
	latestNotAfter memory.Time
	work           *work
	rules          *rules.Rules    // nil until the shard is founded
	justLoaded     bool            // no entry has applied since
	changes        *changes.Lately // shared with the States before and after it

	// See increments.go.
	lastChange    memory.Time // stored with the time, unless it is zero
	recorded      []byte
	recordedAfter memory.Time
}

// work is how far the shard has come with what it does in batches.
type work struct {
	Migration  migrate.Run          `json:"migration"`
	Expiry     barrier.ExpiryCursor `json:"expiry"`
	Erased     bool                 `json:"erased"`              // erased rows may be on disk
	Regrouping memory.Time          `json:"regrouping,omitzero"` // since when rows of store version 5 are brought into their threads
	Regroup    barrier.Cursor       `json:"regroup,omitzero"`
	Threads    threadProof          `json:"threads,omitzero"`
	Reviewing  bool                 `json:"reviewing"` // rows are being held against changed policies
	Review     barrier.Cursor       `json:"review"`
	Converting bool                 `json:"converting,omitzero"` // keyed rows are being packed
	Convert    barrier.Cursor       `json:"convert,omitzero"`
	Annex      barrier.Cursor       `json:"annex,omitzero"` // of the pass that moves loose bodies
	Windows    windows              `json:"request_windows"`
	Reads      windows              `json:"read_windows,omitzero"` // of those that renew, from store floor 5
	Journal    journal.Journal      `json:"journal,omitzero"`
	Ledger     erasures.Ledger      `json:"ledger,omitzero"`
	Copying    copying              `json:"copying,omitzero"`
	CatchUp    *catchUp             `json:"catch_up,omitzero"`
	Survey     survey               `json:"survey,omitzero"`
	Swept      memory.Time          `json:"swept"`       // when a sweep last left nothing to do
	FirstErase memory.Time          `json:"first_erase"` // since all were last purged
	LastErase  memory.Time          `json:"last_erase"`
}

// Unfounded returns the state of a shard that has nothing in the store.
func Unfounded(id wire.GroupID, binaryVersion memory.Version) *State {
	return &State{id: id, binary: binaryVersion, work: new(work), changes: changes.Since(0)}
}

// Load reads a shard's state, for a binary of the given store version.
func Load(r kv.Reader, id wire.GroupID, binaryVersion memory.Version) (*State, error) {
	s := Unfounded(id, binaryVersion)
	storedRules := r.Get(layout.ShardRules(id))
	if storedRules == nil {
		return s, nil
	}
	s.rules = new(rules.Rules)
	err := json.Unmarshal(storedRules, s.rules)
	if fenced := s.rules.CheckBinary(id, binaryVersion); fenced != nil {
		return nil, fenced
	}
	s.justLoaded = true
	if storedTime := r.Get(layout.ShardTime(id)); len(storedTime) == 16 || len(storedTime) == 24 {
		s.time = memory.Time(binary.BigEndian.Uint64(storedTime))
		s.latestNotAfter = memory.Time(binary.BigEndian.Uint64(storedTime[8:]))
		if len(storedTime) == 24 {
			s.lastChange = memory.Time(binary.BigEndian.Uint64(storedTime[16:]))
		}
	} else {
		err = errors.Join(err, errors.New("it has no logged time"))
	}
	if err = errors.Join(err, json.Unmarshal(r.Get(layout.ShardWork(id)), s.work), s.rules.Resume(r, id, s.time)); err != nil {
		return nil, fmt.Errorf("the state of shard %d is corrupt: %w", id, err)
	}
	s.changes.ChangeAll(s.time)
	return s, nil
}

// store writes what has changed since before.
func (s *State) store(b kv.Batch, before *State) {
	times := binary.BigEndian.AppendUint64(make([]byte, 0, 24), uint64(s.time))
	times = binary.BigEndian.AppendUint64(times, uint64(s.latestNotAfter))
	if s.lastChange != 0 {
		times = binary.BigEndian.AppendUint64(times, uint64(s.lastChange))
	}
	b.Set(layout.ShardTime(s.id), times)
	if s.work != before.work || !before.Founded() {
		b.Set(layout.ShardWork(s.id), wire.JSON(s.work))
	}
	if s.rules != before.rules {
		b.Set(layout.ShardRules(s.id), wire.JSON(s.rules))
	}
	if s.rules != before.rules || before.justLoaded {
		s.rules.KeepCensuses(b)
	}
}

// Founded reports whether the shard has applied its FoundEntry.
func (s *State) Founded() bool { return s.rules != nil }

// Time is the logged time.
func (s *State) Time() memory.Time { return s.time }

// At returns the state with the logged time that an entry stamped t would get.
// No two entries get the same, so a time tells what came before an entry.
func (s *State) At(t memory.Time) *State {
	next := *s
	next.time = s.timeAt(t)
	return &next
}

func (s *State) timeAt(t memory.Time) memory.Time { return max(s.time+1, t) }

// Rules are nil until the shard is founded.
func (s *State) Rules() *rules.Rules { return s.rules }

// Place returns where an owner's rows lie, or zero before the shard is founded.
func (s *State) Place(owner string) memory.Hash { return s.rules.Place(owner) }

// StoreFence is the store version that the shard's log has switched on.
func (s *State) StoreFence() memory.Version { return s.rules.StoreFence() }

func (s *State) strict() bool { return s.rules.Strict() }

func (s *State) names() *barrier.Names { return s.rules.Names() }

// Report says what the shard's log holds, except for the Index.
func (s *State) Report() wire.ShardReport {
	report := wire.ShardReport{Shard: s.id, Migration: s.migrationProgress(), Backup: s.work.Copying.BackupProgress}
	if s.Founded() {
		report.Range, report.Fences, report.Policies = s.rules.Range, s.rules.Fences, s.rules.PolicyRevision
		report.Keys, report.Converted = s.rules.Keys, s.strict() && !s.hasOldForms()
		report.Holders, report.Unpurged = s.rules.Holders.Nodes(), s.unpurged()
		s.reportMarks(&report)
	}
	s.work.Journal.HoldBack(&report)
	return report
}

// Spans returns where all of the shard's replicated state lies, in key order, for a
// reader of its packed.Logical state.
func (s *State) Spans(r kv.Reader) []kv.Span {
	if !s.Founded() {
		return []kv.Span{layout.Shard(s.id)}
	}
	spans := append(s.work.Windows.spans(s.rules.Range, layout.Requests), s.work.Reads.spans(s.rules.Range, layout.Requests)...)
	spans = append(spans, s.work.Windows.spans(s.rules.Range, layout.DatedRequests)...)
	spans = append(spans, layout.Owners(s.rules.Range), layout.PendingOwners(s.rules.Range))
	if s.strict() {
		spans = append(spans, layout.PackedRows(s.rules.Range))
	}
	return append(append(spans, layout.Shard(s.id)), s.rules.Barrier().ExpirySpans(r)...)
}
