package wire

import "github.com/lanternway/lethe/internal/base/memory"

// A Command is one entry of the control group's log. Its parts apply in the
// order of its fields.
type Command struct {
	Found   *Genesis     `json:"found,omitempty"` // ignored once the cluster is founded
	Reports []NodeReport `json:"reports,omitempty"`
	Moves   []MoveOrder  `json:"moves,omitempty"`
	// Sidelines are nodes to sideline, after the Lifts. Both are logged from store floor 7.
	Lifts     []Sideline   `json:"lifts,omitempty"`
	Sidelines []NodeID     `json:"sidelines,omitempty"`
	Tasks     []TaskResult `json:"errands,omitempty"`
	Upheld    []Binding    `json:"upheld,omitempty"` // stored policies in no doubt; from store version 5
	Calls     []Call       `json:"calls,omitempty"`
	Tick      bool         `json:"tick,omitempty"` // advances lease time by one

	SigningKey SigningKey `json:"signing_key,omitempty"` // from store floor 7; ignored if the cluster has one
}

// Genesis is what a cluster is founded with.
type Genesis struct {
	Hasher       memory.Hasher  `json:"hasher"`
	Members      []Member       `json:"members"`
	Control      []NodeID       `json:"control"`
	Shards       int            `json:"shards"`
	LeaseTicks   Tick           `json:"lease_ticks"`
	StoreVersion memory.Version `json:"store_version"`
}

// A NodeReport is what a node tells the control group's leader about itself.
type NodeReport struct {
	Node         NodeID           `json:"node"`
	Address      string           `json:"address"`
	Zone         string           `json:"zone,omitempty"` // of a founder, by its own --peers; logged from store floor 8
	StoreVersion memory.Version   `json:"store_version"`
	Disk         uint64           `json:"disk,omitempty"`     // names the disk of its store; logged from store floor 6
	NewDisk      bool             `json:"new_disk,omitempty"` // that disk began empty; logged from store floor 7
	Lost         []NodeID         `json:"lost,omitempty"`     // nodes that were declared lost here
	LostBy       map[NodeID]Actor `json:"lost_by,omitempty"`  // who declared them; logged from store floor 6
	Leads        []ShardReport    `json:"leads,omitempty"`    // the shards that it leads; from store floor 7, those that it owes
	Serial       uint64           `json:"serial,omitempty"`   // asks for an Acknowledgement; sent from store floor 7, and never logged
	Moved        []MoveEnd        `json:"moved,omitempty"`
	Troubles                      // for the status; they are never logged
	Unbriefed    bool             `json:"unbriefed,omitempty"` // the leader's answers do not reach it; nor is this

	BackupKeys   []string          `json:"backup_keys,omitempty"`  // their ids, in the order given; never logged
	Certificates *NodeCertificates `json:"certificates,omitempty"` // nil without TLS
	Misses       []NodeID          `json:"misses,omitempty"`       // neighbours that it would let be sidelined; from store floor 7, and never logged
}

// A View is what every node needs of the control group's state. It is never
// changed in place.
type View struct {
	Version uint64 `json:"version"` // rises when the map or the orders change
	Map     *Map   `json:"map"`
	Keys    *Keys  `json:"-"` // at Orders.Keys, and sent apart; nil before the first
	Orders  Orders `json:"orders"`

	SigningKey SigningKey `json:"signing_key,omitempty"` // it never changes
}

// Verb says what a Call asks for.
type Verb string

// The verbs, with the fields of Call that they read and of Reply that they fill.
// All are safe to repeat.
const (
	GrantLease   Verb = "lease/grant"   // Lease (ID 0) → Lease; BelowFloor once the version is closed
	RenewLease   Verb = "lease/renew"   // Lease → Lease; LeaseLapsed if it has ended. An evicted lease comes back unchanged.
	ReleaseLease Verb = "lease/release" // Lease

	GetStatus Verb = "status" // → Status

	RaiseFloor    Verb = "floor/raise"    // Fleet, Version, Evict → Floor
	WithdrawRaise Verb = "floor/withdraw" // Fleet → Floor
	GetFloor      Verb = "floor/get"      // Fleet → Floor
	ListProofs    Verb = "floor/proofs"   // Fleet, Version → Proofs; Brief → Raises

	StartMigration    Verb = "migrations/start"    // Migration, DryRun, RowsPerSecond → Migration
	GetMigration      Verb = "migrations/get"      // Name → Migration
	PaceMigration     Verb = "migrations/pace"     // Name, Paused, RowsPerSecond → Migration
	CommitMigration   Verb = "migrations/commit"   // Name → Migration
	RollBackMigration Verb = "migrations/rollback" // Name, Evict → Migration

	JoinNode         Verb = "nodes/join"      // Node, Version (of the store) → Node
	GetNode          Verb = "nodes/get"       // Node.ID → Node
	DrainNode        Verb = "nodes/drain"     // Node.ID → Node
	UndrainNode      Verb = "nodes/undrain"   // Node.ID → Node
	DeclareDestroyed Verb = "nodes/destroyed" // Node.ID → Node
	RemoveNode       Verb = "nodes/remove"    // Node.ID → Node; it drains a node that still holds replicas

	SplitShard    Verb = "shards/split"       // At
	SetLeaderZone Verb = "shards/leader-zone" // Name, or none

	SetPolicy    Verb = "policies/set"    // Policy → Policy
	DeletePolicy Verb = "policies/delete" // Policy.Namespace → Policy
)

