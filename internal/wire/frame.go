// Package wire defines what processes say to each other and what they log.
//
// A client sends a frame and gets one back; a node's frames to its peers get no
// reply. The first byte of a frame that opens an exchange is its Kind. Data
// requests and peer traffic are binary (package codec); the rest is JSON.
package wire

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Kind says what follows in a frame.
type Kind byte

// The kinds of frame, and what answers them.
const (
	DataFrame      Kind = 1 + iota // Request, answered by Response
	MapFrame                       // MapRequest, answered by MapReply; any node
	ControlFrame                   // Call, answered by Reply; the control group's leader
	NodeFrame                      // NodeCall, answered by NodeReply; that node alone
	PeerFrame                      // Mail, not answered
	KeyedFrame                     // a Credential, and then any other frame
	FetchFrame                     // Fetch, answered by Block; the node that has made the Offer
	TimedFrame                     // a timeout, and then a DataFrame's Request; from store floor 5
	UnhurriedFrame                 // a TimedFrame whose write may wait for others; from store floor 7
	PatientFrame                   // a TimedFrame that may be held until its shard has a leader; from store floor 7
)

// JSONFrame returns a frame of one of the kinds that are JSON.
func JSONFrame(kind Kind, message any) []byte { return append([]byte{byte(kind)}, JSON(message)...) }

// JSON encodes one of this package's types, which cannot fail.
func JSON(message any) []byte {
	data, err := json.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

// Limits and periods that both ends rely on. They are part of the store version.
const (
	MaxRequestBytes = 8 << 20
	MaxRecordsBytes = 24 << 20 // in one response; a list ends its page early to stay below
	MaxFrameBytes   = 32 << 20
	MaxEntryBytes   = MaxFrameBytes - 1<<20
	// MaxMailBytes lets mail carry any entry that a log keeps, which may fill a frame by itself.
	MaxMailBytes = MaxFrameBytes + 4<<10
	MaxOps       = 1000 // in one request
	MaxLimit     = 1000 // results of one read
	MaxOffset    = 100_000

	DefaultValidity = 50 * time.Millisecond
	MaxValidity     = 750 * time.Millisecond
	// BatchValidity is for reads beside writes that remove what they read. It is generous, because
	// a repeat can no longer show the state before the writes. But it leaves room below
	// MaxValidity for the next batch's erase to wait it out.
	BatchValidity = MaxValidity / 3

	DefaultNotAfter = 10 * time.Second // how long a write may take to apply, unless it says
	MaxNotAfter     = 10 * time.Minute // and how long its id is remembered, at least

	TickPeriod = 250 * time.Millisecond // lease time's unit while the control group is up
)

// Codes that steer a session and never reach its caller. The attempt that got
// one was not applied, and neither was one that got Unavailable or Overloaded.
const (
	NotLeader   memory.Code = "not_leader"   // try the reply's Leader, or another replica
	Misrouted   memory.Code = "misrouted"    // fetch the map and try again
	LeaseLapsed memory.Code = "lease_lapsed" // take a new lease and try again
	RateLimited memory.Code = "rate_limited" // the key is past its rate, or the disks are full; the caller gets Overloaded at once
	TooLate     memory.Code = "too_late"     // NotAfter has passed, and the id is not remembered
)

// ReplyTooLarge refuses a read whose records pass its MaxReplyBytes.
const ReplyTooLarge memory.Code = "reply_too_large"

// ErrNotSent marks a frame that never left its sender. After any other failure
// the frame may have arrived.
var ErrNotSent = errors.New("not sent")

// ErrFrameTooLarge refuses to send a frame that no receiver would take.
var ErrFrameTooLarge = memory.Errorf(memory.TooLarge, "the message is larger than a frame, which holds %d bytes", MaxFrameBytes)

// A NodeID names a storage node, and is its Raft id in every group. Zero is no node.
type NodeID uint64

// A GroupID names a Raft group: a shard, or the control group.
type GroupID uint64

// ControlGroup is the control group's id. Shards count from 1.
const ControlGroup GroupID = 0

// A Tick is a point in lease time, which the control group advances.
type Tick uint64

// A LeaseID names a lease. None is used twice.
type LeaseID uint64
