// Package rules holds the orders that a shard has logged, as one immutable value: its range,
// fences, policies and names. It answers what follows from those alone, and reads no row.
package rules

import (
	"errors"
	"fmt"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/purge"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// Rules are the orders that a shard has logged. They are nil until it is founded.
type Rules struct {
	Range          wire.Range                  `json:"range"`
	Hasher         memory.Hasher               `json:"hasher"`
	Fences         memory.PerFleet[wire.Fence] `json:"fences"`
	Keys           uint64                      `json:"keys,omitempty"` // the revision of the API keys
	PolicyRevision uint64                      `json:"policy_revision"`
	Restated       uint64                      `json:"restated,omitzero"` // an earlier revision that meant the same, or zero
	Policies       []barrier.Policy            `json:"policies,omitempty"`
	Waiting        *wire.WaitingPolicies       `json:"waiting_policies,omitempty"`
	Ended          []barrier.EndedPolicy       `json:"ended_policies,omitempty"`
	Renames        []wire.Rename               `json:"renames,omitempty"`
	Migration      *wire.Migration             `json:"migration,omitempty"`     // the latest, active or not
	Vetted         bool                        `json:"vetted,omitzero"`         // of that migration
	KeepsClosings  bool                        `json:"keeps_closings,omitzero"` // likewise
	Holders        purge.Ledger                `json:"holders"`
	SplitChild     *SplitChild                 `json:"heir,omitempty"`
	RevisionBase   uint64                      `json:"revision_base,omitempty"`
	Repair         Repair                      `json:"repair,omitzero"`
	StrictSince    memory.Time                 `json:"strict_since,omitzero"` // when it was upgraded to store version 3
	Marks          wire.MarksOrder             `json:"marks,omitzero"`
	WantedMarks    wire.Marks                  `json:"wanted_marks,omitempty"`
	UntracedUntil  memory.Time                 `json:"untraced_until,omitzero"` // as in wire.Rules
	LooseBodies    bool                        `json:"loose_bodies,omitzero"`   // as in barrier.Rules

	// These are no earlier than the last change of owners' names. The first is set from store
	// version 4 on. Until then each replica goes by what it has seen since its start.
	OwnersNamedBy     memory.Time `json:"owners_named_by,omitzero"`
	ownersSeenNamedBy memory.Time
	// Censuses spare a start their cost. Store version 3 has no place for them.
	Censuses []barrier.Census `json:"censuses,omitempty"`

	// Compiled from the above.
	barrier barrier.Rules
	mapping *rekey.Mapping
	layouts Layouts
}

// Amend returns the rules of a shard after a change that it has logged at some time.
func (r *Rules) Amend(id wire.GroupID, now memory.Time, change func(*Rules)) (*Rules, error) {
	amended := new(Rules)
	if r != nil {
		*amended = *r
	}
	change(amended)
	amended.sealOwners()
	amended.dateOwnersNames(now)
	return amended, amended.compile(id)
}

func (r *Rules) compile(id wire.GroupID) error {
	names, err := r.barrier.Names.Then(r.Renames)
	if err != nil {
		return err
	}
	names.Recall(r.Censuses)
	r.barrier = barrier.Rules{Shard: id, Range: r.Range, Hasher: r.Hasher, Names: names, RevisionBase: r.RevisionBase}.WithPolicies(r.Policies, r.Ended)
	r.layouts = r.sumLayouts()
	r.barrier.Strict = r.Fences.Store.Version >= memory.StrictVersion
	r.barrier.Plain = r.Fences.Store.Version >= memory.PlainVersion
	r.barrier.Whole = r.Fences.Store.Version >= memory.WholeVersion
	r.barrier.Proven = r.Fences.Store.Version >= memory.ProvenThreads
	r.barrier.Annexed, r.barrier.LooseBodies = r.Fences.Store.Version >= memory.AnnexedBodies, r.LooseBodies
	r.barrier.StoreFence = r.Fences.Store.Version
	if r.Fences.Store.Version >= memory.MendedVersion {
		r.Censuses = r.barrier.Censuses()
	}
	if r.Migration != nil {
		var invalid *memory.Error
		if r.mapping, invalid = rekey.Compile(*r.Migration); invalid != nil {
			return fmt.Errorf("the latest migration: %w", invalid.Code)
		}
	}
	return nil
}

// A SplitChild is the child of a shard's latest split.
type SplitChild struct {
	wire.Splitting
	Range wire.Range `json:"range"`
	Index uint64     `json:"index"` // of the SplitEntry
}

// Entry is where the parent's log split. The child's log goes on from there, so
// that the indexes in proofs keep their order.
func (h *SplitChild) Entry() wire.LogPosition { return wire.LogPosition{Term: h.Term, Index: h.Index} }

// Shard is the one that has logged them.
func (r *Rules) Shard() wire.GroupID { return r.barrier.Shard }

// Barrier returns what decides which rows are visible.
func (r *Rules) Barrier() *barrier.Rules { return &r.barrier }

// Ordered returns what a backup or its evidence holds of them.
func (r *Rules) Ordered() wire.Rules {
	policies := barrier.OrderOf(r.PolicyRevision, r.Policies)
	policies.Waiting = r.Waiting
	return wire.Rules{
		Fences:   memory.Versions{App: r.Fences.App.Version, Store: r.Fences.Store.Version},
		Policies: policies, Renames: r.Renames, UntracedUntil: r.UntracedUntil,
	}
}

// PoliciesAreAsIn reports whether they mean what they did in a revision.
func (r *Rules) PoliciesAreAsIn(revision uint64) bool {
	return revision == r.PolicyRevision || revision == r.Restated && revision != 0
}

// KnownMarks are all that count against a line.
func (r *Rules) KnownMarks() wire.Marks { return r.Marks.All().With(r.WantedMarks...) }

// ImportsKnownFrom is the time before which imports may have left no evidence:
// that of the upgrade to store version 3, or of a restore.
func (r *Rules) ImportsKnownFrom() memory.Time {
	return max(r.StrictSince, memory.Time(r.RevisionBase))
}

// Resume readies rules that were decoded from a shard's store, whose logged time is given.
func (r *Rules) Resume(from kv.Reader, id wire.GroupID, now memory.Time) error {
	r.ownersSeenNamedBy = now
	return errors.Join(r.recallCensuses(from), r.compile(id))
}

// TakeMigration makes an order's the latest one.
func (r *Rules) TakeMigration(order *wire.MigrationOrder) {
	r.Migration, r.Vetted, r.KeepsClosings = &order.Migration, order.Vetted, order.KeepsClosings
}
