package transfer

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A need is how much a group depends on a copy. Those of a lesser need trickle while a greater one is fetched.
type need uint8

const (
	forNewcomer need = iota // of a move
	forVoter
	forMajority
)

// limits are for the whole node. A copy begins while fewer are under way of its need or a greater one.
var limits = [...]struct {
	copies         int
	bytesPerSecond int64
}{
	forNewcomer: {1, 128 << 20},
	forVoter:    {2, 512 << 20},
	forMajority: {2, 1 << 30},
}

const (
	maxCopies             = 5 // even if their needs change
	trickleBytesPerSecond = 1 << 20
	// With less room on the disk only one copy is fetched, since two might each get half. Large ones still may: see makeWayFor.
	roomForSeveral = 2 << 30
)

// Replicas is a Receiver's node. Only Call is used off the loop.
type Replicas interface {
	// Call sends a frame to a node apart from its mail. It calls done at most once, from any goroutine.
	Call(to wire.NodeID, frame []byte, done func(reply []byte, err error))
	// Announce tells a group's other members.
	Announce(group wire.GroupID, copying *wire.Copying)
	// Room returns how many bytes all copies together may have, if that of a group is to go on.
	Room(group wire.GroupID) uint64
	// Share returns the part of the node's time that a copy may have which no group needs yet.
	Share(now time.Duration) float64
}

// A Receiver fetches the copies that a node's replicas are offered. Its methods belong to the loop.
type Receiver struct {
	host       Host
	replicas   Replicas
	store      *packed.Store
	blockBytes int

	offers []offer // that wait, oldest first
	copies []*Copy
	tickAt time.Duration

	mu sync.Mutex // for the copies' progress
}

type offer struct {
	wire.Offer
	group   wire.GroupID
	from    wire.NodeID
	need    need
	heardAt time.Duration
}

// NewReceiver returns the one of a node whose store has cacheBytes of memory.
func NewReceiver(host Host, replicas Replicas, store *packed.Store, cacheBytes int64) *Receiver {
	return &Receiver{host: host, replicas: replicas, store: store, blockBytes: blockBytes(cacheBytes)}
}

// copyBytes is the memory of one copy, which the cache does without: two blocks, and the Arrival's.
func (r *Receiver) copyBytes() int64 { return 12 * int64(r.blockBytes) }

// Offered takes an offer that a replica wants, as a move's newcomer or as a voter.
func (r *Receiver) Offered(group wire.GroupID, from wire.NodeID, said *wire.Offer, newcomer bool, now time.Duration) {
	o := offer{*said, group, from, forVoter, now}
	if said.Urgent {
		o.need = forMajority
	} else if newcomer {
		o.need = forNewcomer
	}
	if c := r.copyOf(group); c != nil && said.Urgent && c.from != from && r.standsStill(c, now) {
		r.drop(c)
	}
	if c := r.copyOf(group); c != nil {
		c.need = o.need
	} else if i := slices.IndexFunc(r.offers, func(o offer) bool { return o.group == group }); i >= 0 {
		r.offers[i] = o
	} else {
		r.offers = append(r.offers, o)
	}
	r.host.Post(r.begin) // after the other offers of this mail
}

func (r *Receiver) standsStill(c *Copy, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !c.fetched && now-c.movedAt >= urgentPatience
}

func (r *Receiver) copyOf(group wire.GroupID) *Copy {
	if i := slices.IndexFunc(r.copies, func(c *Copy) bool { return c.group == group && !c.dropped }); i >= 0 {
		return r.copies[i]
	}
	return nil
}

// begin starts the copies for which there is room.
func (r *Receiver) begin(now time.Duration) {
	r.offers = slices.DeleteFunc(r.offers, func(o offer) bool { return now-o.heardAt > 4*RepeatEvery })
	slices.SortStableFunc(r.offers, func(a, b offer) int { return int(b.need) - int(a.need) })
	for len(r.offers) > 0 {
		o := r.offers[0]
		if r.count(func(c *Copy) bool { return c.need >= o.need }) >= limits[o.need].copies || len(r.copies) >= maxCopies {
			return
		}
		c := &Copy{receiver: r, offer: o, arrival: r.store.Arrive(o.group, r.blockBytes)}
		c.size, c.movedAt = r.blockBytes/4, now
		r.offers, r.copies = r.offers[1:], append(r.copies, c)
		r.store.Lend(r.copyBytes())
		r.allow(c, leastTick, now)
	}
}

func (r *Receiver) count(counts func(*Copy) bool) (n int) {
	for _, c := range r.copies {
		if counts(c) {
			n++
		}
	}
	return n
}

// A copy is allowed its bytes until the next Tick, which is taken to be as far off as the last one.
const leastTick, longestTick = 100 * time.Millisecond, time.Second

