// Package check judges a recorded history against Lethe's five promises.
//
// It borrows the store's words (names, codes, the JSON of admin calls) and none
// of its logic. A history must hold every write, erase and admin call that its
// owners ever met, and no two puts may have the same value.
//
// The store's replies claim an order for each owner: revisions order its writes
// and epochs its erases. The checker rebuilds that order, shows that it agrees
// with real time, and then holds each read to a prefix of it. That needs no
// search, so it takes near-linear time and has no timeout.
package check

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Time is an instant on the one true clock, in microseconds since 1970.
type Time int64

// Never is later than any event: the end of a call that never returned, and the
// deadline of a record that is kept until erased.
const Never Time = math.MaxInt64

// A History is all that happened, in any order.
type History struct {
	Calls  []Call  `json:"calls"`
	Steps  []Step  `json:"steps"`
	Faults []Fault `json:"faults"`
}

// A Call is one request on memories, as its caller saw it. Retries inside the
// client are part of the call.
type Call struct {
	Process string         `json:"process"`
	Version memory.Version `json:"version"` // the app version
	// StoreVersion is that of the client's binary, or zero if it is not of interest.
	StoreVersion memory.Version `json:"store_version,omitempty"`

	Owner string `json:"owner"`
	ID    string `json:"id,omitempty"` // the idempotency key, if the caller chose one
	Ops   []Op   `json:"ops"`
	// Guarded says that it has a guard, which has no put to refuse.
	Guarded bool `json:"guarded,omitempty"`

	Start Time `json:"start"`
	// End is when the caller had the reply. If the reply can lapse, it is an
	// instant at which it was still valid.
	End Time `json:"end"`
	// Err is OutcomeUnknown for a write that timed out or whose process died.
	Err     memory.Code `json:"error,omitempty"`
	Results []Result    `json:"results,omitempty"` // one for each Op, unless Err is set
}

// An Op is what the checker needs of a wire.Op.
type Op struct {
	Kind      wire.OpKind      `json:"kind"`
	Namespace memory.Namespace `json:"namespace,omitzero"` // the prefix, in ListNamespaces
	Key       string           `json:"key,omitempty"`

	Value      string          `json:"value,omitempty"`
	TTL        time.Duration   `json:"ttl,omitempty"`
	Deadline   Time            `json:"deadline,omitempty"`
	Embedding  memory.Vector   `json:"embedding,omitempty"`
	Unindexed  bool            `json:"unindexed,omitempty"`
	IfRevision *uint64         `json:"if_revision,omitempty"`
	IfEpoch    *uint64         `json:"if_epoch,omitempty"`
	Sources    []memory.Source `json:"sources,omitempty"`

	KeepSources    bool    `json:"keep_sources,omitempty"`
	IfOwnerEpoch   *uint64 `json:"if_owner_epoch,omitempty"`
	IfSourcesEpoch *uint64 `json:"if_sources_epoch,omitempty"`

	Filter string `json:"filter,omitempty"` // top-level fields to literals; of the operators only those that passes knows
	Limit  int    `json:"limit,omitempty"`
	// A Query is modelled only as one word, which is looked for in one field that holds one word.
	Query   string        `json:"query,omitempty"`
	Ranking *wire.Ranking `json:"ranking,omitempty"`
	Renew   bool          `json:"renew,omitempty"`
	Order   *KeyOrder     `json:"order,omitempty"`
	Cursor  []byte        `json:"cursor,omitempty"`
	// After goes with a cursor. The pages before have shown the list down to this revision.
	After uint64 `json:"after,omitempty"`
	// ErasedWithin makes a get need store floor 6. The erase that it finds is not recorded.
	ErasedWithin time.Duration `json:"erased_within,omitempty"`
}

// A Result is what one Op returned.
type Result struct {
	// Err is set, and nothing else, if a read failed beside writes that applied.
	Err memory.Code `json:"error,omitempty"`
	// Epoch is the one that a read saw, or the owner's after a write or erase.
	Epoch      uint64             `json:"epoch,omitempty"`
	Revision   uint64             `json:"revision,omitempty"`   // of a put or touch
	ExpiresAt  Time               `json:"expires_at,omitempty"` // likewise
	Rows       []Row              `json:"rows,omitempty"`
	Cursor     []byte             `json:"cursor,omitempty"`
	Namespaces []memory.Namespace `json:"namespaces,omitempty"`
}

// A Row is a returned record. A drill keeps tens of millions, so it holds only
// hashes of the name and value, which the checker can work out from the puts.
type Row struct {
	Name      uint64 `json:"n"`
	Value     uint64 `json:"v"`
	Revision  uint64 `json:"r"`
	ExpiresAt Time   `json:"x"`
}

// A Step is one admin call. Every call that changes something must be recorded,
// answered or not. Each recorded poll narrows the time in which a change took
// hold, and so makes the verdict stricter.
type Step struct {
	Start Time       `json:"start"`
	End   Time       `json:"end"`
	Call  wire.Call  `json:"call"`
	Reply wire.Reply `json:"reply"`
}

// A Fault is a span in which calls need not succeed. No fault excuses a wrong answer.
type Fault struct {
	Kind   FaultKind `json:"kind"`
	Target string    `json:"target,omitempty"`
	Start  Time      `json:"start"`
	End    Time      `json:"end"` // when it was healed, or Never
}

// FaultKind names a fault. Any name will do; those below mean more to the checker.
type FaultKind string

const (
	// Crash is a storage node's sudden death. Writes that are read back after
	// one, or after a PowerLoss, are P1's cases.
	Crash FaultKind = "crash"
	// PowerLoss is a crash that also drops what was not synced.
	PowerLoss FaultKind = "power_loss"
	// EvidenceRemoved means that an erase of the owner in Target, since the open migration
	// began, has no evidence. A rollback that is first asked for in that span must be refused.
	EvidenceRemoved FaultKind = "evidence_removed"
	// Restored means that a new cluster took the place of a lost one, from its backup.
	Restored FaultKind = "restored"
	// ProcessPaused excuses only the calls of the reader/writer named in Target.
	ProcessPaused FaultKind = "process_paused"
)
