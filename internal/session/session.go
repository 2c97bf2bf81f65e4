// Package session is a reader/writer process without its I/O: it finds an
// owner's leader, holds the leases, retries, says honestly what became of a
// write, and reads again when a reply has lapsed.
//
// Each request is a Call, which its owner steps with Poll whenever it is woken:
//
//	call := s.Start(&request, wake)
//	for !call.Poll() {
//		// wait for wake
//	}
//	// call.Err(), call.Reply()
//
// So all of a call's work, from encoding to the last check of its validity, runs
// on the owner's goroutine, and a simulator can pause it between any two steps.
// Leases and the shard map are looked after by Tick.
package session

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Host is a Session's clock, randomness and network. It must be safe for every
// goroutine that uses the Session.
type Host interface {
	// Elapsed is monotonic and counts pauses.
	Elapsed() time.Duration
	Random(b []byte)
	Sender
	// Alarm asks for Tick after a delay, in place of any earlier request. It must
	// not call the Session itself. A host that ticks every few milliseconds may
	// ignore it.
	Alarm(after time.Duration)
}

// A Sender is a way to the nodes.
type Sender interface {
	// Send delivers the frame at most once, without blocking, and calls done at
	// most once. The error is wire.ErrNotSent only if the frame will never arrive.
	// The frame may change once it has been answered.
	Send(address string, frame []byte, done func(reply []byte, err error))
}

// DefaultTimeout is how long a call keeps trying.
const DefaultTimeout = 10 * time.Second

// Config says who a Session is.
type Config struct {
	Seeds    []string // addresses of nodes to ask for the map
	Process  string
	Key      *wire.Credential // nil: none is presented
	Versions memory.Versions
	Timeout  time.Duration // zero is DefaultTimeout
}

const never = time.Duration(math.MaxInt64)

// A Session is safe for concurrent use, but Tick must not overlap itself.
type Session struct {
	config Config
	host   Host

	// What every call reads, and so takes no lock.
	routes   atomic.Pointer[routes]
	clock    clusterClock
	link     linkSpeed
	lanes    lanes
	intake   intake
	retries  admit.Budget
	sequels  sequels
	backlog  backlog
	queued   lately // a call, for its turn in a lane
	calls    *admit.Gate
	stranded atomic.Int64 // calls that have met a silent shard
	closed   atomic.Bool
	own      atomic.Pointer[wire.Token] // of the process's own lease, while that is not in doubt
	alarm    atomic.Int64               // when Tick is next asked for; changed under the lock
	reviewAt atomic.Int64               // when a call next looks whether that can be put off
	news     atomic.Uint64              // counts new maps and lease outcomes, which parked calls wait for

	stripes [stripes]stripe
	// The runtime keeps a pool alive for one more collection, and so whatever it lies within.
	released *sync.Pool // of *dataJob

	mu       sync.Mutex
	chores   time.Duration // when the leases, the map or its own calls next need a Tick
	leases   []*lease
	refresh  refresh
	ownCalls []*ownCall // changed only by Tick
	onClosed func()
	headFrom string // the address that answered FetchHead

	packsMaps    atomic.Bool    // a node has offered that
	storeFloor   memory.Version // zero until it has been asked for
	reachedFloor atomic.Uint32  // the highest store floor that the control group has told of
	floorQuery   floorQuery
}

// New returns a Session that has sent nothing yet.
func New(config Config, host Host) *Session {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	s := &Session{config: config, host: host, chores: never, released: new(sync.Pool)}
	s.calls = admit.NewGate(admit.Config{Now: host.Elapsed, Limit: maxCalls, OwnerShare: 0.5, TenantShare: 0.625})
	s.intake.open(host.Elapsed)
	s.alarm.Store(int64(never))
	s.SetSeeds(config.Seeds)
	return s
}

// Close fails the calls under way and releases the leases. It calls closed, which
// must not call the Session, from the Tick that finds nothing left to do.
func (s *Session) Close(closed func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed.Store(true)
	s.onClosed = closed
	s.news.Add(1)
	s.wakeIf(func(*Call) bool { return true })
	s.tickAt(0)
}

// An ownCall is a call that the Session makes for itself.
type ownCall struct {
	call *Call
	then func(err *memory.Error) // runs under the lock
}

// run starts a call of its own. Only Tick calls it, and holds the lock.
func (s *Session) run(call *Call, then func(err *memory.Error)) {
	call.ownCall, call.wake = true, func() { s.tickAt(0) }
	s.ownCalls = append(s.ownCalls, &ownCall{call, then})
}

// Tick wakes the calls whose time has come, and keeps the leases and the map fresh.
func (s *Session) Tick() {
	now := s.host.Elapsed()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.alarm.Store(0) // until the next one is worked out below, there is no need to ask
	s.wakeIf(func(c *Call) bool { return c.due <= now })

	for {
		next := min(s.tendLeases(now), s.tendMap(now))
		s.tendFloorQuery(now)
		i := slices.IndexFunc(s.ownCalls, func(e *ownCall) bool { return !e.call.asleep() })
		if i < 0 {
			s.setNextAlarm(now, next)
			break
		}
		e := s.ownCalls[i]
		s.mu.Unlock()
		done := e.call.Poll()
		s.mu.Lock()
		if done {
			s.ownCalls = slices.Delete(s.ownCalls, i, i+1)
			e.then(e.call.err)
		}
	}

	if s.onClosed != nil && len(s.ownCalls) == 0 {
		s.onClosed()
		s.onClosed = nil
	}
}

// announce wakes the calls that wait for a map or a lease. The lock is held.
func (s *Session) announce() {
	s.news.Add(1)
	s.wakeIf(func(c *Call) bool { return c.parked })
}

func (s *Session) random() uint64 {
	var b [8]byte
	s.host.Random(b[:])
	return binary.LittleEndian.Uint64(b[:])
}