// Reads reports whether the verb changes nothing, and so needs no log entry.
func (v Verb) Reads() bool {
	return v == GetStatus || v == GetNode || v == GetBackups || v == GetFloor || v == ListProofs || v == GetMigration ||
		v == GetKey || v == ListKeys || v == ListAudit || v == ListTemplates
}

// Administers reports whether the verb is an operator's, and may change something.
func (v Verb) Administers() bool {
	return !v.Reads() && v != GrantLease && v != RenewLease && v != ReleaseLease
}

// Since returns the store version that brought the verb, if a binary that lacks it can still be a replica.
func (v Verb) Since() memory.Version {
	if v.AboutTemplates() {
		return memory.KnownTemplates
	}
	if v == SetLeaderZone {
		return memory.LeaderZones
	}
	if v == RaiseCertificateFloor {
		return memory.CertificateFloors
	}
	if v == RepairShards {
		return memory.Repairs
	}
	if v == AdoptTarget {
		return memory.PlainVersion
	}
	return 0
}

// A Call is a request to the control group.
type Call struct {
	Cluster       uint64         `json:"cluster,omitempty"` // as in Request
	Verb          Verb           `json:"verb,omitempty"`
	Lease         *LeaseRequest  `json:"lease,omitempty"`
	Fleet         memory.Fleet   `json:"fleet,omitempty"`
	Version       memory.Version `json:"version,omitempty"`
	Evict         bool           `json:"evict,omitempty"`
	Name          string         `json:"name,omitempty"`
	Migration     *Migration     `json:"migration,omitempty"`
	DryRun        bool           `json:"dry_run,omitempty"`
	Paused        *bool          `json:"paused,omitempty"`          // nil: as it is
	RowsPerSecond *int           `json:"rows_per_second,omitempty"` // nil: as it is
	Policy        *Policy        `json:"policy,omitempty"`
	Naming        Naming         `json:"naming,omitzero"`
	Binding       *Binding       `json:"binding,omitempty"` // only the leader gives it
	Backup        *BackupCall    `json:"backup,omitempty"`
	Node          *Member        `json:"node,omitempty"`
	Key           *Key           `json:"key,omitempty"`
	Templates     *TemplateList  `json:"templates,omitempty"` // from store floor 7
	Repair        *RepairCall    `json:"repair,omitempty"`    // from store floor 7
	After         uint64         `json:"after,omitempty"`
	By            Actor          `json:"by,omitzero"`
	At            uint32         `json:"at,omitempty"` // the point at which a new shard is to begin

	CertificateFloor memory.Time `json:"certificate_floor,omitzero"` // from store floor 7

	// A session gives these to all attempts at a call that Administers, so that
	// one which arrives late cannot undo a later call.
	ID       uint64      `json:"id,omitempty"`
	NotAfter memory.Time `json:"not_after,omitempty"`

	// HandTo has the prefixes of owners whose confined keys may gain owners by a migration. It is never logged.
	HandTo []string `json:"hand_to,omitempty"`

	// Brief asks for proofs in brief. Store version 6 does not know it, and gives them whole. It is never logged.
	Brief bool `json:"brief,omitempty"`

	// PassOn asks a node that does not lead to pass the call on to the one that does. It is never logged.
	PassOn bool `json:"pass_on,omitempty"`
}

// A LeaseRequest names a lease and its holder.
type LeaseRequest struct {
	ID LeaseID `json:"id,omitempty"`
	// Nonce is drawn anew for each lease wanted, so that a repeated grant
	// returns the same lease while that lives.
	Nonce    uint64          `json:"nonce,omitempty"`
	Process  string          `json:"process"`
	Callers  []string        `json:"callers,omitempty"` // who has used it lately, if the holder is a gateway
	Versions memory.Versions `json:"versions"`
}

// A Grant is a lease and its period.
type Grant struct {
	Token Token `json:"token"`
	Ticks Tick  `json:"ticks"`
	// StoreFloor tells a client which forms it may send. It is zero below store floor 7.
	StoreFloor memory.Version `json:"store_floor,omitzero"`
}

