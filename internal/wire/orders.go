package wire

import (
	"github.com/lanternway/lethe/internal/base/memory"
)

// Orders are what the control group wants every shard to have in its log. A
// shard's leader logs the difference and says so in a ShardReport. Orders only
// move forward, so a shard ignores stale ones.
type Orders struct {
	Fences    memory.Versions `json:"fences"`
	Keys      uint64          `json:"keys,omitempty"` // the revision of the API keys
	Policies  Policies        `json:"policies"`
	Migration *MigrationOrder `json:"migration,omitempty"` // the latest, finished or not
	Backup    BackupOrder     `json:"backup,omitzero"`
	Marks     MarksOrder      `json:"marks,omitzero"`

	LeftFloor5 memory.Time `json:"left_floor_5,omitzero"` // as in a FenceOrder
}

// A FenceOrder is the body of a FenceEntry.
type FenceOrder struct {
	memory.Versions
	// LeftFloor5 is when the store floor rose to 6, if it did. It is zero in a fence below store version 7.
	LeftFloor5 memory.Time `json:"left_floor_5,omitzero"`
}

// Policies is the whole set of lifetime policies in force.
type Policies struct {
	Revision uint64   `json:"revision"` // rises with each change
	Active   []Policy `json:"active,omitempty"`
	// Bindings has one for each policy that was set at store version 3 or later.
	Bindings []Binding `json:"bindings,omitempty"`
	// Waiting is set from store version 4 on, while there is a backup target. Shards only put it in their evidence.
	Waiting *WaitingPolicies `json:"waiting,omitempty"`
	// Restates is the revision before, if this one only gives its policies the form of store version 5.
	Restates uint64 `json:"restates,omitzero"`
}

// WaitingPolicies are those that waited for a floor when a revision was made.
type WaitingPolicies struct {
	Policies []Policy  `json:"policies,omitempty"`
	Bindings []Binding `json:"bindings,omitempty"`
}

// A Binding says what a policy's namespace means: what it did after so many commits
// of migrations. The policy follows those records from there on, until it is deleted.
type Binding struct {
	Namespace memory.Namespace `json:"namespace"`
	Commits   int              `json:"commits"`
	// Proved is set from store version 4 on, which has its own way to tell whether the namespace was retired.
	Proved bool `json:"proved,omitzero"`
	// Follows is set from store version 5 on, in place of any such way.
	Follows Follows `json:"follows,omitzero"`
}

// BindingOf returns that of a namespace's policy, or nil.
func (p *Policies) BindingOf(ns memory.Namespace) *Binding {
	for i := range p.Bindings {
		if p.Bindings[i].Namespace == ns {
			return &p.Bindings[i]
		}
	}
	return nil
}

// A Policy caps the lifetime of records in a namespace, from their last write.
type Policy struct {
	Namespace     memory.Namespace `json:"namespace"`
	MaxTTLSeconds int64            `json:"max_ttl_seconds"`
	Version       memory.Version   `json:"version"` // the app floor at which it switches on
}

// A Pattern describes names. Its parts are text with {variables}; a nil part is
// left as it is.
type Pattern struct {
	Owner     *string   `json:"owner,omitempty"`
	Namespace *[]string `json:"namespace,omitempty"`
	Key       *string   `json:"key,omitempty"`
}

// A Migration is a change of layout, as the operator gave it.
type Migration struct {
	Name    string            `json:"name"`
	Version memory.Version    `json:"version"` // the first app version that uses the new names
	From    Pattern           `json:"from"`
	To      Pattern           `json:"to"`
	Fields  map[string]string `json:"fields,omitempty"` // old field name to new
}

// RenameState says which of a migration's names are in use.
type RenameState string

// The states of a Rename.
const (
	BothNames RenameState = "both" // open
	NewNames  RenameState = "new"  // committed
	OldNames  RenameState = "old"  // rolled back
)

// A Rename is a migration that is, or once was, active.
type Rename struct {
	Migration
	State  RenameState `json:"state"`
	Vetted bool        `json:"vetted,omitzero"` // as in its MigrationOrder

	KeepsClosings bool `json:"keeps_closings,omitzero"` // likewise
}

// A Phase is one pass of a migration over a shard.
type Phase string

// The phases. A shard may miss one that the control group gave up on: Check
// before Abandon, Move before Audit, Audit before Move.
const (
	// Check closes the new names, then looks for collisions. It follows nothing.
	Check Phase = "check"
	// Abandon opens the new names again, as if nothing had happened. It follows Check.
	Abandon Phase = "abandon"
	// Move activates both names and moves rows. It follows Check or a failed Audit.
	Move Phase = "move"
	// Commit retires the old names. It follows Move.
	Commit Phase = "commit"
	// Audit looks for gaps in the erase evidence. It follows Move, finished or not.
	Audit Phase = "audit"
	// Restore proves and restores rows, then retires the new names. It follows Audit.
	Restore Phase = "restore"
)

