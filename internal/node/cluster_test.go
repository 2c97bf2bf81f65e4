package node_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

var dawn = memory.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))

// A cluster is nodes with one shard, for tests that tell a story. Its network and
// disks take next to no time, and nothing goes wrong unless the test says so.
type cluster struct {
	testing.TB
	now       time.Duration
	drag      time.Duration // passes whenever a node reads its clock
	queue     []func()
	syncTakes time.Duration
	delayed   []delay // soonest first
	random    *rand.ChaCha8
	founders  []wire.Member
	members   []*member
	id        uint64
	validity  time.Duration // that requests ask for
	unhurried bool
	requests  uint64
	hasher    memory.Hasher
	owner     string // of the requests

	logEntries  int                                                 // from each node's next start
	digestEvery time.Duration                                       // likewise; a second if zero
	purgeWithin time.Duration                                       // likewise
	target      wire.GroupID                                        // the shard that requests go to
	bucket      backup.Bucket                                       // the backup target
	loses       func(from, to wire.NodeID, letter wire.Letter) bool // may be nil
	severed     func(from, to wire.NodeID) bool                     // whether whole frames are lost; may be nil
	losesFetch  func(from, to wire.NodeID, fetch *wire.Fetch) bool  // may be nil
	afterStep   func()                                              // of any node; may be nil
	sees        func(frame []byte)                                  // each frame that is delivered; may be nil
	configure   func(*node.Config)                                  // at each node's start; may be nil
}

type delay struct {
	endsAt time.Duration
	end    func()
}

// A member is a machine, and the Host and Witness of the node on it.
type member struct {
	*cluster
	id      wire.NodeID
	binary  memory.Version
	disk    *memkv.Store
	witness *uint64
	node    *node.Node // nil while it is down
	stopped error
	mayStop bool
	skew    time.Duration // of its wall clock
	movedTo string        // its only address, once that has changed
	// What it takes the senders of mail for.
	standing access.Standing
	// A slow member takes mail at once, but works it off in one turn for each turnEvery.
	turnEvery, turnAt time.Duration
	stalls            func() bool // whether a sync that begins now will never end; may be nil
	// These are added to its syncs, and to the mail that it sends or gets.
	syncDelay, mailDelay time.Duration
	nextWorkTakes        time.Duration // off the loop, once
}

// newCluster starts nodes of the newest store version.
func newCluster(t testing.TB, nodes int) *cluster { return newCurrentCluster(t, nodes, nil) }

func newCurrentCluster(t testing.TB, nodes int, configure func(*node.Config)) *cluster {
	return newClusterWith(t, configure, slices.Repeat([]memory.Version{memory.StoreVersion}, nodes)...)
}

// newClusterAt starts a node for each store version, for a test of an upgrade.
func newClusterAt(t testing.TB, binaries ...memory.Version) *cluster {
	return newClusterWith(t, nil, binaries...)
}

func newClusterWith(t testing.TB, configure func(*node.Config), binaries ...memory.Version) *cluster {
	c := &cluster{TB: t, configure: configure, target: 1, owner: "ada", logEntries: 8, random: rand.NewChaCha8([32]byte{})}
	for i, version := range binaries {
		m := &member{cluster: c, id: wire.NodeID(i + 1), binary: version, disk: memkv.New()}
		c.members = append(c.members, m)
		c.founders = append(c.founders, wire.Member{ID: m.id, Address: fmt.Sprint("node", m.id)})
	}
	for _, m := range c.members {
		m.start()
	}
	c.until("the cluster is founded", func() bool { return c.leader() != nil })
	shards := ask[wire.MapReply](c.leader(), wire.MapFrame, wire.MapRequest{}).Delta
	c.id, c.hasher = shards.Cluster(), shards.Hasher
	return c
}

func (m *member) start() {
	cfg := node.Config{
		ID: m.id, Founders: m.founders, Shards: 1, LeasePeriod: time.Second, StoreVersion: m.binary, LogEntries: m.logEntries, DigestEvery: cmp.Or(m.digestEvery, time.Second),
	}
	cfg.PurgeWithin = m.purgeWithin
	cfg.OpenTarget = func(string) (backup.Bucket, error) { return m.bucket, nil }
	if int(m.id) > len(m.founders) {
		cfg.Founders, cfg.Contacts, cfg.Address = nil, m.founders, m.address()
	}
	if m.configure != nil {
		m.configure(&cfg)
	}
	n, err := node.Open(cfg, m, m.disk, m)
	m.node = n
	m.stop(err)
}

