package wire

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Mail is all that one node has to say to another at one moment, for all the
// groups that they share. It may be lost, repeated or reordered.
type Mail struct {
	From, To     NodeID
	StoreVersion memory.Version // of the sender's binary
	Cluster      uint64         // derived from the cluster's key; 0 until the sender knows it
	// An incarnation is one run of a node's process. Package link explains these.
	FromIncarnation, ToIncarnation uint64
	Challenge, Echo                uint64
	Letters                        []Letter
}

// Code is the binary form.
func (m *Mail) Code(c *codec.Coder) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.StoreVersion)
	codec.Word(c, &m.Cluster)
	codec.Word(c, &m.FromIncarnation)
	codec.Word(c, &m.ToIncarnation)
	codec.Uint(c, &m.Challenge)
	codec.Uint(c, &m.Echo)
	codec.Each(c, &m.Letters, (*Letter).Code)
}

// MailFits reports whether a frame of mail may join those that wait in a queue. Otherwise it is
// lost. Any frame fits a short queue, and small ones, which heartbeats are, fit for longer.
func MailFits(size, waiting, limit int) bool {
	const small = 16 << 10
	return waiting <= limit || size <= small && waiting <= 2*limit
}

// Topic says what a Letter's body is.
type Topic uint8

// The topics, with their bodies. A node skips one that it does not know.
const (
	RaftTopic          Topic = 1 + iota // a raftpb.Message
	BeatTopic                           // Beat
	BeatBackTopic                       // BeatBack
	AskTopic                            // Ask
	AnswerTopic                         // Answer
	ChunkTopic                          // Chunk
	ChunkAckTopic                       // Chunk, without its data
	DigestTopic                         // Digest
	CheckInTopic                        // CheckIn
	BriefingTopic                       // Briefing
	BarredTopic                         // none: the receiver has been declared lost
	PurgeAskTopic                       // PurgeAsk
	PurgeClaimTopic                     // PurgeClaim
	RosterTopic                         // Roster
	RoomTopic                           // Room
	LastTimeTopic                       // LastTime
	GenerationTopic                     // Generations, which begin a mail
	AddressTopic                        // Addresses
	SpareTopic                          // Spare
	PassedCallTopic                     // Passed
	PassedReplyTopic                    // Passed
	PassedCheckInTopic                  // PassedCheckIn
	StrawTopic                          // Straw
	StalledTopic                        // Stalled
	LaggingTopic                        // Lagging
	OfferTopic                          // Offer
	CopyingTopic                        // Copying
	ApprovalTopic                       // Approval
	HealthTopic                         // Health
	RelayedPurgeTopic                   // RelayedPurge
	BequestTopic                        // Bequest
	SightAskTopic                       // Sighting
	SightingTopic                       // Sighting
	ShippedTopic                        // Sighting
	ConfirmationTopic                   // Confirmation
	ProbeAskTopic                       // Sighting
	ProbedTopic                         // Sighting
	ReachedTopic                        // LastTime, of a node that has yet to agree on one
	RulingTopic                         // Ruling
	SettlingTopic                       // Settling
	DeliveriesTopic                     // Deliveries
	DispatchTopic                       // Dispatch
	FoundTopic                          // Dispatch
	KeysSavedTopic                      // KeysSaved
	TrialAskTopic                       // Trial
	TrialTopic                          // Trial
)

// A Letter is one message in a Mail.
type Letter struct {
	Topic Topic
	Group GroupID
	Body  []byte
}

// Code is the binary form.
func (l *Letter) Code(c *codec.Coder) {
	codec.Uint(c, &l.Topic)
	codec.Uint(c, &l.Group)
	codec.Bytes(c, &l.Body)
}

// A Beat is the one heartbeat between two nodes. It asks for the receiver's
// clock, and for its support in each group that the sender leads.
type Beat struct {
	SentAt time.Duration // on the sender's clock
	Claims []Claim
}

// Code is the binary form.
func (b *Beat) Code(c *codec.Coder) {
	codec.Int(c, &b.SentAt)
	for claim := range codec.All(c, &b.Claims) {
		claim.Code(c)
	}
}

