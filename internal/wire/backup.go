package wire

import (
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// The verbs of backups. Each fills in Reply.Backups, and all but the first carry
// a Call.Backup.
const (
	GetBackups    Verb = "backups/get"
	SetTarget     Verb = "backups/set"     // Backup.Target
	TakeBackup    Verb = "backups/take"    // joins the one under way, if there is one
	AdoptTarget   Verb = "backups/adopt"   // takes the directory that is now at the location; needs store floor 5
	StopBackups   Verb = "backups/stop"    // Backup.TargetLost
	RestoreBackup Verb = "backups/restore" // Backup.Location, Backup.Time, Backup.Until, Backup.Rehearsal, Backup.UndoLeap, Backup.Answers
)

// Unconfirmed answers a write that has applied, and whose evidence has yet to
// reach the backup target. A session reports it as OutcomeUnknown.
const Unconfirmed memory.Code = "unconfirmed"

// A BackupCall holds the arguments of the verbs of backups.
type BackupCall struct {
	Target
	TargetLost bool        `json:"target_lost,omitempty"`
	Time       memory.Time `json:"backup,omitzero"` // zero: the newest
	Until      memory.Time `json:"until,omitzero"`  // zero: the last write, unless a backup is named
	Rehearsal  bool        `json:"rehearsal,omitempty"`
	UndoLeap   bool        `json:"clocks_were_ahead,omitempty"`

	Answers *RestoreAnswers `json:"answers,omitempty"`

	// Plain asks for a new target without encryption. The leader logs the other two in its place, from store floor 7.
	Plain       bool   `json:"plain,omitempty"`
	Key         string `json:"key,omitempty"`          // the id of a new target's
	OnlyPeriods bool   `json:"only_periods,omitempty"` // a new target would be refused
}

// A Target is where backups go, how often and for how long. A period of zero
// stays as it is, or takes its default.
type Target struct {
	Location         string `json:"location"`
	EverySeconds     int64  `json:"every_seconds"`
	RetentionSeconds int64  `json:"retention_seconds"`
	// LagSeconds is how far the target may be behind the writes, or NoIncrements. It needs store floor 7.
	LagSeconds int64 `json:"lag_seconds,omitzero"`
}

// The defaults of a Target.
const (
	DefaultBackupEvery = 24 * time.Hour
	DefaultRetention   = 7 * 24 * time.Hour
)

// Every is the time from the start of one backup to the next.
func (t Target) Every() time.Duration { return time.Duration(t.EverySeconds) * time.Second }

// Retention is the time from the start of a backup to its deletion.
func (t Target) Retention() time.Duration { return time.Duration(t.RetentionSeconds) * time.Second }

// A Stream is one cluster's unbroken use of a target. The zero Stream is none.
type Stream struct {
	Location string `json:"location,omitempty"`
	ID       uint64 `json:"id,omitempty"`
}

// A BackupOrder is the part of Orders that is about backups and restores. It is
// a state to be in, so a shard may miss any step but the last.
type BackupOrder struct {
	Step   uint64      `json:"step"`            // rises with each change
	Stream Stream      `json:"stream,omitzero"` // gets evidence before it is confirmed
	Take   memory.Time `json:"take,omitzero"`   // names the backup under way
	// Closed has a shard that never held a record refuse all requests.
	Closed  bool         `json:"closed,omitempty"`
	Restore *RestorePlan `json:"restore,omitempty"` // for closed shards to load
	Kept    Keeping      `json:"kept,omitzero"`
	// Identity is the target's, from store floor 5.
	Identity  TargetIdentity `json:"identity,omitzero"`
	Adoptions uint64         `json:"adoptions,omitzero"` // by the operator, each of a target that may lack evidence

	Increments IncrementsOrder `json:"increments,omitzero"` // from store floor 7
}

// ClockSlack is more than the clocks of two groups can be apart.
const ClockSlack = 2 * time.Second

// Rules are the orders that decide what is served, and to whom.
type Rules struct {
	Fences   memory.Versions `json:"fences"`
	Policies Policies        `json:"policies"`
	Renames  []Rename        `json:"renames,omitempty"`
	Terms    PolicyTerms     `json:"policy_terms,omitempty"` // only in a plan, and in a backup of a restored cluster
	Marks    Marks           `json:"marks,omitempty"`        // only in a plan and in a backup

	// UntracedUntil is the time up to which imports may have left too little evidence. It is zero below store floor 7.
	UntracedUntil memory.Time `json:"untraced_until,omitzero"`
	// Unmended is only in a plan and in a backup, from store floor 7.
	Unmended Unmended `json:"unmended,omitzero"`
}

// Unmended tells which rows of a backup had yet to have their threads proven. It is zero if the mending had ended.
type Unmended struct {
	Any        bool        `json:"any,omitzero"`          // any row may be as store version 5 left it
	LeftFloor5 memory.Time `json:"left_floor_5,omitzero"` // version 6 may have guessed the threads of older rows
}

// With returns what is unmended in either.
func (u Unmended) With(other Unmended) Unmended {
	return Unmended{Any: u.Any || other.Any, LeftFloor5: max(u.LeftFloor5, other.LeftFloor5)}
}

// A RestorePlan is a backup whose evidence is complete, and the rules that its
// cluster had reached when it was lost.
type RestorePlan struct {
	Target  Target        `json:"target"`
	Backup  memory.Time   `json:"backup"`
	Rows    uint64        `json:"rows"`
	After   uint64        `json:"after"`          // the last stream to have used the target
	Claim   uint64        `json:"claim,omitzero"` // the stream that has claimed it; zero in a rehearsal
	Places  memory.Hasher `json:"places"`
	Time    memory.Time   `json:"time"` // at which rows are judged; later than all evidence
	Ceiling Ceiling       `json:"ceiling,omitzero"`
	Rules
	Waiting []Policy `json:"waiting,omitempty"` // set as of the last pulse, and logged by no shard
	Marked  bool     `json:"marked,omitzero"`   // the Marks cover every import, as the backup is from store floor 5 or later
	// LaterCommits counts the last re-keys, which the evidence shows to have been committed under just these policies. It needs store floor 6.
	LaterCommits int `json:"later_commits,omitzero"`

	// Reach covers all places in order, or is nil if the restore takes no increments.
	Reach []PlannedReach `json:"reach,omitempty"`
	Forks []Fork         `json:"forks,omitempty"`
	// Escorts has it take the records that have gone with later erases too. It needs store floor 8.
	Escorts bool `json:"escorts,omitzero"`
	Extent

	Templates []TemplateList `json:"templates,omitempty"`  // that the lost cluster knew at its last pulse; from store floor 7
	ProofKeys ProofKeys      `json:"proof_keys,omitempty"` // likewise

	Retentions FormerRetentions `json:"retentions,omitempty"`
}

// Allows reports whether the lost cluster's floor had reached a policy.
func (p *RestorePlan) Allows(policy Policy) bool { return policy.Version <= p.Fences.App }

// Order returns the order that leaves shards at the end of the i'th rename.
func (p *RestorePlan) Order(i int) MigrationOrder {
	phase := map[RenameState]Phase{BothNames: Move, NewNames: Commit, OldNames: Restore}[p.Renames[i].State]
	return MigrationOrder{Migration: p.Renames[i].Migration, Seq: uint64(i + 1), Step: uint64(i + 1), Phase: phase, Vetted: p.Renames[i].Vetted,
		KeepsClosings: p.Renames[i].KeepsClosings}
}

// BackupProgress is how far a shard has come with the BackupOrder.
type BackupProgress struct {
	Step    uint64 `json:"step"`
	Closed  bool   `json:"closed,omitempty"`
	Part    Part   `json:"part,omitzero"`    // of the latest backup that it has finished
	Loaded  bool   `json:"loaded,omitempty"` // it holds all that the restore has for it
	Tally   Tally  `json:"tally,omitzero"`
	Problem string `json:"problem,omitempty"` // why its last try at either failed

	Replayed uint64 `json:"replayed,omitzero"` // the changes and erases since its backup that the restore has read
	Lack     string `json:"lack,omitzero"`     // the first of the planned writes that it has had to leave out
}

// A Part is one snapshot of one shard, within a backup.
type Part struct {
	Backup memory.Time `json:"backup"`
	Shard  GroupID     `json:"shard"`
	Time   memory.Time `json:"time"` // the shard's logged time
	Range  Range       `json:"range"`
	Rows   uint64      `json:"rows"`
	Bytes  uint64      `json:"bytes"`

	Repairs uint64 `json:"repairs,omitzero"` // that the shard had had
}

// A Tally is what has become of a backup's rows in a restore.
type Tally struct {
	Restored uint64 `json:"restored"`
	Erased   uint64 `json:"left_out_erased"`
	Expired  uint64 `json:"left_out_expired"`
	// Unfit rows had been overwritten, and do not fit the layout of a later re-key.
	Unfit uint64 `json:"left_out_unfit"`
}

// Add adds another tally.
func (t *Tally) Add(more Tally) {
	*t = Tally{t.Restored + more.Restored, t.Erased + more.Erased, t.Expired + more.Expired, t.Unfit + more.Unfit}
}

// A Task is work at the target, which falls to the control group's leader.
type Task struct {
	Kind   TaskKind    `json:"kind"`
	Target Target      `json:"target"`
	Stream uint64      `json:"stream,omitempty"`
	After  uint64      `json:"after,omitempty"` // Own: the stream that must be the last, or zero for an unused target
	Backup memory.Time `json:"backup,omitzero"` // Seal and Plan: this one; Prune: this one and all before it

	Waiting []Policy       `json:"-"` // Own and Pulse: the policies that wait for a floor
	Ordered Policies       `json:"-"` // Own and Pulse: the others
	Floor   memory.Version `json:"-"` // Plan and Own: this cluster's store floor
	Parts   []Part         `json:"-"` // Seal
	Places  memory.Hasher  `json:"-"` // Seal
	Since   memory.Time    `json:"-"` // Listen: a pulse after this shows a cluster alive
	Base    memory.Time    `json:"-"` // Own and Pulse: the backup that has been restored, if any

	Last      memory.Time `json:"-"` // Prune: the last complete backup, if it is among them
	NoneKnown bool        `json:"-"` // Prune: the control group knows of no complete backup, though one may be sealed
	Successor *Task       `json:"-"` // Prune: the Seal of the backup that takes its place, once that is written

	Identity TargetIdentity `json:"-"` // that the target must not contradict
	Key      string         `json:"-"` // Own and Pulse: the id of the key that the target should have
	Adoption uint64         `json:"-"` // Adopt: its number, if it is the operator's
	Tick     Tick           `json:"-"` // Pulse: the lease time that the log has reached
	Newest   memory.Time    `json:"-"` // Pulse: a complete backup that the target must have

	Leaps        []Leap        `json:"-"` // Pulse: the recent ones
	Heard        Hearing       `json:"-"` // Listen: the result of the last try
	Discard      []memory.Time `json:"-"` // Own: backups of earlier streams
	Ceiling      Ceiling       `json:"-"` // Own: the plan's
	ProveEarlier bool          `json:"-"` // Seal: the result lists the earlier backups that can be restored
	Complete     []memory.Time `json:"-"` // Seal: the earlier backups that the cluster takes for complete

	Until     memory.Time    `json:"-"` // Plan
	Answers   RestoreAnswers `json:"-"` // Plan
	Templates []TemplateList `json:"-"` // Own and Pulse: the lists of owner templates that the cluster knows
	ProofKeys ProofKeys      `json:"-"` // Own and Pulse

	APIKeys   *Keys  `json:"-"` // Pulse and Seal: for the target to keep
	KeysSaved uint64 `json:"-"` // Pulse: the revision that it has had
	Records   bool   `json:"-"` // Pulse: the shards send increments
	Reserves  bool   `json:"-"` // Pulse: those or escorts could fill the target, so it is to keep room for evidence

	Retentions FormerRetentions `json:"-"` // Own and Pulse

	CertificateFloor memory.Time `json:"-"` // Own and Pulse
	Awaited          bool        `json:"-"` // Pulse: a caller waits to hear whether it has arrived
	NeedsEncryption  bool        `json:"-"` // Listen and Plan: the nodes have a backup key

	Unclaimed bool  `json:"-"` // Own: store version 2 began the restore, and took no claim
	Rehearsal bool  `json:"-"` // Plan: it takes no claim
	UndoLeap  bool  `json:"-"` // Plan: the operator says that the lost cluster's clocks were ahead
	Unused    bool  `json:"-"` // Vacate: no shard was ever told of the target
	Obstacle  error `json:"-"` // Plan and Vacate: why it must not succeed
}

// ErrLastBackup is the problem of a prune that has spared a backup.
func ErrLastBackup(last memory.Time) error {
	return fmt.Errorf("backup %s has passed its retention, and is kept until a newer one is complete; `lethe backup stop --delete-backups` deletes it now", last)
}

// TaskKind says what a Task does.
type TaskKind string

// The kinds of task.
const (
	OwnTask     TaskKind = "claim"   // makes a stream the target's last
	PulseTask   TaskKind = "pulse"   // shows that the cluster lives, and that the target works
	SealTask    TaskKind = "seal"    // completes a backup
	PruneTask   TaskKind = "prune"   // deletes old backups, and the evidence that only they need
	VacateTask  TaskKind = "vacate"  // deletes everything
	PlanTask    TaskKind = "plan"    // claims the target, and then checks that a backup can be restored
	ListenTask  TaskKind = "listen"  // checks that the target's cluster is silent
	ReleaseTask TaskKind = "release" // gives a claim back
	AdoptTask   TaskKind = "adopt"   // finds out the identity of a target that the stream owns
)

// A TaskResult is how a task went.
type TaskResult struct {
	Task    Task          `json:"errand"`
	Problem string        `json:"problem,omitempty"`
	Plan    *RestorePlan  `json:"plan,omitempty"`
	Kept    []Backup      `json:"kept,omitempty"` // with a Plan: the backups at the target; see also ProveEarlier
	Gone    []memory.Time `json:"gone,omitzero"`  // those of a Seal's Complete that the target lacks, or nil if unknown; from store floor 6

	Identity TargetIdentity `json:"identity,omitzero"` // of an Adopt
	Keys     TargetKeys     `json:"keys,omitzero"`     // of an encrypted target
	Heard    Hearing        `json:"-"`                 // of a Listen
	Arrived  bool           `json:"-"`                 // an awaited Pulse is at the target, and no restore had claimed that

	CertificateFloor memory.Time `json:"-"` // of a Plan: the lost cluster's

	// From store floor 7.
	KeysSaved uint64     `json:"keys_saved,omitzero"` // the revision of a Pulse's APIKeys, once that is safe
	APIKeys   *SavedKeys `json:"api_keys,omitempty"`  // of the Own that ends a restore
}

// A Hearing is the time in a pulse, and when that was first read.
type Hearing struct{ Pulse, At memory.Time }

// Backups is the state of a cluster's backups, and the JSON of the admin API.
type Backups struct {
	State      TargetState    `json:"state"`
	Target     *Target        `json:"target"`
	Problem    *string        `json:"problem"` // the last failure to use or to set the target
	Kept       []Backup       `json:"backups"` // oldest first; only the last can be under way
	Restore    *RestoreStatus `json:"restore"` // the latest
	WaitingFor []string       `json:"waiting_for"`
	Adopting   bool           `json:"adopting,omitzero"`    // an AdoptTarget has yet to reach the target
	FirstTry   memory.Time    `json:"first_try,omitzero"`   // while no backup has ever been complete
	LagSeconds int64          `json:"lag_seconds,omitzero"` // while shards send increments
	Key        string         `json:"key,omitempty"`        // the id of the one key that an encrypted target needs
	Keys       []BackupKey    `json:"keys,omitempty"`       // only in the reply to GetBackups
}

// Fails reports whether the cluster has a target, and a problem with it.
func (b *Backups) Fails() bool { return b.Target != nil && b.Problem != nil }

// TargetState says whether a cluster has a backup target.
type TargetState string

// The states of a target.
const (
	NoTarget       TargetState = "none"
	TargetSetting  TargetState = "setting"
	TargetActive   TargetState = "active"
	TargetStopping TargetState = "stopping"
)

// A Backup is named by the time at which it began.
type Backup struct {
	Time     memory.Time `json:"time"`
	Complete bool        `json:"complete"`
	Rows     uint64      `json:"rows"`
	Bytes    uint64      `json:"bytes"`
}

// BackupOf describes the backup that has these parts.
func BackupOf(backup memory.Time, parts []Part) Backup {
	sum := Backup{Time: backup}
	for _, part := range parts {
		sum.Rows, sum.Bytes = sum.Rows+part.Rows, sum.Bytes+part.Bytes
	}
	return sum
}

// RestoreStatus is how far a restore has come.
type RestoreStatus struct {
	State     RestoreState `json:"state"`
	Location  string       `json:"location"`
	Backup    memory.Time  `json:"backup,omitzero"`
	Until     memory.Time  `json:"until,omitzero"`
	Rehearsal bool         `json:"rehearsal"`
	StartedAt memory.Time  `json:"started_at"`
	Rows      uint64       `json:"rows"`              // in the backup
	Replayed  uint64       `json:"replayed,omitzero"` // as in BackupProgress
	Tally
	Extent
	Refusal *string `json:"refusal"`

	// Proven says that LastWrite holds for every shard. The first release of store version 7 gave the time of the one that came furthest.
	Proven bool `json:"proven,omitzero"`

	APIKeys     int  `json:"api_keys,omitzero"`      // that it has brought back
	APIKeysLost bool `json:"api_keys_lost,omitzero"` // the target's were damaged or out of date, so it has brought back none
}

// Certain returns as much of the restore's Extent as is sure to hold, whichever binary has planned it.
func (r *RestoreStatus) Certain() Extent {
	e := r.Extent
	if !r.Proven {
		e.LastWrite = min(e.LastWrite, r.Backup)
	}
	return e
}

// RestoreState is a step of a restore. The cluster serves nothing before the last two.
type RestoreState string

// The states of a restore.
const (
	RestoreClosing  RestoreState = "closing"
	RestoreChecking RestoreState = "checking"
	RestoreLoading  RestoreState = "loading"
	RestoreOpening  RestoreState = "opening"
	Restored        RestoreState = "restored"
	RestoreRefused  RestoreState = "refused"
)

// Running reports whether the restore, which may be nil, has begun and not ended.
func (r *RestoreStatus) Running() bool {
	return r != nil && r.State != Restored && r.State != RestoreRefused
}