// upgrade stops all nodes, and starts them on the newest binary.
func (c *cluster) upgrade() {
	for _, m := range c.members {
		m.kill()
		m.binary = memory.StoreVersion
	}
	for _, m := range c.members {
		m.start()
	}
}

func (m *member) address() string { return cmp.Or(m.movedTo, fmt.Sprint("node", m.id)) }

func (m *member) kill() { m.node, m.disk = nil, m.disk.Copy() }

// crash is a kill that takes back all that is not synced. The witness stays.
func (m *member) crash() { m.node, m.disk, m.stalls = nil, m.disk.PowerLoss(0), nil }

func (m *member) stop(err error) {
	if m.stopped = err; err == nil {
		return
	}
	if m.kill(); !m.mayStop {
		m.Fatalf("node %d stopped: %v", m.id, err)
	}
}

func (m *member) Elapsed() time.Duration {
	m.now += m.drag
	return m.now
}

func (m *member) Wall() memory.Time  { return dawn.Add(m.now + m.skew) }
func (m *member) Random(b []byte)    { _, _ = m.random.Read(b) }
func (m *member) Store(count uint64) { m.witness = &count }

func (m *member) Load() (uint64, bool) {
	if m.witness == nil {
		return 0, false
	}
	return *m.witness, true
}

func (m *member) Send(to wire.NodeID, address string, frame []byte) {
	for _, peer := range m.members {
		if peer.node == nil || address != peer.address() || m.severed != nil && m.severed(m.id, peer.id) {
			continue
		}
		frame := bytes.Clone(frame)
		if mail := new(wire.Mail); m.loses != nil && codec.Decode(frame[1:], mail) == nil {
			mail.Letters = slices.DeleteFunc(mail.Letters, func(letter wire.Letter) bool { return m.loses(m.id, to, letter) })
			frame = codec.Append([]byte{frame[0]}, mail)
		}
		if m.sees != nil {
			m.sees(frame)
		}
		disk := peer.disk
		m.after(m.mailDelay+peer.mailDelay, func() {
			if peer.disk == disk {
				peer.Go(func() { peer.node.HandleAs(peer.standing, frame, wire.ReplyFunc(nil)) })
			}
		})
	}
}

func (m *member) Call(to wire.NodeID, _ string, frame []byte, done func([]byte, error)) {
	peer, fetch, disk := m.members[to-1], new(wire.Fetch), m.disk
	if err := codec.Decode(frame[1:], fetch); err != nil {
		m.Fatal(err)
	}
	if peer.node == nil || m.severed != nil && (m.severed(m.id, to) || m.severed(to, m.id)) || m.losesFetch != nil && m.losesFetch(m.id, to, fetch) {
		m.Go(func() { done(nil, wire.ErrNotSent) })
		return
	}
	peer.Go(func() {
		peer.node.HandleAs(peer.standing, frame, wire.ReplyFunc(func(reply []byte) {
			if reply := bytes.Clone(reply); m.disk == disk {
				m.Go(func() { done(reply, nil) })
			}
		}))
	})
}

func (m *member) Post(f func()) {
	m.Go(func() {
		if f(); m.now >= m.turnAt {
			m.turnAt = m.now + m.turnEvery
			m.stop(m.node.Flush())
			if m.node != nil {
				m.stop(m.node.CheckSleepers(m.now))
			}
		}
	})
}

func (m *member) Sync(then func(error)) {
	if m.stalls != nil && m.stalls() {
		return
	}
	m.Go(func() {
		err := m.disk.Sync()
		m.after(m.syncTakes+m.syncDelay, func() { m.Post(func() { then(err) }) })
	})
}

func (c *cluster) after(d time.Duration, f func()) {
	if d == 0 {
		f()
		return
	}
	i := sort.Search(len(c.delayed), func(i int) bool { return c.delayed[i].endsAt > c.now+d })
	c.delayed = slices.Insert(c.delayed, i, delay{c.now + d, f})
}

func (m *member) Go(f func()) {
	if delays := m.nextWorkTakes; delays > 0 {
		m.nextWorkTakes = 0
		m.after(delays, func() { m.Go(f) })
		return
	}
	disk := m.disk // each incarnation has its own
	m.queue = append(m.queue, func() {
		if m.disk == disk {
			f()
		}
	})
}

