package access

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Keyring is one revision of the cluster's keys. It is safe for concurrent use.
// The zero Keyring has none.
type Keyring struct {
	Revision uint64
	// A lookup by digest takes no time that depends on the secret.
	byDigest map[memory.Hash]*key
}

type key struct {
	wire.Key
	operations meter
	relayed    meter // its operations at a gateway, for all nodes together
	bytes      meter
}

// With returns the keyring at another revision. Keys keep what they have used.
func (r *Keyring) With(keys *wire.Keys) *Keyring {
	if keys == nil || keys.Revision <= r.Revision {
		return r
	}
	next := &Keyring{keys.Revision, make(map[memory.Hash]*key, len(keys.Live))}
	for _, live := range keys.Live {
		if next.byDigest[live.Digest] = r.byDigest[live.Digest]; next.byDigest[live.Digest] == nil {
			next.byDigest[live.Digest] = &key{Key: live}
		}
	}
	return next
}

// TimeFor returns how long the caller's rate takes to pay for so many operations.
func (c Caller) TimeFor(operations int) time.Duration {
	if c.key == nil {
		return 0
	}
	return timeFor(operations, c.key.Rate)
}

func timeFor[N int | int64](count int, perSecond N) time.Duration {
	return time.Duration(count) * time.Second / time.Duration(perSecond)
}

// Spend counts operations against the caller's rate, or refuses them.
func (c Caller) Spend(operations int, now time.Duration) *memory.Error {
	k := c.key
	if k == nil {
		return nil
	}
	if excess := k.operations.charge(c.TimeFor(operations), now); excess > 0 {
		return pastRate(wire.RateLimited, excess, "key %s is past its %d operations a second on this node", k.ID, k.Rate)
	}
	return nil
}

// SpendBytes counts a request of that size against the caller's rate in bytes, or refuses it.
// Only a request that saves records counts, so that a key which is past that rate can still read and erase.
func (c Caller) SpendBytes(req *wire.Request, size int, now time.Duration) *memory.Error {
	k := c.key
	if !k.countsBytesOf(req) {
		return nil
	}
	excess := k.bytes.charge(timeFor(size, k.BytesPerSecond), now)
	if excess == 0 {
		return nil
	}
	return pastRate(wire.RateLimited, excess, "key %s is past its %d bytes a second on this node", k.ID, k.BytesPerSecond)
}

func (k *key) countsBytesOf(req *wire.Request) bool {
	return k != nil && k.BytesPerSecond != 0 && req.Saves()
}

// Refund takes back what a request of that size has counted against the key's rates.
func (p Permit) Refund(req *wire.Request, size int) {
	k := p.key
	if k != nil {
		k.operations.refund(timeFor(len(req.Ops), k.Rate))
	}
	if k.countsBytesOf(req) {
		k.bytes.refund(timeFor(size, k.BytesPerSecond))
	}
}

// SpendOver is Spend at a gateway, for a cluster of so many nodes.
func (c Caller) SpendOver(nodes, operations int, now time.Duration) *memory.Error {
	k := c.key
	if k == nil {
		return nil
	}
	excess := k.relayed.charge(c.TimeFor(operations)/time.Duration(nodes), now)
	if excess == 0 {
		return nil
	}
	return pastRate(memory.Overloaded, excess, "key %s is past its %d operations a second on each node", k.ID, k.Rate)
}

func pastRate(code memory.Code, excess time.Duration, format string, args ...any) *memory.Error {
	refusal := memory.Errorf(code, format+"; slow down, or use a key with a higher rate", args...)
	refusal.Scope, refusal.RetryAfter = memory.KeyRate, excess+time.Millisecond
	return refusal
}