// A Claim says that the sender leads a group.
type Claim struct {
	Group   GroupID
	Term    uint64
	InTouch bool // it hears from a majority, so followers should stand by it
	Roster  RosterVersion
	Applied uint64 // so that a follower can tell how far behind it is
	Pledge  Pledge
}

// NearEntries is how far a voter may be behind its leader. Further, it would hold
// writes up if the leader came to need it.
const NearEntries = 5000

// Code is the binary form.
func (cl *Claim) Code(c *codec.Coder) {
	codec.Uint(c, &cl.Group)
	codec.Uint(c, &cl.Term)
	pledged := cl.Pledge != Pledge{}
	codec.Bools(c, &cl.InTouch, &pledged)
	codec.Uint(c, &cl.Roster)
	codec.Uint(c, &cl.Applied)
	if pledged {
		cl.Pledge.Code(c)
	}
}

// A BeatBack answers a Beat.
type BeatBack struct {
	SentAt   time.Duration // the Beat's
	Wall     memory.Time   // the answering node's own clock
	Supports []Support
}

// Code is the binary form.
func (b *BeatBack) Code(c *codec.Coder) {
	codec.Int(c, &b.SentAt)
	codec.Word(c, &b.Wall)
	for support := range codec.All(c, &b.Supports) {
		support.Code(c)
	}
}

// A LastTime goes with a BeatBack. It has the time that
// its sender last agreed on, carried forward.
type LastTime struct {
	SentAt time.Duration // the Beat's
	Time   memory.Time
}

// Code is the binary form.
func (r *LastTime) Code(c *codec.Coder) {
	codec.Int(c, &r.SentAt)
	codec.Word(c, &r.Time)
}

// A Support answers a Claim. It supports the claimant only if the terms are equal.
type Support struct {
	Group     GroupID
	ClaimTerm uint64
	Term      uint64
	Commit    uint64
	Promised  bool          // the follower will refuse other candidates for a while
	CanLead   bool          // it would take over if asked
	Bound     time.Duration // of the promise, as the claim named it
}

// Code is the binary form.
func (s *Support) Code(c *codec.Coder) {
	codec.Uint(c, &s.Group)
	codec.Uint(c, &s.ClaimTerm)
	codec.Uint(c, &s.Term)
	codec.Uint(c, &s.Commit)
	named := s.Bound != 0
	codec.Bools(c, &s.Promised, &named)
	codec.Bool(c, &s.CanLead)
	if named {
		codeMilliseconds(c, &s.Bound)
	}
}

// A LogPosition identifies a Raft entry.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Behind reports whether a log that ends at p loses an election to one that ends at q.
func (p LogPosition) Behind(q LogPosition) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// Code is the binary form.
func (p *LogPosition) Code(c *codec.Coder) {
	codec.Uint(c, &p.Term)
	codec.Uint(c, &p.Index)
}

// An Ask is a returning replica's question to another voter.
type Ask struct{ Round uint64 }

// Code is the binary form.
func (a *Ask) Code(c *codec.Coder) { codec.Uint(c, &a.Round) }

// An Answer tells a returning replica what it may have forgotten.
type Answer struct {
	Round  uint64
	Term   uint64
	Last   LogPosition
	Match  LogPosition // from a leader: the last entry that it believes the asker has
	Roster Roster
	// Steady is from a leader whose log holds no later roster, nor any entry of
	// an earlier term that it has yet to apply.
	Steady bool
	// Fenced says that the sender heeds only binaries that discount a replaced store's word. It is sent from store floor 7.
	Fenced bool
	Testimony
}

// Code is the binary form.
func (a *Answer) Code(c *codec.Coder) {
	codec.Uint(c, &a.Round)
	codec.Uint(c, &a.Term)
	a.Last.Code(c)
	a.Match.Code(c)
	a.Roster.CodeHead(c)
	codec.Bool(c, &a.Steady)
	testifies := a.Testimony != Testimony{} || a.Roster.HasTail()
	if codec.Tail(c, a.Fenced || testifies) {
		codec.Bool(c, &a.Fenced)
	}
	if codec.Tail(c, testifies) {
		a.Testimony.Code(c)
	}
	a.Roster.CodeTail(c)
}

// A Confirmation is a leader's word to a newcomer that most voters have been in its term since it was asked in that round.
type Confirmation struct{ Round, Term uint64 }

