package wire

import (
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// The types in this file are also the JSON of the admin API. Their lists are
// never null.

// Status is the whole cluster as the control group sees it.
type Status struct {
	Release    Release           `json:"release"` // filled in by the node that answers
	Floors     memory.Versions   `json:"floors"`
	Raises     []FloorStatus     `json:"raises"` // those under way
	Nodes      []NodeStatus      `json:"nodes"`
	Shards     []ShardStatus     `json:"shards"`
	Leases     []Holder          `json:"leases"`
	Migrations []MigrationStatus `json:"migrations"` // oldest first
	Policies   []PolicyStatus    `json:"policies"`
	ProofKeys  ProofKeys         `json:"proof_keys,omitempty"` // from store floor 7
	LeaderZone string            `json:"leader_zone,omitempty"`
	// Certificates is filled in by the node that answers. It is nil without TLS, or below store floor 7.
	Certificates *CertificateStatus `json:"certificates,omitempty"`
	// Deleting has the policies whose delete some shard has yet to log. It is nil only from store version 3 and before.
	Deleting []PolicyStatus `json:"deleting_policies"`
}

// NodeStatus is one storage node.
type NodeStatus struct {
	ID           NodeID         `json:"id"`
	Address      string         `json:"address"`
	Zone         string         `json:"zone"`
	StoreVersion memory.Version `json:"store_version"`
	Lost         bool           `json:"lost"`
	Draining     bool           `json:"draining"`             // with Lost, it has been removed
	Groups       int            `json:"groups"`               // that it holds or is about to, the control group included
	OwesPurges   int            `json:"owes_purges"`          // shards that have moved off it, and whose rows its files may still hold
	FormerDisk   bool           `json:"former_disk,omitzero"` // receipts wait for a disk that it had before
	Sidelined    bool           `json:"sidelined,omitzero"`   // it is not well, and its shards do not count it until it is back
	Control      bool           `json:"control"`              // it votes in the control group
	LeadsControl bool           `json:"control_leader"`       // filled in by the node that answers
	Up           bool           `json:"up"`                   // likewise
	Troubles                    // likewise
	// Barred are the nodes that it alone, or a minority, takes for lost. It is filled in likewise.
	Barred []NodeID `json:"barred,omitempty"`
	// Certificates is filled in likewise, with TLS.
	Certificates *NodeCertificates `json:"certificates,omitempty"`
}

// Troubles keep a node that is up from doing its share.
type Troubles struct {
	ClockStep   string   `json:"clock_step,omitempty"` // describes a step of the clocks
	DiskStalled bool     `json:"disk_stalled,omitempty"`
	DiskFull    bool     `json:"disk_full,omitempty"` // it has room only for erases and purges
	Unreached   []NodeID `json:"unreached,omitempty"` // nodes that do not answer it; a status has only those that are up
	// Slow names what is much slower at this node than at its peers, or lately was.
	Slow Resource `json:"slow,omitempty"`
	// Behind are the shards in which it votes, and has yet to catch up.
	Behind []GroupID `json:"behind,omitempty"`
	// Awaits are the nodes that must answer before its replicas of shards can rejoin. It is sent from store floor 7.
	Awaits []NodeID `json:"awaits,omitempty"`
	// Recovering is set from when it is slow or behind until it has taken its shards back.
	Recovering bool `json:"recovering,omitempty"`
}

// Ails reports whether the node should be given no more work.
func (t Troubles) Ails() bool {
	return t.DiskStalled || t.Slow != "" || len(t.Behind) > 0 || t.Recovering
}

// A Resource is one of the things that a node needs in order to serve.
type Resource string

// The resources.
const (
	Disk      Resource = "disk"
	Processor Resource = "processor"
	Network   Resource = "network"
	// BackupTarget is that of a node which cannot use it, though a peer can.
	BackupTarget Resource = "backup target"
)

// ShardStatus is one shard.
type ShardStatus struct {
	ID            GroupID         `json:"id"`
	Range         Range           `json:"range"`
	Replicas      []NodeID        `json:"replicas"`
	MovingTo      []NodeID        `json:"moving_to"` // empty unless a move is under way
	Fences        memory.Versions `json:"fences"`
	Converting    bool            `json:"converting"`     // it may still have rows or bodies in an older form, and is rewriting them
	UnpurgedSince *memory.Time    `json:"unpurged_since"` // no erase that awaits its purge is older; null if none does
	Leader        NodeID          `json:"leader"`         // filled in by the node that answers; 0 if it knows none
	// NotCurrent are the replicas that are down, stalled or behind. It is filled in likewise.
	NotCurrent []NodeID `json:"not_current,omitempty"`
}

// A Holder is a live lease, or a storage node that holds up the store floor.
type Holder struct {
	Lease     LeaseID         `json:"lease,omitempty"`
	Node      NodeID          `json:"node,omitempty"`
	Process   string          `json:"process"`
	Callers   []string        `json:"callers"`
	Versions  memory.Versions `json:"versions"`
	LapsesIn  float64         `json:"lapses_in_seconds"` // unless it is renewed
	IsEvicted bool            `json:"evicted"`           // its renewals are refused
}

// Label names the holder for people, with its callers if it is a gateway.
func (h Holder) Label() string {
	if len(h.Callers) == 0 {
		return h.Process
	}
	return h.Process + " (for " + strings.Join(h.Callers, ", ") + ")"
}

// FloorState is how far a raise has come.
type FloorState string

// The states of a floor.
const (
	Draining FloorState = "draining"
	Fencing  FloorState = "fencing"
	Raised   FloorState = "raised" // no raise is under way
)

// FloorStatus is one fleet's floor.
type FloorStatus struct {
	Fleet      memory.Fleet   `json:"fleet"`
	State      FloorState     `json:"state"`
	Floor      memory.Version `json:"floor"`
	Target     memory.Version `json:"target"` // the floor, when no raise is under way
	Evict      bool           `json:"evict"`
	Holdouts   []Holder       `json:"holdouts"`
	WaitingFor []string       `json:"waiting_for"` // in words: holdouts, a rollback, silent shards
	Proof      *DrainProof    `json:"proof"`       // once raised; null for the founding floor
}

// A DrainProof shows that nothing below a floor can still act.
type DrainProof struct {
	Fleet    memory.Fleet   `json:"fleet"`
	From     memory.Version `json:"from"`
	Version  memory.Version `json:"version"`
	RaisedAt memory.Time    `json:"raised_at"`
	// The ticks at which the door closed, the fence began and the floor rose.
	ClosedTick Tick `json:"closed_tick"`
	FenceTick  Tick `json:"fence_tick"`
	RaisedTick Tick `json:"raised_tick"`
	// OldLeases is every lease below Version that was live at the close, and
	// Leases is how each ended.
	OldLeases []LeaseID    `json:"old_leases"`
	Leases    []LeaseEnd   `json:"leases"`
	Shards    []ShardFence `json:"shards"` // by range
}

// A PastRaise is a DrainProof in brief. A large cluster's proofs have megabytes each.
type PastRaise struct {
	Fleet     memory.Fleet   `json:"fleet"`
	From      memory.Version `json:"from"`
	Version   memory.Version `json:"version"`
	RaisedAt  memory.Time    `json:"raised_at"`
	OldLeases int            `json:"old_leases"`
	Shards    int            `json:"shards"`
}

// Brief returns the raise that the proof is of.
func (p *DrainProof) Brief() PastRaise {
	return PastRaise{Fleet: p.Fleet, From: p.From, Version: p.Version, RaisedAt: p.RaisedAt, OldLeases: len(p.Leases), Shards: len(p.Shards)}
}

// Ending is how a lease ended.
type Ending string

// The endings.
const (
	Released Ending = "released"
	Lapsed   Ending = "lapsed"
	Evicted  Ending = "evicted" // it lapsed after its renewals were refused
)

// A LeaseEnd is one lease's part of a proof.
type LeaseEnd struct {
	Lease    LeaseID         `json:"lease"`
	Process  string          `json:"process"`
	Versions memory.Versions `json:"versions"`
	LastTick Tick            `json:"last_tick"`
	Ended    Ending          `json:"ended"`
	AtTick   Tick            `json:"at_tick"`
}

// A ShardFence is one shard's part of a proof.
type ShardFence struct {
	Shard GroupID `json:"shard"`
	Range Range   `json:"range"`
	Fence
}

// MigrationState is how far a migration has come.
type MigrationState string

// The states of a migration.
const (
	Preparing   MigrationState = "preparing"
	Moving      MigrationState = "moving"
	Moved       MigrationState = "moved"
	Committing  MigrationState = "committing"
	Committed   MigrationState = "committed"
	RollingBack MigrationState = "rolling_back"
	RolledBack  MigrationState = "rolled_back"
	Refused     MigrationState = "refused" // a collision
	Counted     MigrationState = "counted" // a dry run that found none
)

// MigrationStatus is one migration, with its counts summed over the shards.
type MigrationStatus struct {
	Migration
	State         MigrationState `json:"state"`
	DryRun        bool           `json:"dry_run"`
	Paused        bool           `json:"paused"`
	RowsPerSecond int            `json:"rows_per_second"`
	StartedAt     memory.Time    `json:"started_at"`
	// Inherited says that a restore has brought it. StartedAt is then the restore's time, and nothing earlier is counted.
	Inherited bool `json:"inherited,omitzero"`
	Counts
	WaitingFor []string        `json:"waiting_for"` // in words: leases, the floor, shards
	Refusal    *string         `json:"refusal"`     // why it, or its last rollback, was refused
	Collision  *Collision      `json:"collision"`
	Gap        *Gap            `json:"gap"`
	Report     *RollbackReport `json:"report"` // once rolled back
	Pass       *PassStatus     `json:"pass"`   // while shards work on one
}

// A PassStatus is how far the cluster has come with a phase of a migration.
type PassStatus struct {
	Phase Phase   `json:"phase"`
	Done  float64 `json:"done"` // from 0 to 1
	// These two go by the last seconds, and are zero if nothing was done in those.
	RowsPerSecond float64 `json:"rows_per_second"` // of the whole cluster; Audit and Commit count no rows
	SecondsLeft   float64 `json:"seconds_left"`
}

// A RollbackReport shows what every shard proved in a rollback.
type RollbackReport struct {
	Migration  string          `json:"migration"`
	Version    memory.Version  `json:"version"`
	AppFence   memory.Version  `json:"app_fence"` // the highest that had begun, which is below Version
	FinishedAt memory.Time     `json:"finished_at"`
	Totals     Counts          `json:"totals"`
	Shards     []ShardRollback `json:"shards"` // by range
}

// A ShardRollback is one shard's part of a report.
type ShardRollback struct {
	Shard GroupID `json:"shard"`
	Range Range   `json:"range"`
	// Log indexes by which the shard had shown its evidence and restored its rows.
	AuditedAt  uint64 `json:"audited_at"`
	RestoredAt uint64 `json:"restored_at"`
	Counts
}

// PolicyState is how far a change of policy has come.
type PolicyState string

// The states of a policy.
const (
	PolicyWaiting PolicyState = "waiting" // for the app floor, or for shards to log the change
	PolicyActive  PolicyState = "active"
	PolicyDeleted PolicyState = "deleted"
)

// PolicyStatus is one policy.
type PolicyStatus struct {
	Policy
	State      PolicyState `json:"state"`
	InDoubt    bool        `json:"in_doubt,omitzero"` // an older store version has set it, and it may not cover all that was meant
	WaitingFor []string    `json:"waiting_for"`
}
