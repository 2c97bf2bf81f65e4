package wire

import "github.com/lanternway/lethe/internal/base/codec"

// From store version 5 on, a replica that is too far behind for the log fetches a copy of its
// group's state. Package transfer explains these messages.

// An Offer is a leader's word that a replica needs a copy, and can fetch one from it.
type Offer struct {
	Transfer uint64
	Index    uint64 // the state will be of this entry or a later one
	Range    Range  // and have no other places
	Urgent   bool   // the group can commit nothing without that replica
}

// Code is the binary form.
func (o *Offer) Code(c *codec.Coder) {
	codec.Word(c, &o.Transfer)
	codec.Uint(c, &o.Index)
	codec.Uint(c, &o.Range.First)
	codec.Uint(c, &o.Range.Last)
	codec.Bool(c, &o.Urgent)
}

// A Fetch asks for one Block.
type Fetch struct {
	Group    GroupID
	Transfer uint64
	From     []byte // the Next of the block before, if any
	Bytes    uint32
}

// Code is the binary form.
func (f *Fetch) Code(c *codec.Coder) {
	codec.Uint(c, &f.Group)
	codec.Word(c, &f.Transfer)
	codec.Bytes(c, &f.From)
	codec.Uint(c, &f.Bytes)
}

// A Label says which state a copy is of.
type Label struct {
	At    LogPosition
	Range Range       // of a shard
	Split LogPosition // the entry of the latest split that led to that
}

// A Block answers a Fetch.
type Block struct {
	Answer BlockAnswer
	Label
	Data []byte
	Next []byte // empty in the last
}

// BlockAnswer says whether a Block has data. No refusal of a frame begins with one.
type BlockAnswer uint8

// The answers.
const (
	BlockFollows BlockAnswer = 1 + iota
	AskAgain
	NotOnOffer // any more, or for now
)

// Code is the binary form.
func (b *Block) Code(c *codec.Coder) {
	codec.Uint(c, &b.Answer)
	c.Require(BlockFollows <= b.Answer && b.Answer <= NotOnOffer)
	b.At.Code(c)
	codec.Uint(c, &b.Range.First)
	codec.Uint(c, &b.Range.Last)
	b.Split.Code(c)
	codec.Bytes(c, &b.Data)
	codec.Bytes(c, &b.Next)
}

// Copying tells a group's members how far a replica is with a copy.
type Copying struct {
	Transfer uint64
	Stage    CopyStage
	At       LogPosition // of the copy, in the first two stages
	Bytes    uint64      // that it has so far
}

// A CopyStage is how far.
type CopyStage uint8

// The stages. The last two decline an Offer.
const (
	CopyFetching CopyStage = 1 + iota
	CopyWhole              // and waits for an Approval
	CopyNeedless           // the replica has come that far
	CopyTooNew             // it does not know of store version 5 yet, and takes only Chunks
)

// Code is the binary form.
func (cp *Copying) Code(c *codec.Coder) {
	codec.Word(c, &cp.Transfer)
	codec.Uint(c, &cp.Stage)
	cp.At.Code(c)
	codec.Uint(c, &cp.Bytes)
}

// An Approval is a leader's word on a copy, whoever that came from.
type Approval struct {
	Transfer uint64
	Message  []byte // Raft's MsgSnap; or empty if the leader's log cannot follow the copy
}

// Code is the binary form.
func (a *Approval) Code(c *codec.Coder) {
	codec.Word(c, &a.Transfer)
	codec.Bytes(c, &a.Message)
}