// Code is the binary form.
func (f *Confirmation) Code(c *codec.Coder) {
	codec.Uint(c, &f.Round)
	codec.Uint(c, &f.Term)
}

// A Chunk is one part of a group's state on its way to a replica that is too far
// behind for the log, below store floor 5.
type Chunk struct {
	Transfer uint64
	Seq      uint64
	Index    uint64 // of the last entry in this state
	// A shard's range in this state, and the entry of the latest split that led to it.
	Range   Range
	Split   LogPosition
	Pairs   []byte // keys and values
	Message []byte // in the last chunk only: Raft's MsgSnap
}

// Code is the binary form.
func (ch *Chunk) Code(c *codec.Coder) {
	codec.Uint(c, &ch.Transfer)
	codec.Uint(c, &ch.Seq)
	codec.Uint(c, &ch.Index)
	codec.Uint(c, &ch.Range.First)
	codec.Uint(c, &ch.Range.Last)
	ch.Split.Code(c)
	codec.Bytes(c, &ch.Pairs)
	codec.Bytes(c, &ch.Message)
}

// A Digest is the hash of a replica's state at a log index.
type Digest struct {
	Index uint64
	Sum   memory.Hash
}

// Code is the binary form.
func (d *Digest) Code(c *codec.Coder) {
	codec.Uint(c, &d.Index)
	codec.Fixed(c, d.Sum[:])
}

// A CheckIn is a node's heartbeat to the control group's leader.
type CheckIn struct {
	View    uint64      // the version that it has
	Map     uint64      // and that of its map
	Keys    uint64      // and of its keys
	Leading []GroupID   // the shards that it leads
	Report  []byte      // a NodeReport as JSON, when it has changed and now and then
	Loads   []ShardLoad // of those, whenever they have been measured anew
	// Question asks for a Ruling, unless it is zero. It is sent from store floor 7.
	Question uint64
}

// Code is the binary form.
func (ci *CheckIn) Code(c *codec.Coder) {
	codec.Uint(c, &ci.View)
	codec.Uint(c, &ci.Map)
	codec.Uint(c, &ci.Keys)
	codec.Each(c, &ci.Leading, func(id *GroupID, c *codec.Coder) { codec.Uint(c, id) })
	codec.Bytes(c, &ci.Report)
	codec.Each(c, &ci.Loads, (*ShardLoad).Code)
	if codec.Tail(c, ci.Question != 0) {
		codec.Word(c, &ci.Question)
	}
}

// A Briefing answers a CheckIn.
type Briefing struct {
	Leader NodeID // of the control group, as far as the sender knows
	Tick   Tick
	// If the sender has a newer view: that as JSON without its map, and the map's
	// delta since a version.
	View  []byte
	Since uint64
	Map   []byte
	Keys  []byte // as JSON, if they have changed
	Noted Acknowledgement
}

// An Acknowledgement says that the control group's state has all that a report said of its shards.
// It answers only a report with a serial, and so is sent from store floor 7.
type Acknowledgement struct {
	Serial uint64
	Except []GroupID // whose reports were still news
}

// Code is the binary form.
func (b *Briefing) Code(c *codec.Coder) {
	codec.Uint(c, &b.Leader)
	codec.Uint(c, &b.Tick)
	codec.Bytes(c, &b.View)
	codec.Uint(c, &b.Since)
	codec.Bytes(c, &b.Map)
	codec.Bytes(c, &b.Keys)
	if codec.Tail(c, b.Noted.Serial != 0) {
		codec.Uint(c, &b.Noted.Serial)
		codec.Each(c, &b.Noted.Except, func(id *GroupID, c *codec.Coder) { codec.Uint(c, id) })
	}
}

// Stalled comes with the answer to a heartbeat while the sender's disk has stalled.
type Stalled struct{}

// Code is the binary form.
func (*Stalled) Code(*codec.Coder) {}

// Lagging comes with the answer to a heartbeat while the sender is behind in applying some shard's entries.
type Lagging struct {
	By time.Duration // zero from and to store version 4, which means about a second
}

// Code is the binary form.
func (l *Lagging) Code(c *codec.Coder) {
	if codec.Tail(c, l.By != 0) {
		codec.Int(c, &l.By)
	}
}