// Tick paces the copies, reports on them, and gives up those that stand still.
func (r *Receiver) Tick(now time.Duration) {
	since := min(now-r.tickAt, longestTick)
	r.tickAt = now
	for _, c := range slices.Clone(r.copies) {
		r.mu.Lock()
		still, label := now-c.movedAt, c.label
		r.mu.Unlock()
		switch {
		case c.dropped || c.accepted:
		case still > patience && !c.whole || still > 2*patience:
			r.drop(c)
		default:
			if label.At.Index > 0 && now >= c.announceAt {
				r.announce(c, label.At, now)
			}
			r.allow(c, since, now)
		}
	}
	r.begin(now)
}

func (r *Receiver) announce(c *Copy, at wire.LogPosition, now time.Duration) {
	r.mu.Lock()
	copying := &wire.Copying{Transfer: c.Transfer, Stage: wire.CopyFetching, At: at, Bytes: c.bytes}
	r.mu.Unlock()
	if c.announceAt = now + RepeatEvery; c.whole {
		copying.Stage = wire.CopyWhole
	}
	r.replicas.Announce(c.group, copying)
}

// allow gives a copy its share of the node's rate for some time, as far as the disk has room.
func (r *Receiver) allow(c *Copy, lasting, now time.Duration) {
	first, equals := c, int64(0)
	for _, other := range slices.Backward(r.copies) {
		if other.whole || other.dropped {
			continue
		}
		if other.need >= first.need {
			first = other
		}
		if other.need == c.need {
			equals++
		}
	}
	rate := limits[c.need].bytesPerSecond / max(equals, 1)
	if first.need > c.need {
		rate = trickleBytesPerSecond
	} else if c.need == forNewcomer {
		rate = min(rate, int64(r.replicas.Share(now)*float64(limits[forVoter].bytesPerSecond)))
	}
	share, room := rate*lasting.Milliseconds()/1000, r.replicas.Room(c.group)
	if c != first && (room < roomForSeveral || first.goesAlone) {
		room = 0
	}

	r.mu.Lock()
	fitsAlone := c.bytes < room
	for _, other := range r.copies {
		room -= min(other.bytes, room)
	}
	crowdedOut := c == first && fitsAlone && room == 0 && !c.fetched
	c.credit, c.resting = min(min(c.credit, 0)+share, int64(min(room, math.MaxInt64))), false
	c.asking = c.asking && now-c.askedAt < askAgainAfter
	r.mu.Unlock()
	if crowdedOut {
		r.makeWayFor(c)
	}
	c.pump()
}

// makeWayFor drops the unfinished copies that have taken the room of the first.
// Otherwise all would be given up together, and begin again together, for ever.
func (r *Receiver) makeWayFor(first *Copy) {
	first.goesAlone = true
	for _, other := range slices.Clone(r.copies) {
		r.mu.Lock()
		takesRoom := other.bytes > 0 && !other.fetched
		r.mu.Unlock()
		if other != first && takesRoom {
			r.drop(other)
		}
	}
}

// Whole returns the copy that an Approval is for, if that can be installed.
func (r *Receiver) Whole(group wire.GroupID, transfer uint64) *Copy {
	if c := r.copyOf(group); c != nil && c.Transfer == transfer && c.whole && !c.accepted {
		return c
	}
	return nil
}

// Reject drops a copy that its group's leader cannot follow.
func (r *Receiver) Reject(group wire.GroupID, transfer uint64) {
	if c := r.copyOf(group); c != nil && c.Transfer == transfer {
		r.drop(c)
	}
}

// Overtake drops a group's offer or copy, unless its state is of an entry after an index.
func (r *Receiver) Overtake(group wire.GroupID, index uint64) {
	r.offers = slices.DeleteFunc(r.offers, func(o offer) bool { return o.group == group && o.Index <= index })
	if c := r.copyOf(group); c != nil && max(c.Label().At.Index, c.Index) <= index {
		r.drop(c)
	}
}

// drop leaves alone a copy that its replica has switched to.
func (r *Receiver) drop(c *Copy) {
	if c.accepted || !slices.Contains(r.copies, c) {
		return
	}
	r.mu.Lock()
	c.dropped = true
	writing := c.writing
	r.mu.Unlock()
	if !writing { // or that calls again
		c.arrival.Abandon()
		r.forget(c)
	}
}

func (r *Receiver) forget(c *Copy) {
	r.copies = slices.DeleteFunc(r.copies, func(other *Copy) bool { return other == c })
	r.store.Lend(-r.copyBytes())
	r.host.Post(r.begin)
}

// Holds returns the places of the shards of which it may have rows in segments that no Scrub removes.
func (r *Receiver) Holds() (places []wire.Range) {
	for _, c := range r.copies {
		if c.group != wire.ControlGroup {
			places = append(places, c.Range)
		}
	}
	return places
}
