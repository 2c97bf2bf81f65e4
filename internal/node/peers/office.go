// Package peers carries a node's mail. It knows where each peer is, and lets through only
// what passes between the current processes, and the current stores, of both ends.
package peers

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/link"
	"github.com/lanternway/lethe/internal/wire"
)

// Lately is how long a node must be silent before it can be declared lost. That is longer
// than the gaps between a neighbour's heartbeats.
const Lately = 1500 * time.Millisecond

// Config describes a node's end of its mail.
type Config struct {
	ID           wire.NodeID
	Address      string
	Founders     []wire.Member
	Seeds        []string
	StoreVersion memory.Version
	StartedAt    time.Duration
	FoundAfter   time.Duration
	Random       *rand.Rand
	Logger       *slog.Logger
}

// A Host is the machine. Sending never blocks, and may drop the frame.
type Host interface {
	Wall() memory.Time
	Send(to wire.NodeID, address string, frame []byte)
	SendExpress(to wire.NodeID, address string, frame []byte)
}

// A Node is what an Office needs of its node.
type Node interface {
	// Cluster returns the cluster's id and the mark of its mail, as far as they are known.
	Cluster() (id string, mark uint64)
	Map() *wire.Map
	// Member returns nil for a stranger.
	Member(wire.NodeID) *wire.Member
	Neighbours() []wire.NodeID
	IsLost(wire.NodeID) bool
	ControlLeader(now time.Duration) wire.NodeID
	// Serves reports whether any replica is not rejoining.
	Serves() bool
	// Rejoin has all replicas do so.
	Rejoin(now time.Duration) error
	// Discount says that a peer's store has a new generation. It comes before the mail that brought the news.
	Discount(peer wire.NodeID, now time.Duration)
	// Save calls synced once the value is durable.
	Save(key, value []byte, synced func()) error
	SaveMeetings(map[wire.NodeID]Meeting) error
	// Stop ends the node if err is not nil.
	Stop(err error)
}

// An Office belongs to its node's loop.
type Office struct {
	cfg            Config
	host           Host
	node           Node
	incarnation    uint64
	byID           map[wire.NodeID]*peer
	withMail       []*peer
	generations    generations
	met            map[wire.NodeID]Meeting
	detours        map[wire.NodeID]*detour
	calledOutAt    time.Duration
	hailedSilentAt time.Duration
	listensUntil   time.Duration // see founding.go
	suggested      bool          // that the operator use --join
}

type peer struct {
	*link.Link
	hasMail   bool
	mailAt    time.Duration // when it last sent anything that its link let through
	seenAt    time.Duration // or did not
	givenUpAt time.Duration // when an operator last asked to bar it
	hailedAt  time.Duration
	doubtedAt time.Duration
	doubter   doubter
	refuseAt  string // where the answer goes to the mail in hand, if its address is not believed
	news      newsExchange
}

// NewOffice takes the meetings that the node has last saved. OpenGenerations must follow.
func NewOffice(cfg Config, host Host, node Node, met map[wire.NodeID]Meeting) *Office {
	o := &Office{cfg: cfg, host: host, node: node, incarnation: cfg.Random.Uint64() | 1, byID: map[wire.NodeID]*peer{}, met: met}
	o.listensUntil = cfg.StartedAt + cfg.FoundAfter
	o.recallDetours()
	return o
}

// Incarnation names this run of the node's process.
func (o *Office) Incarnation() uint64 { return o.incarnation }

func (o *Office) peer(id wire.NodeID) *peer {
	p := o.byID[id]
	if p == nil {
		p = &peer{Link: link.New(o.cfg.ID, id, o.incarnation, func(frame []byte) { o.deliver(o.host.Send, id, frame) })}
		p.SetExpress(func(frame []byte) { o.deliver(o.host.SendExpress, id, frame) })
		p.SetStoreVersion(o.cfg.StoreVersion)
		o.byID[id] = p
		o.NoteCluster()
	}
	return p
}

// NoteCluster follows a change in the node's view.
func (o *Office) NoteCluster() {
	_, mark := o.node.Cluster()
	for p := range maps.Values(o.byID) {
		p.SetCluster(mark)
	}
}

// Tick comes with each of the node's ticks.
func (o *Office) Tick() {
	for _, id := range o.node.Neighbours() {
		o.peer(id).Tick()
	}
}

// GiveUp notes that an operator has asked to bar a node.
func (o *Office) GiveUp(id wire.NodeID, now time.Duration) { o.peer(id).givenUpAt = now }

