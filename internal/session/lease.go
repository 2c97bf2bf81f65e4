package session

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A gateway's callers choose the versions and the names, so both are bounded.
const (
	maxLeases      = 256
	maxLeasesOfKey = 64
	maxCallers     = 64
	maxCallerBytes = 200
)

// renewalGap is the least time between two renewals that only add a caller's name.
const renewalGap = wire.TickPeriod

var errNoLease = memory.Errorf(memory.Unavailable, "the control group has not granted this process a lease")

// A lease is the Session's standing at one app and one store version. This process's clock
// only decides when to renew: lease time stands still while the control group is
// down, so a token is used until a node says that it has lapsed.
type lease struct {
	versions memory.Versions
	own      bool // the process itself has used it, so it is kept while idle
	usedAt   time.Duration
	callers  []caller

	// What decides which lease gives way, when there are too many.
	key       wire.Credential // that asked for it
	shared    bool            // another key has used it too
	uses      uint64
	displaced bool // it is to be released

	token   wire.Token // its ID is zero while there is none
	period  time.Duration
	doubted bool // a node says that the token has lapsed; a renewal will tell

	wanted     bool   // a call waits for a grant
	nonce      uint64 // of the grant being asked for
	busy       bool   // with a grant or a renewal
	unanswered bool   // the latest of them has had no answer yet, or got none
	askedAt    time.Duration
	renewAt    time.Duration

	refusal   *memory.Error // of the latest grant
	refusedAt time.Duration // when that was asked for
}

type caller struct {
	name   string
	usedAt time.Duration
}

// token returns the token for an attempt. If there is none, the call has failed
// or must wait.
func (s *Session) token(c *Call, r *Request) (token wire.Token, ok bool) {
	isOwn, callerName := r.Version == 0 && r.StoreVersion == 0, r.Caller
	if own := s.own.Load(); own != nil && isOwn && callerName == "" {
		return *own, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	versions := memory.Versions{App: cmp.Or(r.Version, s.config.Versions.App), Store: cmp.Or(r.StoreVersion, s.config.Versions.Store)}
	l := s.leaseFor(versions, c.key)
	if l == nil {
		c.fail(errTooManyVersions)
		return token, false
	}
	l.own, l.usedAt = l.own || isOwn, max(l.usedAt, c.now)
	if callerName != "" && l.note(callerName, c.now) {
		// A drain should be able to name the newcomer soon.
		l.renewAt = min(l.renewAt, l.askedAt+renewalGap)
		s.tickAt(l.renewAt)
	}

	switch {
	case l.token.ID != 0 && !l.doubted:
		if isOwn && s.own.Load() == nil {
			s.own.Store(new(l.token))
		}
		l.uses++
		return l.token, true
	case l.refusal != nil && l.refusedAt >= c.started:
		// An older refusal would not do: the raise may have been withdrawn since.
		c.fail(l.refusal)
	case !l.wanted:
		l.wanted = true
		s.tickAt(0)
	}
	c.obstacle = s.whyNoLease()
	return token, false
}

// note records a caller's use of the lease, and reports whether it is new.
func (l *lease) note(name string, now time.Duration) (added bool) {
	name = name[:min(len(name), maxCallerBytes)]
	if i := slices.IndexFunc(l.callers, func(c caller) bool { return c.name == name }); i >= 0 {
		l.callers[i].usedAt = now
		return false
	}
	if len(l.callers) >= maxCallers {
		return false
	}
	l.callers = append(l.callers, caller{strings.Clone(name), now})
	return true
}

// doubtLease acts on a node's LeaseLapsed. The lease may yet live, if the reply
// to a renewal was lost, and during a drain no new one could replace it.
func (s *Session) doubtLease(token wire.Token) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.leases {
		if l.token == token {
			l.doubted = true
			s.own.Store(nil)
			s.tickAt(0)
		}
	}
}