// A Reply answers a Call. After NotLeader, Unavailable or OutcomeUnknown the
// call may be repeated.
type Reply struct {
	Err       *memory.Error    `json:"error,omitempty"`
	Leader    NodeID           `json:"leader,omitempty"`   // a hint, with NotLeader
	Unlogged  bool             `json:"unlogged,omitempty"` // Err is this leader's alone, and another attempt may yet apply
	Lease     *Grant           `json:"lease,omitempty"`
	Status    *Status          `json:"status,omitempty"`
	Floor     *FloorStatus     `json:"floor,omitempty"`
	Proofs    []DrainProof     `json:"proofs,omitempty"`
	Raises    []PastRaise      `json:"raises,omitempty"`
	Migration *MigrationStatus `json:"migration,omitempty"`
	Policy    *PolicyStatus    `json:"policy,omitempty"`
	Node      *NodeStatus      `json:"node,omitempty"`
	Backups   *Backups         `json:"backups,omitempty"`
	Key       *KeyStatus       `json:"key,omitempty"`
	Keys      []KeyStatus      `json:"keys,omitempty"`
	Audit     []AuditEntry     `json:"audit,omitempty"`
	Templates []TemplateList   `json:"templates,omitempty"`
}

// A NodeCall is a request to one node, which works without the control group.
// With no field set it only asks how the node is.
type NodeCall struct {
	DeclareLost NodeID    `json:"declare_lost,omitempty"`
	Loss        *LossCall `json:"loss,omitempty"`
	Map         bool      `json:"map,omitempty"` // asks for the map too
	// Salvage asks what a repair would get from the replicas of these shards.
	Salvage []GroupID `json:"salvage,omitempty"`
	// AcceptTime is the operator's word for the present, after a long stop.
	AcceptTime memory.Time `json:"accept_time,omitzero"`
}

// A NodeReply is a node's own account of itself.
type NodeReply struct {
	Err    *memory.Error `json:"error,omitempty"`
	Node   NodeID        `json:"node"`
	Clock  bool          `json:"clock"` // it has an agreed present
	Groups []GroupState  `json:"groups"`
	Lost   []NodeID      `json:"lost,omitempty"`
	Map    *Map          `json:"map,omitempty"`
	// ClockFault says why Clock is false.
	ClockFault string `json:"clock_fault,omitempty"`
	// Unreached are the neighbours that do not answer it, have yet to, or are sidelined, from store version 4.
	Unreached []NodeID `json:"unreached,omitempty"`
	// Loss, Granted and StoreFence answer a LossCall, from store version 3.
	StoreFence memory.Version `json:"store_fence,omitempty"`
	Loss       *LossVote      `json:"loss,omitempty"`
	Granted    bool           `json:"granted,omitempty"`
	// Hears is nil unless the node is of store version 4, and answers a LossCall. It is true
	// if the call's subject has lately been heard from.
	Hears *bool `json:"hears,omitempty"`
	// Unfinished are the nodes that a declaration has listed here, and that are not barred.
	Unfinished []NodeID  `json:"unfinished_losses,omitempty"`
	Salvage    []Salvage `json:"salvage,omitempty"` // of those shards that it holds
	// CPUSeconds is the process's user and system time. The node's host fills it in.
	CPUSeconds float64 `json:"cpu_seconds"`
	// Wall is the machine's own clock, which may be wrong. The host fills it in too.
	Wall memory.Time `json:"wall"`
}

// GroupState is one replica's state.
type GroupState struct {
	Group     GroupID  `json:"group"`
	Term      uint64   `json:"term"`
	Leader    NodeID   `json:"leader"`
	Serving   bool     `json:"serving"` // it leads and may answer reads
	Applied   uint64   `json:"applied"`
	LogLength uint64   `json:"log_length"`
	Roster    Roster   `json:"roster"`
	Rejoining bool     `json:"rejoining,omitempty"`   // it has not yet shown that its disk is current
	Behind    bool     `json:"behind,omitempty"`      // it has not applied what its leader had a moment ago
	WaitsFor  []NodeID `json:"waiting_for,omitempty"` // the voters that it has yet to hear from
	Sidelined NodeID   `json:"sidelined,omitempty"`   // the voter without which, as it can testify, the other may rejoin
	Snapshots uint64   `json:"snapshots,omitempty"`   // installed since the process started
	Digests   uint64   `json:"digests,omitempty"`     // state hashes that a peer's has matched, since then

	// A voter tells where its log ends, and any roster in there that it does not know to be committed.
	Last   LogPosition `json:"last,omitzero"`
	Logged *Roster     `json:"logged,omitempty"`

	Repair *RepairState `json:"repair,omitempty"`
}