// Leases, elections and the agreed time rest on these.
var (
	urgentTopics   = []wire.Topic{wire.BeatTopic, wire.BeatBackTopic, wire.LastTimeTopic, wire.HealthTopic}
	urgentMessages = []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp}
)

// Send queues a letter until the next Flush.
func (o *Office) Send(to wire.NodeID, letter wire.Letter) {
	o.queue(to, letter, slices.Contains(urgentTopics, letter.Topic))
}

// SendRaft is Send for an encoded Raft message.
func (o *Office) SendRaft(group wire.GroupID, m *raftpb.Message, body []byte) {
	o.queue(wire.NodeID(m.GetTo()), wire.Letter{Topic: wire.RaftTopic, Group: group, Body: body}, slices.Contains(urgentMessages, m.GetType()))
}

func (o *Office) queue(to wire.NodeID, letter wire.Letter, urgent bool) {
	if o.node.IsLost(to) && letter.Topic != wire.BarredTopic {
		return
	}
	p := o.peer(to)
	o.renewLetterhead(to, p)
	send := p.Send
	if urgent {
		send = p.SendUrgent
	}
	if err := send(letter); err != nil {
		o.cfg.Logger.Error("a message cannot be sent", "to", to, "topic", letter.Topic, "group", letter.Group, "error", err)
	} else if !p.hasMail {
		p.hasMail = true
		o.withMail = append(o.withMail, p)
	}
}

// LastMail returns when a peer was last heard, or zero.
func (o *Office) LastMail(from wire.NodeID) time.Duration {
	if p := o.byID[from]; p != nil {
		return p.mailAt
	}
	return 0
}

// Hears reports whether a peer has been heard Lately.
func (o *Office) Hears(id wire.NodeID, now time.Duration) bool {
	return o.LastMail(id) != 0 && now-o.LastMail(id) < Lately && !o.node.IsLost(id)
}

// HearsAnyone reports whether any has.
func (o *Office) HearsAnyone(now time.Duration) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(o.byID)), func(id wire.NodeID) bool { return o.Hears(id, now) })
}

// Flush sends all that is queued.
func (o *Office) Flush(now time.Duration) {
	o.callOut(now)
	o.hailSilentMembers(now)
	for _, p := range o.withMail {
		o.hailIfUnheard(p, now)
		p.Flush()
		p.hasMail = false
	}
	o.withMail = o.withMail[:0]
}

// A Reader takes the mail that an Office lets through.
type Reader interface {
	// Accepts comes once for each mail, and Heeds for each of its letters.
	Accepts(*wire.Mail) bool
	Heeds(*wire.Mail, wire.Letter) bool
	Open(from wire.NodeID, letter wire.Letter, now time.Duration)
}

// Receive takes a peer's mail.
func (o *Office) Receive(mail *wire.Mail, reader Reader, now time.Duration) {
	if mail.From == o.cfg.ID {
		return
	}
	o.noteClaim(mail, now)
	if slices.Contains(o.node.Neighbours(), mail.From) {
		o.peer(mail.From).seenAt = now
	}
	if address := o.takeHail(mail, now); address != "" {
		p := o.peer(mail.From)
		p.Flush()
		p.refuseAt = address
		defer func() {
			p.Flush()
			p.refuseAt = ""
		}()
	}
	if o.AddressOf(mail.From) == "" || o.fromFormerMachine(mail, now) || !o.peer(mail.From).Accept(mail) {
		return
	}
	if o.node.IsLost(mail.From) {
		if o.node.Map().IsLost(mail.From) { // it stops at this, so one node's word is not enough
			o.Send(mail.From, wire.Letter{Topic: wire.BarredTopic})
		}
		return
	}
	if !reader.Accepts(mail) {
		return
	}
	o.peer(mail.From).mailAt = now
	o.followNews(mail)
	current := true
	for _, letter := range mail.Letters {
		switch {
		case !reader.Heeds(mail, letter):
		case letter.Topic == wire.GenerationTopic:
			current = o.checkGenerations(mail.From, letter, now)
		case o.holdsUpFounding(mail, letter, now):
		case letter.Topic == wire.AskTopic && o.generations.unsynced > 0: // it asks again
		case current || letter.Topic == wire.BarredTopic: // the sender follows no news of a node that it has barred
			reader.Open(mail.From, letter, now)
		}
	}
}

// Founder returns nil for a node that joined later.
func Founder(founders []wire.Member, id wire.NodeID) *wire.Member {
	if i := slices.IndexFunc(founders, func(m wire.Member) bool { return m.ID == id }); i >= 0 {
		return &founders[i]
	}
	return nil
}