// tendLeases starts the grants, renewals and releases that are due, and returns
// when to look again.
func (s *Session) tendLeases(now time.Duration) (next time.Duration) {
	next = never
	s.leases = slices.DeleteFunc(s.leases, func(l *lease) bool {
		held := l.token.ID != 0
		dropAt := l.usedAt + max(l.period, longestGap)
		switch {
		case s.closed.Load(), l.displaced:
			dropAt = 0
		case l.own && held:
			dropAt, l.usedAt = never, now // its calls leave no trace
		case held && l.unanswered:
			dropAt = never // while the control group is down, no new lease could replace it
		case held:
			dropAt = l.usedAt + l.period
		}

		switch {
		case l.busy && !held: // kept even at Close, so that the lease on its way is released too
		case now >= dropAt && (!l.wanted || s.closed.Load()):
			s.release(l)
			return true
		case l.busy: // with a renewal, whose end brings another look
		case held && (l.doubted || now >= l.renewAt):
			s.ask(l, wire.RenewLease, now)
		case held:
			next = min(next, l.renewAt, dropAt)
		case l.wanted && s.belowWindow():
			next = min(next, s.askFloor(l, now))
		case l.wanted:
			s.ask(l, wire.GrantLease, now)
		}
		return false
	})
	return next
}

func (s *Session) ask(l *lease, verb wire.Verb, now time.Duration) {
	if l.period > 0 {
		l.callers = slices.DeleteFunc(l.callers, func(c caller) bool { return c.usedAt+l.period < now })
	}
	request := s.leaseRequest(l)
	if verb == wire.GrantLease {
		if l.nonce == 0 {
			l.nonce = s.random() | 1
		}
		request.Nonce = l.nonce
	}
	l.busy, l.unanswered, l.askedAt, l.renewAt = true, true, now, never

	var reply wire.Reply
	call := s.Control(&wire.Call{Verb: verb, Lease: request}, &reply, nil)
	if verb == wire.RenewLease && !l.doubted {
		// Lease time stands still while the control group is down, and the whole fleet is asking.
		call.leisure = l.period / 8
	}
	s.run(call, func(err *memory.Error) {
		if reply.Lease != nil {
			s.noteFloor(reply.Lease.StoreFloor)
		}
		l.settle(verb, reply.Lease, err)
		s.own.Store(nil)
		s.announce()
	})
}

// settle takes in the outcome of a grant or renewal.
func (l *lease) settle(verb wire.Verb, grant *wire.Grant, err *memory.Error) {
	l.busy, l.wanted = false, false // calls that still wait will say so again
	switch {
	case grant != nil:
		l.token, l.period = grant.Token, time.Duration(grant.Ticks)*wire.TickPeriod
		l.doubted, l.unanswered, l.nonce, l.refusal = false, false, 0, nil
		l.renewAt = min(l.renewAt, l.askedAt+l.period/3)
	case err == nil || isPassing(err.Code):
		l.renewAt = l.askedAt + renewalGap
	case verb == wire.RenewLease:
		l.token, l.doubted = wire.Token{}, false
	case err.Code == wire.LeaseLapsed: // the lease of that nonce has come and gone
		l.nonce = 0
	default:
		l.nonce, l.refusal, l.refusedAt = 0, err, l.askedAt
	}
}

func (s *Session) release(l *lease) {
	s.own.Store(nil)
	if l.token.ID != 0 {
		call := &wire.Call{Verb: wire.ReleaseLease, Lease: s.leaseRequest(l)}
		s.run(s.Control(call, new(wire.Reply), nil), func(*memory.Error) {}) // at worst it lapses
	}
}

func (s *Session) leaseRequest(l *lease) *wire.LeaseRequest {
	request := &wire.LeaseRequest{ID: l.token.ID, Process: s.config.Process, Versions: l.versions}
	for _, c := range l.callers {
		request.Callers = append(request.Callers, c.name)
	}
	return request
}
