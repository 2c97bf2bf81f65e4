package admit

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// The Python and TypeScript clients have the same values. journal/retry-budgets.md explains them.
const (
	fullBalance = 32  // attempts
	earned      = 1.1 // by an attempt that is not refused, so ten of them pay for one that is
	// pace parts the attempts that have nothing to pay with.
	pace = 20 * time.Millisecond
	// So many callers that wait for their answers always find a place in line.
	longestLine = 64 * pace
	// In a flood that line would never shrink, and would only make every call late.
	floodedLine = 5 * pace
	forgetAfter = time.Second
)

// A Budget bounds what a client sends while it is being refused. An attempt costs one, and
// gets that back with a tenth more unless it is refused. So the attempts under way shrink to
// what is served, and grow again with every round trip.
//
// The zero Budget is full. It is safe for concurrent use, and takes no lock while nothing is refused.
type Budget struct {
	calmFrom atomic.Int64

	mu       sync.Mutex
	accounts map[Account]*balance
	tidyAt   time.Duration
}

// An Account names the calls that a refusal holds back.
type Account struct {
	Scope memory.Scope
	Name  string // of the owner or the server
	Shard uint64 // in that scope
	Key   string // so that one tenant's refusals hold back no other
	Class Class  // so that full disks hold back no read
}

type balance struct {
	scope        memory.Scope // of the last refusal
	until        time.Duration
	attempts     float64
	lastPlace    time.Duration
	floodedUntil time.Duration
}

// Take pays for an attempt from each account, or returns the wait for its place in line. It
// refuses if there is no place within the caller's patience. The narrowest account comes
// first, so that calls which it holds back cost the others nothing.
func (b *Budget) Take(now, patience time.Duration, accounts ...Account) (wait time.Duration, _ *memory.Error) {
	if b.Calm(now) {
		return 0, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, account := range accounts {
		switch left := b.open(account, now); {
		case left == nil:
		case left.attempts >= 1:
			left.attempts--
		default:
			return left.queue(now, patience)
		}
	}
	return 0, nil
}

func (b *balance) queue(now, patience time.Duration) (time.Duration, *memory.Error) {
	wait := max(b.lastPlace+pace-now, 0)
	full := wait > longestLine || wait > floodedLine && now < b.floodedUntil
	if b.scope == memory.KeyRate { // the server has room, so to drop calls would relieve nobody
		wait, full = min(wait, longestLine), false
	}
	if full {
		b.floodedUntil = now + forgetAfter
	}
	if full || wait >= patience {
		return 0, &memory.Error{Code: memory.Overloaded, Scope: b.scope, RetryAfter: wait,
			Message: "this client's calls are being refused, so it has not sent this one; slow down"}
	}
	b.lastPlace = now + wait
	return wait, nil
}

// Served notes that an attempt which Take allowed was not refused for overload.
func (b *Budget) Served(now time.Duration, accounts ...Account) {
	if b.Calm(now) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, account := range accounts {
		if left := b.open(account, now); left != nil {
			left.attempts += earned
		}
	}
}

// Refused notes a refusal for overload, in the account that has its scope. A key's share
// or rate, and a node's room, count as the server's. Any other refusal goes to the narrowest account.
func (b *Budget) Refused(now time.Duration, scope memory.Scope, accounts ...Account) {
	account, shared := accounts[0], scope == memory.TenantShare || scope == memory.KeyRate || scope == memory.NodeShare
	for _, each := range accounts {
		if each.Scope == scope || each.Scope == memory.ServerShare && shared {
			account = each
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.Calm(now) {
		b.accounts = map[Account]*balance{}
	} else if now >= b.tidyAt {
		b.tidyAt = now + forgetAfter
		maps.DeleteFunc(b.accounts, func(_ Account, left *balance) bool { return now >= left.until })
	}
	left := b.open(account, now)
	if left == nil {
		left = &balance{attempts: fullBalance}
		b.accounts[account] = left
	}
	left.scope, left.until, left.attempts = scope, now+forgetAfter, min(left.attempts, fullBalance)
	b.calmFrom.Store(max(b.calmFrom.Load(), int64(left.until)))
}

// Calm reports whether all refusals are forgotten.
func (b *Budget) Calm(now time.Duration) bool { return int64(now) >= b.calmFrom.Load() }

func (b *Budget) open(account Account, now time.Duration) *balance {
	if left := b.accounts[account]; left != nil && now < left.until {
		return left
	}
	return nil
}