// until lets time pass until a condition holds.
func (c *cluster) until(what string, holds func() bool) {
	c.Helper()
	for deadline := c.now + time.Minute; ; c.now += node.TickEvery {
		for ; len(c.delayed) > 0 && c.delayed[0].endsAt <= c.now; c.delayed = c.delayed[1:] {
			c.delayed[0].end()
		}
		for len(c.queue) > 0 {
			next := c.queue[0]
			c.queue, c.now = c.queue[1:], c.now+time.Microsecond
			if next(); c.afterStep != nil {
				c.afterStep()
			}
		}
		if holds() {
			return
		}
		if c.now > deadline {
			c.Fatalf("waited in vain until %s", what)
		}
		for _, m := range c.members {
			if m.node != nil {
				m.Post(m.node.Tick)
			}
		}
	}
}

func (c *cluster) wait(d time.Duration) {
	end := c.now + d
	c.until("time has passed", func() bool { return c.now >= end })
}

// exchange returns the node's one reply to a frame, or nil if it stops first.
func (m *member) exchange(frame []byte) (reply []byte) {
	m.Helper()
	m.node.Handle(frame, func(answer []byte) {
		if reply != nil {
			m.Error("a frame was answered twice")
		}
		reply = bytes.Clone(answer)
	})
	m.until("the node answers", func() bool { return reply != nil || m.node == nil })
	return reply
}

func ask[T any](m *member, kind wire.Kind, message any) (reply T) {
	m.Helper()
	if err := json.Unmarshal(m.exchange(wire.JSONFrame(kind, message)), &reply); err != nil {
		m.Fatal(err)
	}
	return reply
}

// shard returns the state of the node's replica, which is zero if it has none.
func (m *member) shard() wire.GroupState {
	if m.node != nil {
		for _, g := range ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}).Groups {
			if g.Group == m.target {
				return g
			}
		}
	}
	return wire.GroupState{}
}

func (c *cluster) leader() *member {
	for _, m := range c.members {
		if m.shard().Serving {
			return m
		}
	}
	return nil
}

// call makes an admin call of whichever node leads the control group.
func (c *cluster) call(call wire.Call) (reply wire.Reply) {
	c.Helper()
	call.Cluster = c.id
	c.until("the control group takes "+string(call.Verb), func() bool {
		for _, m := range c.members {
			if m.node == nil {
				continue
			}
			if reply = ask[wire.Reply](m, wire.ControlFrame, call); reply.Err == nil {
				return true
			}
		}
		return false
	})
	return reply
}

func (c *cluster) request(ops ...wire.Op) []byte { return c.newRequest(ops...).Frame() }

func (c *cluster) newRequest(ops ...wire.Op) *wire.Request {
	req := &wire.Request{
		Lease:   wire.Token{ID: 1, LastTick: math.MaxUint64, Versions: memory.Versions{App: 1, Store: memory.StoreVersion}},
		Cluster: c.id, Shard: c.target, Owner: c.owner, Ops: ops, NotAfter: dawn.Add(c.now + time.Minute), Validity: c.validity,
	}
	if c.unhurried {
		req.Head = wire.Head{Timeout: time.Minute, Unhurried: true}
	}
	c.requests++
	binary.BigEndian.PutUint64(req.ID[:], c.requests)
	return req
}

// try returns the result of an operation at one node, if that serves it.
func (m *member) try(op wire.Op) (result wire.Result, served bool) {
	m.Helper()
	var resp wire.Response
	if m.node == nil || codec.Decode(m.exchange(m.request(op)), &resp) != nil || resp.Err != nil {
		return result, false
	}
	return resp.Results[0], true
}

// do has some node serve an operation.
func (c *cluster) do(op wire.Op) (result wire.Result) {
	c.Helper()
	c.until("a node serves", func() (served bool) {
		for i := 0; i < len(c.members) && !served; i++ {
			result, served = c.members[i].try(op)
		}
		return served
	})
	return result
}

func (c *cluster) expect(key string, records int) {
	c.Helper()
	if result := c.do(get(key)); result.Records.Len() != records {
		c.Fatalf("after %v a get of %q finds %d records, want %d", c.now, key, result.Records.Len(), records)
	}
}

func get(key string) wire.Op { return wire.Op{Kind: wire.Get, Key: key} }

func put(key string, ttl time.Duration) wire.Op {
	return wire.Op{Kind: wire.Put, Key: key, Value: []byte(`{"text":1}`), Lifetime: memory.Lifetime{TTL: ttl}}
}

func (m *member) ElapsedUnderLock() time.Duration { return m.Elapsed() }

func (m *member) SendExpress(to wire.NodeID, address string, frame []byte) {
	m.Send(to, address, frame)
}