// A MigrationOrder tells shards which phase of which migration to run.
type MigrationOrder struct {
	Migration
	Seq   uint64 `json:"seq"`  // counts migrations, from 1
	Step  uint64 `json:"step"` // counts phases ordered, over all migrations, from 1
	Phase Phase  `json:"phase"`
	// DryRun makes Check count without closing any name. Abandon follows.
	DryRun bool `json:"dry_run,omitempty"`
	// Vetted says that every shard's Check looks for records which have had the new
	// names. That is so from store floor 3 on, but is noted only from 4.
	Vetted bool `json:"vetted,omitzero"`
	// Collided has a shard whose Check has found a collision follow the rollback, though it has never moved. It needs store floor 8.
	Collided bool `json:"collided,omitzero"`
	// KeepsClosings says that it began at the floor of memory.ClosedNames. An earlier one has opened the names that it gave.
	KeepsClosings bool `json:"keeps_closings,omitzero"`

	// Pacing is up to the shard's leader, and may change within a step.
	Paused        bool `json:"paused,omitempty"`
	RowsPerSecond int  `json:"rows_per_second,omitempty"` // per node; 0 is the default
}

// Unthrottled is the pace of a migration that has no limit.
const Unthrottled = -1

// A ShardReport is what a shard's log holds. A leader sends fences and policies
// only after it has waited out the reply horizon behind them.
type ShardReport struct {
	Shard     GroupID                `json:"shard"`
	Range     Range                  `json:"range"`
	Index     uint64                 `json:"index"` // of the last entry applied
	Fences    memory.PerFleet[Fence] `json:"fences"`
	Policies  uint64                 `json:"policies"` // the Policies.Revision in force
	Keys      uint64                 `json:"keys,omitempty"`
	Migration Progress               `json:"migration"`
	Backup    BackupProgress         `json:"backup,omitzero"`
	Holders   []NodeID               `json:"holders,omitempty"`  // whose files may hold its rows
	Unpurged  memory.Time            `json:"unpurged,omitempty"` // no erase that awaits its purge is older
	Converted bool                   `json:"converted,omitzero"` // all its rows and bodies have the form of its store floor

	Marks       uint64 `json:"marks,omitzero"`         // the MarksOrder.Revision that the backup target has
	WantedMarks Marks  `json:"wanted_marks,omitempty"` // that no order has brought yet
}

// A Fence is the lowest version that a shard serves, and the entry that said so.
type Fence struct {
	Version memory.Version `json:"version"`
	Index   uint64         `json:"index"`
}

// Progress is how far a shard has come with the latest migration. Counts run
// over the whole migration.
type Progress struct {
	Seq  uint64 `json:"seq"`
	Step uint64 `json:"step"`
	Done bool   `json:"done"` // the step has covered the whole shard
	Counts
	Collision *Collision `json:"collision,omitempty"` // the first that Check found
	Gap       *Gap       `json:"gap,omitempty"`       // the first that this step's Audit found
	Covered   Covered    `json:"covered,omitzero"`    // from store floor 5 on
}

// Covered is how much of a shard a step has behind it. It serves only to tell the time left.
type Covered struct {
	Point uint32 `json:"point,omitzero"` // the places below this
	Rows  uint64 `json:"rows,omitzero"`  // that Check has looked at off the log
}

// Counts are a migration's tallies.
type Counts struct {
	ToMove         uint64 `json:"to_move"`    // live rows that Check found under old names
	Collisions     uint64 `json:"collisions"` // rows that Check objects to
	Moved          uint64 `json:"moved"`
	Restored       uint64 `json:"restored"`         // rows back under their old names, MappedBack included
	MappedBack     uint64 `json:"mapped_back"`      // rows written during the migration, so never moved
	LeftOutErased  uint64 `json:"left_out_erased"`  // moved rows that an erase covered
	LeftOutExpired uint64 `json:"left_out_expired"` // moved rows that had expired
	EpochsAudited  uint64 `json:"epochs_audited"`   // erases whose evidence the last Audit found
}

// Undone counts the moved rows that a rollback has restored or left out.
func (c Counts) Undone() uint64 {
	return c.Restored - c.MappedBack + c.LeftOutErased + c.LeftOutExpired
}

// A Collision is a row that keeps a migration from starting. It holds no name,
// since it outlives the row; Locate finds the name while the row lives.
type Collision struct {
	Row    RowRef `json:"row"`
	Reason string `json:"reason"`
}

// A Gap is an erase for which a shard has no evidence.
type Gap struct {
	Shard GroupID     `json:"shard"`
	Place memory.Hash `json:"place"`
	Epoch uint64      `json:"epoch"`
}
