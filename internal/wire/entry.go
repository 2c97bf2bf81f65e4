package wire

import (
	"encoding/json"
	"fmt"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// EntryKind says what a log entry does. A replica that meets an unknown one stops.
type EntryKind uint8

// The kinds of entry, with their bodies.
const (
	WriteEntry     EntryKind = 1 + iota // Request
	TimeEntry                           // none: it only advances the logged time
	FoundEntry                          // Founding, as JSON
	FenceEntry                          // FenceOrder, as JSON
	PolicyEntry                         // Policies, as JSON
	MigrationEntry                      // MigrationOrder, as JSON: begins a step
	MigrateEntry                        // one batch of a step; package shard owns the body
	SweepEntry                          // one batch of dead rows; package shard owns the body
	CommandEntry                        // Command, as JSON; the control group's only kind
	DigestEntry                         // none: every replica hashes its state here; package node handles it
	KeysEntry                           // the revision of the API keys, as JSON
	PurgeEntry                          // PurgeClaim, as JSON
	SplitEntry                          // Splitting, as JSON
	RosterEntry                         // RosterChange, as JSON; package replica handles it
	BackupEntry                         // a step of a backup or a restore; package shard owns the body
	RenewEntry                          // the records that a read has found; package shard owns the body
	MarksEntry                          // MarksOrder, as JSON
	SurveyEntry                         // none: one batch of the search for imports from below store floor 5
	CheckEntry                          // what the leader has found in a stretch of a migration's check; package shard owns the body
	RefusalEntry                        // that the leader has refused a write; package shard owns the body
	RepairEntry                         // the beginning of a repair, or a batch of it; package shard owns the body
)

// An Entry is the data of one Raft entry. Its effect depends only on the log.
type Entry struct {
	Kind     EntryKind
	Time     memory.Time // the proposer's agreed present
	Proposal uint64      // lets the proposer find who waits for the outcome
	Keys     uint64      // of a write: the revision of the API keys that let it in
	Body     []byte
	Look     Look // of a write
	Aim      *Aim // of an erase, from store version 5 on, or nil
}

// Code is the binary form.
func (e *Entry) Code(c *codec.Coder) {
	e.codeHead(c)
	codec.Uint(c, &e.Keys)
	codec.Bytes(c, &e.Body)
	if codec.Tail(c, e.Look.Fresh != Fresh{} || e.Look.Effect != nil || e.Look.Confined != 0 || e.Look.Key != "" || e.Look.Unshipped != 0 || e.Aim != nil) {
		e.Look.Code(c)
	}
	if codec.Tail(c, e.Aim != nil) {
		if c.Decoding() {
			e.Aim = new(Aim)
		}
		e.Aim.Code(c)
	}
}

// PeekEntry reads the head of an entry's binary form. The kind is zero if that is malformed.
func PeekEntry(data []byte) (_ EntryKind, proposal uint64) {
	var e Entry
	c := codec.Decoder(data)
	if e.codeHead(&c); c.Failed() {
		return 0, 0
	}
	return e.Kind, e.Proposal
}

func (e *Entry) codeHead(c *codec.Coder) {
	codec.Uint(c, &e.Kind)
	codec.Word(c, &e.Time)
	codec.Uint(c, &e.Proposal)
}

// JSONEntry returns an entry of one of the kinds that are JSON.
func JSONEntry(kind EntryKind, body any) *Entry { return &Entry{Kind: kind, Body: JSON(body)} }

// JSONBody decodes the body of an entry of one of the kinds that are JSON.
func (e *Entry) JSONBody(body any) error {
	if err := json.Unmarshal(e.Body, body); err != nil {
		return fmt.Errorf("log entry of kind %d: %w", e.Kind, err)
	}
	return nil
}

// A Founding is a shard's first entry. A repeat changes nothing.
type Founding struct {
	Range    Range           `json:"range"`
	Hasher   memory.Hasher   `json:"hasher"`
	Fences   memory.Versions `json:"fences"`
	Replicas []NodeID        `json:"replicas"`
}
